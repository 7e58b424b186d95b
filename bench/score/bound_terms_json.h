#pragma once

#include "bench/score/bound_terms.h"
#include "common/json.h"

namespace curlew {

/// Returns the value of the key `bound_terms_us`.
[[nodiscard]] inline Json convert_bound_terms(const std::optional<MeanBoundTerms>& terms_us) {
  Json object;
  for (std::size_t index = 0; terms_us && index < kBoundTermCount; ++index) {
    object[std::string(kBoundTermDescriptions.at(index).name)] = terms_us->at(index);
  }
  return object;
}

}  // namespace curlew
