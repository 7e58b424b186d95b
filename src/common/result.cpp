#include "common/result.h"

namespace curlew::detail {

tl::unexpected<Error> format_error(ErrorKind kind, fmt::string_view format,
                                   fmt::format_args arguments) {
  return tl::unexpected(Error{kind, fmt::vformat(format, arguments)});
}

tl::unexpected<Error> format_errno_failure(fmt::string_view format, fmt::format_args arguments) {
  const std::string cause = std::generic_category().message(errno);
  return make_failure("{}: {}", fmt::vformat(format, arguments), cause);
}

tl::unexpected<Error> copy_error(const Error& error) { return tl::unexpected(error); }

}  // namespace curlew::detail
