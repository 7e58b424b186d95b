#pragma once

#include <array>

#include "bench/score/score.h"

namespace curlew {

/// Decides the five promises by the rules of docs/reference/score.md.
[[nodiscard]] std::array<PromiseVerdict, 5> evaluate_promises(const TallyData& data,
                                                              const StorageSummary& storage);

}  // namespace curlew
