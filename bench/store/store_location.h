#pragma once

#include <chrono>
#include <filesystem>
#include <memory>
#include <stop_token>
#include <string>
#include <vector>

#include "bench/store/disk_call_thread.h"
#include "bench/store/sql_connection.h"
#include "common/result.h"
#include "common/units.h"

namespace curlew {

/// A SQLite file or a PostgreSQL database. It never reveals the password of a URL.
class StoreLocation {
 public:
  explicit StoreLocation(const std::filesystem::path& sqlite_path);

  /// `text` is the value of --results: a path, or a postgresql:// or postgres:// URL.
  [[nodiscard]] static Result<StoreLocation> parse_location(const std::string& text);

  [[nodiscard]] bool is_remote() const { return !url_.empty(); }

  /// Returns the path, or the hosts and database of the URL.
  [[nodiscard]] const std::string& get_name() const { return name_; }

  /// Compares only the locations. Other aliases, and those on a stalled disk, show in the
  /// identifiers of the opened stores.
  [[nodiscard]] bool is_same_as(const StoreLocation& other) const;

  /// `stall_timeout` limits each wait for a SQLite file's disk. A server has a fixed timeout.
  [[nodiscard]] Result<std::unique_ptr<SqlConnection>> open_connection(
      StoreAccess access, const std::stop_token& stop_token,
      Duration stall_timeout = kRequiredStoreTimeout) const;

 private:
  StoreLocation(std::string name, std::string url);

  std::string name_;
  std::string url_;
};

using StoreLocations = std::vector<StoreLocation>;

/// Once a majority of the stores has connected, a command that can do without the others waits this
/// long for them.
inline constexpr Duration kStragglerTimeout = std::chrono::seconds{1};

/// Parses the values of --results. Refuses two equal URLs, and two paths of one file.
[[nodiscard]] Result<StoreLocations> parse_locations(const std::vector<std::string>& texts);

[[nodiscard]] inline std::size_t get_majority(std::size_t store_count) {
  return store_count / 2 + 1;
}

/// Returns the names, separated by commas.
[[nodiscard]] std::string join_names(const StoreLocations& locations);

[[nodiscard]] Error make_alias_error(const StoreLocation& first, const StoreLocation& second);

}  // namespace curlew
