#pragma once

#include <filesystem>
#include <memory>
#include <stop_token>
#include <string>

#include "bench/store/sql_connection.h"
#include "common/result.h"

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

  [[nodiscard]] Result<std::unique_ptr<SqlConnection>> open_connection(
      StoreAccess access, const std::stop_token& stop_token) const;

 private:
  StoreLocation(std::string name, std::string url);

  std::string name_;
  std::string url_;
};

}  // namespace curlew
