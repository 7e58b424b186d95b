#include "bench/store/store_location.h"

#include <libpq-fe.h>

#include <map>

#include "bench/store/postgresql_connection.h"
#include "bench/store/sqlite_connection.h"
#include "common/text.h"

namespace curlew {
namespace {

/// No error message quotes `url`, and that excludes the messages of libpq's parser.
Result<std::string> describe_url(const std::string& url) {
  const std::unique_ptr<PQconninfoOption, decltype(&PQconninfoFree)> options(
      PQconninfoParse(url.c_str(), nullptr), PQconninfoFree);
  std::map<std::string, std::string> values;
  for (const auto* option = options.get(); option != nullptr && option->keyword != nullptr;
       ++option) {
    values[option->keyword] = option->val == nullptr ? "" : option->val;
  }
  std::string name = "PostgreSQL";
  for (const char* keyword : {"host", "port", "dbname"}) {
    if (!values[keyword].empty()) {
      name += fmt::format(" {}={}", keyword, values[keyword]);
    }
  }
  // An unescaped "@" or "/" moves a part of the password into the host, port or database name.
  if (!options || name.find('@') != std::string::npos ||
      values["port"].find_first_not_of("0123456789,") != std::string::npos) {
    return make_input_error(
        "--results: malformed URL or unknown parameter; expected "
        "postgresql://USER:PASSWORD@HOST:PORT,HOST:PORT/DATABASE with a percent-encoded password");
  }
  return name;
}

}  // namespace

StoreLocation::StoreLocation(const std::filesystem::path& sqlite_path) : name_(sqlite_path) {}

StoreLocation::StoreLocation(std::string name, std::string url)
    : name_(std::move(name)), url_(std::move(url)) {}

Result<StoreLocation> StoreLocation::parse_location(const std::string& text) {
  const std::size_t scheme_end = text.find("://");
  const std::string scheme = to_lower_case(trim_whitespace(text.substr(0, scheme_end)));
  if (scheme_end != std::string::npos && (scheme == "postgresql" || scheme == "postgres")) {
    std::string url = scheme + std::string(trim_whitespace(text.substr(scheme_end)));
    CURLEW_ASSIGN_OR_RETURN(std::string name, describe_url(url));
    return StoreLocation(std::move(name), std::move(url));
  }
  // A mistyped URL or a libpq keyword string must not become a file name with a password in it.
  if (text.empty() || scheme_end != std::string::npos || scheme.starts_with("postgresql:") ||
      scheme.starts_with("postgres:") || scheme.find("password=") != std::string::npos) {
    return make_input_error("--results: expected the path of a SQLite file or a postgresql:// URL");
  }
  return StoreLocation(text);
}

Result<std::unique_ptr<SqlConnection>> StoreLocation::open_connection(
    StoreAccess access, const std::stop_token& stop_token) const {
  return is_remote() ? connect_to_postgresql(url_, access, stop_token)
                     : connect_to_sqlite(name_, access);
}

}  // namespace curlew
