#include "bench/store/sqlite_connection.h"

#include <SQLiteCpp/Column.h>
#include <SQLiteCpp/Database.h>
#include <SQLiteCpp/Statement.h>
#include <fcntl.h>
#include <sqlite3.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cstdio>
#include <mutex>
#include <optional>

#include "bench/store/sqlite_check.h"
#include "bench/store/sqlite_log.h"
#include "bench/store/store_schema.h"

namespace curlew {
namespace {

/// Another process holds the write lock for one fsync at a time.
constexpr int kBusyTimeoutMilliseconds = 3000;

/// Each repetition of a read follows a change of the files by a writer.
constexpr int kMaxReadAttemptCount = 100;

/// The default of SQLite's automatic checkpoint.
constexpr int kCheckpointFrameCount = 1000;

/// Every writer reads and rewrites the log, so one that a long read has grown must shrink when it
/// starts again. This is twice its size at a checkpoint.
constexpr const char* kLimitLogSize = "PRAGMA journal_size_limit = 8388608";

constexpr std::size_t kLogChunkBytes = 1 << 20;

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

Error add_remedy(Error error) {
  if (error.kind == ErrorKind::kBadInput) {
    error.message += "; keep the file, and deliver to a new store";
  }
  return error;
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
  // A writer would have both files. "immutable" would ignore the commits in a log.
  return format_sqlite_uri(real_path) + (state.has_log ? "?vfs=unix-none" : "?immutable=1");
}

/// Without this, SQLite reads nothing from a file that is shorter than its header says.
constexpr const char* kPermitTruncatedFile = "PRAGMA writable_schema = ON";

/// In WAL mode EXTRA equals FULL, which synchronizes the log before a commit returns. Where WAL is
/// unavailable, SQLite keeps its rollback journal without an error, and that needs EXTRA.
constexpr const char* kRequireDurableCommits = "PRAGMA synchronous = EXTRA";

/// Fails with SQLITE_BUSY beside another connection.
constexpr const char* kLockIfLast =
    "PRAGMA busy_timeout = 0; PRAGMA locking_mode = EXCLUSIVE; BEGIN IMMEDIATE; ROLLBACK";

/// Writes each byte of `path` again, and synchronizes it. Returns false with `errno` set.
bool rewrite_file(const char* path) {
  const std::unique_ptr<FILE, int (*)(FILE*)> file(std::fopen(path, "r+e"), std::fclose);
  if (!file) {
    return false;
  }
  const int descriptor = fileno(file.get());
  std::vector<char> chunk(kLogChunkBytes);
  ssize_t size = 0;
  for (off_t offset = 0; (size = pread(descriptor, chunk.data(), chunk.size(), offset)) > 0;
       offset += size) {
    if (std::fwrite(chunk.data(), static_cast<std::size_t>(size), 1, file.get()) != 1) {
      return false;
    }
  }
  return size == 0 && std::fflush(file.get()) == 0 && fdatasync(descriptor) == 0;
}

/// Replaces the automatic checkpoint with one that copies the whole log or nothing. SQLite neither
/// synchronizes nor repeats a partial one, so a failed writeback would lose its pages.
int checkpoint_whole_log(void* /*context*/, sqlite3* database, const char* name, int frame_count) {
  if (frame_count >= kCheckpointFrameCount) {
    const auto interrupt_checkpoint = [](void* connection, int /*call_count*/) {
      sqlite3_interrupt(static_cast<sqlite3*>(connection));
      return 0;
    };
    sqlite3_busy_handler(database, interrupt_checkpoint, database);
    // After a failure the log keeps every frame, and the next commit tries again.
    sqlite3_wal_checkpoint_v2(database, name, SQLITE_CHECKPOINT_FULL, nullptr, nullptr);
    sqlite3_busy_timeout(database, kBusyTimeoutMilliseconds);
  }
  return SQLITE_OK;
}

/// SQLite allocates only the last block of each page that it maps from the "-shm" file. With blocks
/// that are smaller than a page, a store to the rest of the page raises SIGBUS on a full disk.
void* map_allocated_range(void* address, std::size_t size, int protection, int flags,
                          int descriptor, off_t offset) {
  if ((protection & PROT_WRITE) != 0 &&
      fallocate(descriptor, FALLOC_FL_KEEP_SIZE, offset, static_cast<off_t>(size)) != 0 &&
      errno != EOPNOTSUPP) {
    return MAP_FAILED;
  }
  return mmap(address, size, protection, flags, descriptor, offset);
}

void install_allocating_mmap() {
  sqlite3_vfs* file_system = sqlite3_vfs_find("unix");
  file_system->xSetSystemCall(file_system, "mmap",
                              reinterpret_cast<sqlite3_syscall_ptr>(map_allocated_range));
}

/// Invariant: a connection writes or checkpoints only a file that has passed its check.
class SqliteConnection final : public SqlConnection {
 public:
  // The "./" prefix makes ":memory:" and "file:..." ordinary file names. A reader also asks for
  // write permission, which it needs to remove the log files when it closes the database.
  SqliteConnection(const std::filesystem::path& path, StoreAccess access,
                   std::shared_ptr<const void> registration)
      : registration_(std::move(registration)),
        database_(
            ("." / path).string(),
            SQLite::OPEN_READWRITE | (access == StoreAccess::kWrite ? SQLite::OPEN_CREATE : 0),
            kBusyTimeoutMilliseconds),
        is_writer_(access == StoreAccess::kWrite),
        is_unchecked_(true) {
    sqlite3_db_config(database_.getHandle(), SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, 1, nullptr);
    database_.exec(kPermitTruncatedFile);
  }

