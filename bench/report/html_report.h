#pragma once

#include <span>
#include <string>

#include "bench/score/score.h"

namespace curlew {

/// Returns an HTML page that loads nothing else. `runs` must not be empty.
[[nodiscard]] std::string format_html_report(std::span<const ScoredRun> runs);

}  // namespace curlew
