#include "bench/store/store_location.h"

#include <libpq-fe.h>

#include <map>

#include "bench/store/postgresql_connection.h"
#include "bench/store/store_schema.h"
#include "bench/store/threaded_connection.h"
#include "common/text.h"

namespace curlew {
namespace {

std::unique_ptr<PQconninfoOption, decltype(&PQconninfoFree)> parse_options(
    const std::string& text) {
  return {PQconninfoParse(text.c_str(), nullptr), PQconninfoFree};
}

/// No error message quotes `url`, and that excludes the messages of libpq's parser.
Result<std::string> describe_url(const std::string& url) {
  const auto options = parse_options(url);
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
        "postgresql://USER:PASSWORD@HOST:PORT/DATABASE with a percent-encoded password");
  }
  return name;
}

/// Recognizes a malformed string too, by a first word that libpq knows.
bool is_keyword_string(const std::string& text) {
  const std::size_t keyword_end = text.find('=');
  return keyword_end != std::string::npos &&
         (text.find("password=") != std::string::npos ||
          parse_options(text.substr(0, keyword_end) + "=''") != nullptr);
}

bool is_same_file(const std::string& first_name, const std::string& second_name) {
  std::error_code error;
  const auto resolve_path = [&error](const std::string& name) {
    return std::filesystem::weakly_canonical(std::filesystem::absolute(name, error), error);
  };
  const std::filesystem::path path = resolve_path(first_name);
  return std::filesystem::equivalent(first_name, second_name, error) ||
         (!path.empty() && path == resolve_path(second_name));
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
  // A mistyped URL must not become a file name, which may have a password in it.
  if (text.empty() || scheme_end != std::string::npos || scheme.starts_with("postgresql:") ||
      scheme.starts_with("postgres:") || scheme.starts_with("file:") ||
      scheme.starts_with("sqlite:") || is_keyword_string(scheme)) {
    return make_input_error(
        "--results: expected the path of a SQLite file or a URL such as "
        "postgresql://USER@HOST:PORT/DATABASE, got another kind of connection string");
  }
  return StoreLocation(text);
}

Result<std::unique_ptr<SqlConnection>> StoreLocation::open_connection(
    StoreAccess access, const std::stop_token& stop_token, Duration stall_timeout) const {
  return is_remote()
             ? connect_to_postgresql(url_, access, list_index_rebuild_statements(), stop_token)
             : connect_to_sqlite_with_timeout(name_, access, stall_timeout, stop_token);
}

bool StoreLocation::is_same_as(const StoreLocation& other) const {
  if (is_remote() || other.is_remote()) {
    return url_ == other.url_;
  }
  const auto compare_files = [first = name_, second = other.name_]() -> Result<bool> {
    return is_same_file(first, second);
  };
  return DiskCallThread(name_, {}).run_call(compare_files, {kStragglerTimeout}).value_or(false);
}

Result<StoreLocations> parse_locations(const std::vector<std::string>& texts) {
  if (texts.empty()) {
    return make_input_error("--results: expected at least one store");
  }
  StoreLocations locations;
  for (const std::string& text : texts) {
    CURLEW_ASSIGN_OR_RETURN(StoreLocation location, StoreLocation::parse_location(text));
    for (const StoreLocation& earlier_location : locations) {
      if (earlier_location.is_same_as(location)) {
        return tl::unexpected(make_alias_error(earlier_location, location));
      }
    }
    locations.push_back(std::move(location));
  }
  return locations;
}

std::string join_names(const StoreLocations& locations) {
  std::string names;
  for (const StoreLocation& location : locations) {
    names += (names.empty() ? "" : ", ") + location.get_name();
  }
  return names;
}

Error make_alias_error(const StoreLocation& first, const StoreLocation& second) {
  return make_input_error(
             "--results: {} and {} are the same store, or one is a copy of the other's files; name "
             "an empty store instead, which is then filled",
             first.get_name(), second.get_name())
      .value();
}

}  // namespace curlew
