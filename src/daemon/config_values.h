#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <string_view>

#include "common/toml_reader.h"

// The kinds of value that several tables of curlewd.toml have.
namespace curlew {

/// Records the error of `result`, if any, at the location of `value`.
template <typename Value>
Result<Value> check_result(const TomlValue& value, Result<Value> result) {
  if (!result) {
    value.report_error(result.error().message);
  }
  return result;
}

[[nodiscard]] bool has_control_character(std::string_view text);

/// Returns the name of a server, a group or a site without surrounding whitespace.
[[nodiscard]] Result<std::string> parse_name(std::string_view text);

[[nodiscard]] std::optional<Duration> read_optional_duration(const TomlValue& value, Duration min,
                                                             Duration max);

/// Leaves `path` unchanged if `value` is absent.
void read_path(const TomlValue& value, std::filesystem::path& path);

}  // namespace curlew
