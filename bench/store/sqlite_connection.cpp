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

/// Each repetition of a read follows a change of the files by a writer.
constexpr int kMaxReadAttemptCount = 100;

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

/// A writer creates the "-wal" and "-shm" files when it opens the database, and then removes them.
struct DatabaseFileState {
  std::filesystem::file_time_type modification_time;
  bool has_log = false;
  bool has_log_index = false;

  bool operator==(const DatabaseFileState&) const = default;
};

DatabaseFileState read_database_file_state(const std::filesystem::path& real_path) {
  const auto has_file = [&](const char* suffix) {
    return access((real_path.string() + suffix).c_str(), F_OK) == 0;
  };
  std::error_code ignored_error;
  return {.modification_time = std::filesystem::last_write_time(real_path, ignored_error),
          .has_log = has_file("-wal"),
          .has_log_index = has_file("-shm")};
}

/// Returns the URI under which SQLite reads `real_path` without creating a file beside it.
std::optional<std::string> format_read_only_uri(const std::filesystem::path& real_path,
                                                const DatabaseFileState& state) {
  // A reader that cannot write the database could not remove the files that it creates.
  const bool is_writable =
      access(real_path.c_str(), W_OK) == 0 && access(real_path.parent_path().c_str(), W_OK) == 0;
  if (is_writable || (state.has_log && state.has_log_index)) {
    return std::nullopt;
  }
  std::string uri = "file:";
  for (const unsigned char character : real_path.string()) {
    uri += fmt::format("%{:02X}", character);
  }
  // A writer would have both files. "immutable" would ignore the commits in a log.
  return uri + (state.has_log ? "?vfs=unix-none" : "?immutable=1");
}

constexpr const char* kSqliteTableLookupStatement =
    "SELECT 1 FROM sqlite_schema WHERE name = $1 COLLATE NOCASE";

/// Without this, SQLite reads nothing from a file that is shorter than its header says.
constexpr const char* kPermitTruncatedFile = "PRAGMA writable_schema = ON";

class SqliteConnection final : public SqlConnection {
 public:
  // The "./" prefix makes ":memory:" and "file:..." ordinary file names. A reader also asks for
  // write permission, which it needs to remove the log files when it closes the database.
  SqliteConnection(const std::filesystem::path& path, StoreAccess access)
      : database_(
            ("." / path).string(),
            SQLite::OPEN_READWRITE | (access == StoreAccess::kWrite ? SQLite::OPEN_CREATE : 0),
            kBusyTimeoutMilliseconds) {
    if (access == StoreAccess::kRead) {
      database_.exec(kPermitTruncatedFile);
    }
    // In WAL mode EXTRA equals FULL, which synchronizes the log before a commit returns. Where WAL
    // is unavailable, SQLite keeps its rollback journal without an error, and that needs EXTRA.
    database_.exec("PRAGMA synchronous = EXTRA");
    if (access == StoreAccess::kWrite) {
      database_.exec("PRAGMA journal_mode = WAL");
    }
  }

  /// The exclusive mode keeps the log's index in memory.
  explicit SqliteConnection(const std::string& read_only_uri)
      : database_(read_only_uri, SQLite::OPEN_READONLY | SQLite::OPEN_URI) {
    database_.exec(kPermitTruncatedFile);
    database_.exec("PRAGMA locking_mode = EXCLUSIVE");
  }

  const char* get_table_lookup_statement() const override { return kSqliteTableLookupStatement; }

  Result<std::vector<SqlRow>> execute_statement(
      const char* statement, std::initializer_list<SqlParameter> parameters) override {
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

 private:
  SQLite::Database database_;
};

/// A reader without write permission may be unable to take a lock, so that a writer can change the
/// files during a query. It then reopens the database and repeats the query.
class SqliteReader final : public SqlConnection {
 public:
  explicit SqliteReader(std::filesystem::path real_path) : real_path_(std::move(real_path)) {}

  const char* get_table_lookup_statement() const override { return kSqliteTableLookupStatement; }

  Result<std::vector<SqlRow>> execute_statement(
      const char* statement, std::initializer_list<SqlParameter> parameters) override {
    for (int attempt = 0; attempt < kMaxReadAttemptCount; ++attempt) {
      Result<std::vector<SqlRow>> rows = run_query(statement, parameters);
      if (!rows) {
        // Closing removes this reader's own log files, which are no sign of a writer.
        connection_.reset();
      }
      if ((rows && !read_only_uri_) || read_database_file_state(real_path_) == file_state_) {
        return rows;
      }
      connection_.reset();
    }
    return make_failure("another process wrote the file during each of {} reads; try again",
                        kMaxReadAttemptCount);
  }

 private:
  Result<std::vector<SqlRow>> run_query(const char* statement,
                                        std::initializer_list<SqlParameter> parameters) {
    try {
      if (!connection_) {
        file_state_ = read_database_file_state(real_path_);
        read_only_uri_ = format_read_only_uri(real_path_, file_state_);
        connection_ = read_only_uri_
                          ? std::make_unique<SqliteConnection>(*read_only_uri_)
                          : std::make_unique<SqliteConnection>(real_path_, StoreAccess::kRead);
      }
      return connection_->execute_statement(statement, parameters);
    } catch (const SQLite::Exception& exception) {
      return convert_exception(exception);
    }
  }

  std::filesystem::path real_path_;
  DatabaseFileState file_state_;
  /// Set if `connection_` takes no lock.
  std::optional<std::string> read_only_uri_;
  std::unique_ptr<SqliteConnection> connection_;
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
  if (access == StoreAccess::kRead) {
    std::error_code error;
    const std::filesystem::path real_path = std::filesystem::canonical(path, error);
    return std::make_unique<SqliteReader>(error ? path : real_path);
  }
  try {
    return std::make_unique<SqliteConnection>(path, access);
  } catch (const SQLite::Exception& exception) {
    return convert_exception(exception);
  }
}

}  // namespace curlew
