#pragma once

#include <filesystem>
#include <memory>
#include <string>

#include "bench/store/sql_connection.h"

// SQLite applies any write-ahead log that has the database's name, and ends one at its first bad
// frame. These checks precede every write and every checkpoint, which would make either permanent.

namespace curlew {

/// Returns the URI of `real_path`, without parameters.
[[nodiscard]] std::string format_sqlite_uri(const std::filesystem::path& real_path);

[[nodiscard]] std::filesystem::path get_sqlite_log_path(std::filesystem::path real_path);

/// Is also true if the log's size cannot be read.
[[nodiscard]] bool has_sqlite_log(const std::filesystem::path& real_path);

/// Returns an object that every connection to `real_path` must keep until it has closed. The first
/// connection resets the log's index, so this fails instead if that index shows a lost commit.
[[nodiscard]] Result<std::shared_ptr<const void>> register_sqlite_connection(
    const std::filesystem::path& real_path);

/// Fails if the log hides a batch: one that the file at `real_path` has by itself and `connection`
/// does not see, or one behind a damaged frame. Reads nothing if the log is empty.
[[nodiscard]] Result<> check_sqlite_log(SqlConnection& connection,
                                        const std::filesystem::path& real_path);

/// Also fails if the structure that `connection` sees is damaged. Reads the whole file.
[[nodiscard]] Result<> check_sqlite_file(SqlConnection& connection,
                                         const std::filesystem::path& real_path);

}  // namespace curlew
