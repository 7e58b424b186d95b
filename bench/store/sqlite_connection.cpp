#include "bench/store/sqlite_connection.h"

#include <SQLiteCpp/Column.h>
#include <SQLiteCpp/Database.h>
#include <SQLiteCpp/Statement.h>
#include <sqlite3.h>
#include <unistd.h>

#include <optional>

namespace curlew {
namespace {

/// Another process holds the write lock for one fsync at a time.
constexpr int kBusyTimeoutMilliseconds = 3000;

tl::unexpected<Error> convert_exception(const SQLite::Exception& exception) {
  switch (exception.getErrorCode()) {
    case SQLITE_CANTOPEN:
    case SQLITE_NOTADB:
    case SQLITE_CORRUPT:
    case SQLITE_READONLY:
    case SQLITE_ERROR:
      return make_input_error("{}", exception.what());
    default:
      return make_failure("{}", exception.what());
  }
}

void bind_parameter(SQLite::Statement& query, int index, const SqlParameter& parameter) {
  if (const auto* bytes = std::get_if<ByteView>(&parameter)) {
    query.bindNoCopy(index, bytes->data(), static_cast<int>(bytes->size()));
  } else if (const auto* text = std::get_if<std::string>(&parameter)) {
    query.bindNoCopy(index, *text);
  } else {
    query.bind(index, std::get<std::int64_t>(parameter));
  }
}

/// Returns the URI under which SQLite reads `path` without creating a file beside it.
std::optional<std::string> format_read_only_uri(const std::filesystem::path& path) {
  std::error_code error;
  const std::filesystem::path real_path = std::filesystem::canonical(path, error);
  const auto has_file = [&](const char* suffix) {
    return access((real_path.string() + suffix).c_str(), F_OK) == 0;
  };
  // A reader that cannot write the database could not remove the files that it creates.
  const bool is_writable =
      access(real_path.c_str(), W_OK) == 0 && access(real_path.parent_path().c_str(), W_OK) == 0;
  if (error || is_writable || (has_file("-wal") && has_file("-shm"))) {
    return std::nullopt;
  }
  std::string uri = "file:";
  for (const unsigned char character : real_path.string()) {
    uri += fmt::format("%{:02X}", character);
  }
  // A writer would have both files. "immutable" would ignore the commits in a log.
  return uri + (has_file("-wal") ? "?vfs=unix-none" : "?immutable=1");
}

std::filesystem::file_time_type read_modification_time(const std::filesystem::path& path) {
  std::error_code ignored_error;
  return std::filesystem::last_write_time(path, ignored_error);
}

class SqliteConnection final : public SqlConnection {
 public:
  // The "./" prefix makes ":memory:" and "file:..." ordinary file names. A reader also asks for
  // write permission, which it needs to remove the log files when it closes the database.
  SqliteConnection(const std::filesystem::path& path, StoreAccess access)
      : database_(
            ("." / path).string(),
            SQLite::OPEN_READWRITE | (access == StoreAccess::kWrite ? SQLite::OPEN_CREATE : 0),
            kBusyTimeoutMilliseconds) {
    // In WAL mode EXTRA equals FULL, which synchronizes the log before a commit returns. Where WAL
    // is unavailable, SQLite keeps its rollback journal without an error, and that needs EXTRA.
    database_.exec("PRAGMA synchronous = EXTRA");
    if (access == StoreAccess::kWrite) {
      database_.exec("PRAGMA journal_mode = WAL");
    }
  }

  /// The exclusive mode keeps the log's index in memory.
  SqliteConnection(const std::filesystem::path& path, const std::string& read_only_uri)
      : unlocked_path_(path),
        modification_time_(read_modification_time(path)),
        database_(read_only_uri, SQLite::OPEN_READONLY | SQLite::OPEN_URI) {
    database_.exec("PRAGMA locking_mode = EXCLUSIVE");
  }

  Result<std::vector<SqlRow>> execute_statement(
      const char* statement, std::initializer_list<SqlParameter> parameters) override {
    Result<std::vector<SqlRow>> rows = run_query(statement, parameters);
    if (unlocked_path_ && read_modification_time(*unlocked_path_) != modification_time_) {
      return make_failure("another process wrote the file while it was read; try again");
    }
    return rows;
  }

  const char* get_table_lookup_statement() const override {
    return "SELECT 1 FROM sqlite_schema WHERE name = $1";
  }

 private:
  Result<std::vector<SqlRow>> run_query(const char* statement,
                                        std::initializer_list<SqlParameter> parameters) {
    try {
      SQLite::Statement query(database_, statement);
      for (int index = 0; const SqlParameter& parameter : parameters) {
        bind_parameter(query, ++index, parameter);
      }
      // The commit happens in the step after the last row.
      std::vector<SqlRow> rows;
      while (query.executeStep()) {
        SqlRow& row = rows.emplace_back();
        for (int index = 0; index < query.getColumnCount(); ++index) {
          row.push_back(query.getColumn(index).getString());
        }
      }
      return rows;
    } catch (const SQLite::Exception& exception) {
      return convert_exception(exception);
    }
  }

  /// Set if the connection takes no lock, so that a writer can change the file during a query.
  std::optional<std::filesystem::path> unlocked_path_;
  std::filesystem::file_time_type modification_time_;
  SQLite::Database database_;
};

}  // namespace

Result<std::unique_ptr<SqlConnection>> connect_to_sqlite(const std::filesystem::path& path,
                                                         StoreAccess access) {
  // SQLite's own message for these cases does not name the cause.
  if (::access(path.c_str(), F_OK) != 0) {
    if (access != StoreAccess::kWrite) {
      return make_input_error("cannot read the result store: {}",
                              std::generic_category().message(errno));
    }
    if (::access(("." / path).parent_path().c_str(), W_OK) != 0) {
      return make_input_error("cannot create the result store: {}",
                              std::generic_category().message(errno));
    }
  }
  try {
    if (const auto uri = access == StoreAccess::kRead ? format_read_only_uri(path) : std::nullopt) {
      return std::make_unique<SqliteConnection>(path, *uri);
    }
    return std::make_unique<SqliteConnection>(path, access);
  } catch (const SQLite::Exception& exception) {
    return convert_exception(exception);
  }
}

}  // namespace curlew
