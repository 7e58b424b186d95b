#include "daemon/config_values.h"

#include <algorithm>

#include "common/text.h"
#include "daemon/config_files.h"

namespace curlew {
namespace {

// The longest DNS name with a port.
constexpr std::size_t kMaxNameSize = 260;

}  // namespace

bool has_control_character(std::string_view text) {
  return std::ranges::any_of(text, is_control_character);
}

Result<std::string> parse_name(std::string_view text) {
  const std::string_view name = trim_whitespace(text);
  if (name.empty() || name.size() > kMaxNameSize) {
    return make_input_error("must have 1 to {} bytes, got {}", kMaxNameSize, name.size());
  }
  if (has_control_character(name)) {
    return make_input_error("must not contain control characters");
  }
  return std::string(name);
}

std::optional<Duration> read_optional_duration(const TomlValue& value, Duration min, Duration max) {
  return value.is_present() ? std::optional(value.get_duration(min, max)) : std::nullopt;
}

void read_path(const TomlValue& value, std::filesystem::path& path) {
  if (!value.is_present()) {
    return;
  }
  const std::string text = value.get_string();
  if (text.empty() || has_control_character(text)) {
    value.report_error("must be a non-empty path without control characters");
  }
  path = resolve_path_value(value);
}

}  // namespace curlew
