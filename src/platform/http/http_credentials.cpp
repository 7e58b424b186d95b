#include "platform/http/http_credentials.h"

#include "common/text.h"

namespace curlew {

Result<std::string> read_secret_file(const std::filesystem::path& path) {
  constexpr std::size_t kMaxSize = 65536;
  CURLEW_ASSIGN_OR_RETURN(const std::string text, read_text_file(path, kMaxSize));
  const std::string_view secret = trim_whitespace(text);
  if (split_lines(secret).size() != 1) {
    return make_input_error("{}: the file must have exactly one line", path.string());
  }
  return std::string(secret);
}

Result<std::string> read_password_file(const std::filesystem::path& path) {
  CURLEW_ASSIGN_OR_RETURN(std::string line, read_secret_file(path));
  if (line.find(':') == std::string::npos) {
    return make_input_error("{}: expected USER:PASSWORD", path.string());
  }
  return line;
}

}  // namespace curlew
