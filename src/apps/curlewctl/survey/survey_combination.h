#pragma once

#include <filesystem>
#include <span>
#include <string>
#include <vector>

#include "common/result.h"
#include "estimator/exchange.h"

namespace curlew {

/// One server's declaration for the hosts of several surveys.
struct CombinedDeclaration {
  std::string server_name;
  /// The lowest proposal of each direction; zero if `error` is set.
  MinDelays min_delays;
  /// The most by which `min_delays` is below one survey's proposal in one direction. It widens that
  /// host's bound.
  Duration max_reduction{};
  /// Names a survey without a proposal for the server; otherwise empty.
  std::string error;
};

/// Reads outputs of `curlewctl survey --json`. Servers match by name, ignoring letter case.
[[nodiscard]] Result<std::vector<CombinedDeclaration>> combine_surveys(
    std::span<const std::filesystem::path> paths);

/// Returns a file for the key `include`.
[[nodiscard]] std::string format_combination_toml(std::span<const CombinedDeclaration> declarations,
                                                  std::size_t survey_count);

/// Returns a survey that combine_surveys() accepts.
[[nodiscard]] std::string format_combination_json(
    std::span<const CombinedDeclaration> declarations);

}  // namespace curlew