  /// The exclusive mode keeps the log's index in memory.
  explicit SqliteConnection(const std::string& read_only_uri)
      : database_(read_only_uri, SQLite::OPEN_READONLY | SQLite::OPEN_URI) {
    // Even a read-only connection would delete a log in which it finds no valid commit.
    sqlite3_db_config(database_.getHandle(), SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, 1, nullptr);
    database_.exec(kPermitTruncatedFile);
    database_.exec("PRAGMA locking_mode = EXCLUSIVE");
  }

  /// The last connection copies the log into the database, which is atomic only if the log is
  /// durable.
  ~SqliteConnection() override {
    try {
      if (is_unchecked_ && has_sqlite_log(get_path())) {
        database_.exec(kRequireDurableCommits);
        // The check takes long, so it runs between the two locks.
        database_.exec(kLockIfLast);
        database_.exec("PRAGMA locking_mode = NORMAL; PRAGMA schema_version");
        if (check_integrity()) {
          database_.exec(kLockIfLast);
          std::ignore = permit_checkpoints();
        }
      } else if (is_unchecked_) {
        std::ignore = permit_checkpoints();
      }
    } catch (const SQLite::Exception&) {
      // SQLITE_BUSY means that this connection is not the last.
    }
  }

  Result<> start_writing() {
    CURLEW_RETURN_IF_ERROR(check_integrity().map_error(add_remedy));
    CURLEW_RETURN_IF_ERROR(detect_layout(*this, SqlDialect::kSqlite));
    CURLEW_RETURN_IF_ERROR(check_name());
    database_.exec("PRAGMA writable_schema = OFF");
    database_.exec(kRequireDurableCommits);
    database_.exec("PRAGMA journal_mode = WAL");
    database_.exec(kLimitLogSize);
    database_.exec("PRAGMA schema_version");  // Opens the log of a new database.
    sqlite3_wal_hook(database_.getHandle(), checkpoint_whole_log, nullptr);
    return permit_checkpoints();
  }

  Result<> check_integrity() override { return check_sqlite_file(*this, get_path()); }

  Result<std::vector<SqlRow>> run_query(const SqlStatement& statement) override {
    try {
      std::vector<SqlRow> rows = fetch_rows(statement);
      CURLEW_RETURN_IF_ERROR(is_writer_ ? check_name() : Result<>{});
      return rows;
    } catch (const SQLite::Exception& exception) {
      return convert_exception(exception);
    }
  }

  Result<std::vector<std::vector<SqlRow>>> commit_transaction(
      std::span<const SqlStatement> statements) override {
    std::vector<std::vector<SqlRow>> results;
    try {
      database_.exec("BEGIN IMMEDIATE");
      if (Result<> name = check_name(); !name) {
        database_.exec("ROLLBACK");  // The log now belongs to the file that has the name.
        return tl::unexpected(name.error());
      }
      for (const SqlStatement& statement : statements) {
        results.push_back(fetch_rows(statement));
      }
      database_.exec("COMMIT");
    } catch (const SQLite::Exception& exception) {
      database_.tryExec("ROLLBACK");
      return convert_exception(exception);
    }
    CURLEW_RETURN_IF_ERROR(check_name());
    return results;
  }

 private:
  [[nodiscard]] std::filesystem::path get_path() const {
    return sqlite3_db_filename(database_.getHandle(), "main");
  }

  /// In WAL mode, SQLite goes on using a file that no longer has a name.
  Result<> check_name() {
    int has_moved = 0;
    sqlite3_file_control(database_.getHandle(), "main", SQLITE_FCNTL_HAS_MOVED, &has_moved);
    if (has_moved != 0) {
      return make_failure("the file was deleted or replaced while it was open");
    }
    return {};
  }

  /// Returns the number of frames that the "-shm" file counts. Requires the write lock.
  std::uint32_t read_indexed_frame_count() {
    constexpr int kIndexRegionSize = 32768;
    sqlite3_file* file = nullptr;
    sqlite3_file_control(database_.getHandle(), "main", SQLITE_FCNTL_FILE_POINTER, &file);
    volatile void* region = nullptr;
    file->pMethods->xShmMap(file, 0, kIndexRegionSize, 0, &region);
    return region == nullptr ? 0 : static_cast<volatile LogIndexHeader*>(region)->frame_count;
  }

