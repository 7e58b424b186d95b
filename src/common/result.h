#pragma once

#include <fmt/core.h>
#include <tl/expected.hpp>

#include <cerrno>
#include <string>
#include <system_error>
#include <utility>

namespace curlew {

enum class ErrorKind {
  kBadInput,  ///< The user's file or argument is invalid. Programs exit with code 2.
  kFailure,   ///< The input is valid, but the operation failed.
};

struct Error {
  ErrorKind kind;
  std::string message;
};

template <typename Value = void>
using Result = tl::expected<Value, Error>;

namespace detail {

// These are out of line, and make the compiler optimize every path that calls them for size.
[[nodiscard, gnu::cold]] tl::unexpected<Error> format_error(ErrorKind kind, fmt::string_view format,
                                                            fmt::format_args arguments);
[[nodiscard, gnu::cold]] tl::unexpected<Error> format_errno_failure(fmt::string_view format,
                                                                    fmt::format_args arguments);
[[nodiscard, gnu::cold]] tl::unexpected<Error> copy_error(const Error& error);

}  // namespace detail

/// Messages about a file have the form "FILE:LINE: KEY: cause".
template <typename... Arguments>
[[nodiscard]] tl::unexpected<Error> make_input_error(fmt::format_string<Arguments...> format,
                                                     Arguments&&... arguments) {
  return detail::format_error(ErrorKind::kBadInput, format, fmt::make_format_args(arguments...));
}

template <typename... Arguments>
[[nodiscard]] tl::unexpected<Error> make_failure(fmt::format_string<Arguments...> format,
                                                 Arguments&&... arguments) {
  return detail::format_error(ErrorKind::kFailure, format, fmt::make_format_args(arguments...));
}

/// Returns a failure whose message ends with the description of the current `errno`.
template <typename... Arguments>
[[nodiscard]] tl::unexpected<Error> make_errno_failure(fmt::format_string<Arguments...> format,
                                                       Arguments&&... arguments) {
  return detail::format_errno_failure(format, fmt::make_format_args(arguments...));
}

/// Returns the input error for a user's file that cannot be opened or read because of `errno`.
[[nodiscard]] inline tl::unexpected<Error> make_read_error(std::string_view file_name) {
  return make_input_error("{}: cannot read file: {}", file_name,
                          std::generic_category().message(errno));
}

}  // namespace curlew

/// Returns the error of `expression`, a Result, from the enclosing function.
#define CURLEW_RETURN_IF_ERROR(expression)                         \
  do {                                                             \
    if (auto&& checked_result = (expression); !checked_result) {   \
      return ::curlew::detail::copy_error(checked_result.error()); \
    }                                                              \
  } while (false)

#define CURLEW_CONCATENATE_TOKENS(left, right) left##right
#define CURLEW_CONCATENATE(left, right) CURLEW_CONCATENATE_TOKENS(left, right)

// NOLINTBEGIN(bugprone-macro-parentheses): `target` may be a declaration.
/// Moves the value of `expression`, a Result, into `target`, or returns its error.
#define CURLEW_ASSIGN_OR_RETURN(target, expression)              \
  auto CURLEW_CONCATENATE(result_, __LINE__) = (expression);     \
  CURLEW_RETURN_IF_ERROR(CURLEW_CONCATENATE(result_, __LINE__)); \
  target = std::move(*CURLEW_CONCATENATE(result_, __LINE__))
// NOLINTEND(bugprone-macro-parentheses)
