#include "daemon/chrony_config.h"

#include <algorithm>
#include <sstream>

#include "common/text.h"
#include "ntp/timing_loop.h"

namespace curlew {
namespace {

constexpr std::size_t kMaxChronyConfigSize = std::size_t{1} << 20;

bool is_marking_line(std::string_view line, const std::filesystem::path& socket_path) {
  std::istringstream fields{std::string(line)};
  std::string directive;
  std::string driver;
  std::string path;
  fields >> directive >> driver >> path;
  double delay_s = 0;
  int stratum = 0;
  for (std::string option; fields >> option;) {
    if (equals_ignoring_case(option, "delay")) {
      fields >> delay_s;
    } else if (equals_ignoring_case(option, "stratum")) {
      fields >> stratum;
    }
  }
  return equals_ignoring_case(directive, "refclock") && equals_ignoring_case(driver, "SOCK") &&
         socket_path == path &&
         delay_s >= 2 * std::chrono::duration<double>(kMaxFeedError).count() &&
         stratum >= kFedStratum - 1;
}

}  // namespace

Result<> check_refclock_line(const std::filesystem::path& config_path,
                             const std::filesystem::path& socket_path) {
  CURLEW_ASSIGN_OR_RETURN(const std::string text,
                          read_text_file(config_path, kMaxChronyConfigSize));
  std::error_code error;
  const std::filesystem::path path =
      std::filesystem::absolute(socket_path, error).lexically_normal();
  if (std::ranges::none_of(split_lines(text),
                           [&](std::string_view line) { return is_marking_line(line, path); })) {
    return make_input_error(R"({}: no "refclock SOCK {}" line has "delay 0.002 stratum 11")",
                            config_path.string(), path.string());
  }
  return {};
}

}  // namespace curlew