  std::vector<SqlRow> fetch_rows(const SqlStatement& statement) {
    SQLite::Statement query(database_, statement.text);
    for (int index = 0; const SqlParameter& parameter : statement.parameters) {
      bind_parameter(query, ++index, parameter);
    }
    std::vector<SqlRow> rows;
    while (query.executeStep()) {
      SqlRow& row = rows.emplace_back();
      for (int index = 0; index < query.getColumnCount(); ++index) {
        row.push_back(query.getColumn(index).getString());
      }
    }
    return rows;
  }

  /// Linux marks the pages of a failed fsync as clean, and SQLite's recovery accepts their frames
  /// from the page cache. On the disk, the log would end before them and before every later commit.
  /// Only the first connection recovers, so one rewrite covers the lifetime of this connection.
  Result<> rewrite_log() {
    const std::filesystem::path path = get_sqlite_log_path(get_path());
    if (!rewrite_file(path.c_str())) {
      return make_errno_failure("cannot rewrite the write-ahead log");
    }
    // The pages may have left the cache since another process has recovered them.
    CURLEW_ASSIGN_OR_RETURN(const LogSummary summary, summarize_log(path));
    return check_frame_count(path, summary, read_indexed_frame_count());
  }

  Result<> permit_checkpoints() {
    if (has_sqlite_log(get_path())) {
      database_.exec("BEGIN IMMEDIATE");
      const Result<> outcome = rewrite_log();
      database_.exec("ROLLBACK");
      CURLEW_RETURN_IF_ERROR(outcome);
    }
    sqlite3_db_config(database_.getHandle(), SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, 0, nullptr);
    is_unchecked_ = false;
    return {};
  }

  std::shared_ptr<const void> registration_;
  SQLite::Database database_;
  bool is_writer_ = false;
  bool is_unchecked_ = false;  ///< It can write, but does not checkpoint when it closes.
};

/// A reader without write permission may be unable to take a lock, so that a writer can change the
/// files during a query. It then reopens the database and repeats the query.
class SqliteReader final : public SqlConnection {
 public:
  explicit SqliteReader(std::filesystem::path real_path) : real_path_(std::move(real_path)) {}

  Result<std::vector<std::vector<SqlRow>>> commit_transaction(
      std::span<const SqlStatement> /*statements*/) override {
    return make_failure("the file is open for reading only");
  }

  Result<std::vector<SqlRow>> run_query(const SqlStatement& statement) override {
    for (int attempt = 0; attempt < kMaxReadAttemptCount; ++attempt) {
      Result<std::vector<SqlRow>> rows = attempt_query(statement);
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

  Result<> check_integrity() override {
    return check_sqlite_file(*this, real_path_).and_then([this] { return index_check_; });
  }
  Result<> check_log() override {
    return check_sqlite_log(*this, real_path_).and_then([this] { return index_check_; });
  }

 private:
  Result<std::vector<SqlRow>> attempt_query(const SqlStatement& statement) {
    try {
      if (!connection_) {
        file_state_ = read_database_file_state(real_path_);
        const auto registration = register_sqlite_connection(real_path_);
        index_check_ = registration.map([](const auto&) {});
        // Without a lock, the connection leaves the index as evidence for later commands.
        read_only_uri_ = registration ? format_read_only_uri(real_path_, file_state_)
                                      : format_sqlite_uri(real_path_) + "?vfs=unix-none";
        connection_ = read_only_uri_ ? std::make_unique<SqliteConnection>(*read_only_uri_)
                                     : std::make_unique<SqliteConnection>(
                                           real_path_, StoreAccess::kRead, *registration);
      }
      return connection_->run_query(statement);
    } catch (const SQLite::Exception& exception) {
      return convert_exception(exception);
    }
  }

  std::filesystem::path real_path_;
  DatabaseFileState file_state_;
  Result<> index_check_;
  /// Set if `connection_` takes no lock.
  std::optional<std::string> read_only_uri_;
  std::unique_ptr<SqliteConnection> connection_;
};

}  // namespace

Result<std::unique_ptr<SqlConnection>> connect_to_sqlite(const std::filesystem::path& path,
                                                         StoreAccess access) {
  static std::once_flag installation_flag;
  std::call_once(installation_flag, install_allocating_mmap);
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
  std::error_code error;
  std::filesystem::path real_path = weakly_canonical(absolute(path, error), error);
  real_path = error ? path : real_path;
  if (access == StoreAccess::kRead) {
    return std::make_unique<SqliteReader>(real_path);
  }
  CURLEW_ASSIGN_OR_RETURN(auto registration,
                          register_sqlite_connection(real_path).map_error(add_remedy));
  try {
    auto connection = std::make_unique<SqliteConnection>(path, access, std::move(registration));
    CURLEW_RETURN_IF_ERROR(connection->start_writing());
    return connection;
  } catch (const SQLite::Exception& exception) {
    return convert_exception(exception);
  }
}

}  // namespace curlew
