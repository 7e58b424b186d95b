#pragma once

#include <filesystem>
#include <span>
#include <string>

#include "bench/score/score.h"
#include "common/result.h"

namespace curlew {

/// Returns an HTML page that loads nothing else. `runs` must not be empty.
[[nodiscard]] std::string format_html_report(std::span<const ScoredRun> runs);

/// Fails if the extension of `path` names a format other than HTML.
[[nodiscard]] Result<> check_report_extension(const std::filesystem::path& path);

}  // namespace curlew
