#pragma once

#include <optional>

#include "apps/curlewctl/advice/bound_diagnosis.h"
#include "common/json.h"

namespace curlew {

/// Returns the value of the key `cause` in the output of `status` and `survey`.
[[nodiscard]] inline Json make_diagnosis_json(const std::optional<BoundDiagnosis>& diagnosis) {
  if (!diagnosis) {
    return {};
  }
  return {{"name", get_name(diagnosis->cause)},
          {"server", diagnosis->server_name},
          {"size_ns", diagnosis->size.count()},
          {"description", diagnosis->description}};
}

}  // namespace curlew
