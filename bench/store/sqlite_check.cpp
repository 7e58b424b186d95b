#include "bench/store/sqlite_check.h"

#include <SQLiteCpp/Column.h>
#include <SQLiteCpp/Database.h>
#include <SQLiteCpp/Statement.h>

#include <algorithm>
#include <map>
#include <mutex>

#include "bench/store/sqlite_log.h"
#include "common/text.h"

namespace curlew {
namespace {

constexpr const char* kCheckStructure = "PRAGMA integrity_check(1)";

/// Every version of the table has these columns in its index.
constexpr const char* kCountRows =
    "SELECT run_id, shard, count(*) FROM curlew_batches GROUP BY run_id, shard";

/// By run and shard. No row is ever deleted, so a log can only raise them.
using RowCounts = std::map<std::pair<std::string, std::string>, std::int64_t>;

/// Reads the file without its log. A checkpoint that is in progress, or was interrupted, leaves
/// that view inconsistent. It is then no evidence, and the result is empty.
RowCounts count_checkpointed_rows(const std::filesystem::path& real_path, bool checks_structure) {
  RowCounts counts;
  try {
    SQLite::Database database(format_sqlite_uri(real_path) + "?immutable=1",
                              SQLite::OPEN_READONLY | SQLite::OPEN_URI);
    if (checks_structure && database.execAndGet(kCheckStructure).getString() != "ok") {
      return {};
    }
    for (SQLite::Statement query(database, kCountRows); query.executeStep();) {
      counts[{query.getColumn(0).getString(), query.getColumn(1).getString()}] =
          query.getColumn(2).getInt64();
    }
  } catch (const SQLite::Exception&) {
    return {};
  }
  return counts;
}

Result<bool> has_rows(SqlConnection& connection, const RowCounts& required_counts) {
  if (required_counts.empty()) {
    return true;
  }
  const auto rows = connection.run_query({kCountRows});
  if (!rows) {
    return rows.error().kind == ErrorKind::kFailure ? tl::unexpected(rows.error())
                                                    : Result<bool>{false};
  }
  RowCounts counts;
  for (const SqlRow& row : *rows) {
    counts[{row[0], row[1]}] = parse_integer<std::int64_t>(row[2]).value_or(0);
  }
  return std::ranges::all_of(required_counts, [&counts](const auto& entry) {
    return counts[entry.first] >= entry.second;
  });
}

Result<> check_log_frames(const std::filesystem::path& log_path) {
  // A frame that another process is writing is whole when it is read again.
  for (LogSummary previous;;) {
    CURLEW_ASSIGN_OR_RETURN(const LogSummary summary, summarize_log(log_path));
    if (!summary.has_hidden_commits) {
      return {};
    }
    if (std::exchange(previous, summary) == summary) {
      return make_input_error(
          "the file is damaged, which can hide batches: commits follow the bad frame {} of {}",
          summary.valid_frame_count + 1, log_path.string());
    }
  }
}

}  // namespace

std::string format_sqlite_uri(const std::filesystem::path& real_path) {
  std::string uri = "file:";
  for (const unsigned char character : real_path.string()) {
    uri += fmt::format("%{:02X}", character);
  }
  return uri;
}

std::filesystem::path get_sqlite_log_path(std::filesystem::path real_path) {
  return real_path += "-wal";
}

bool has_sqlite_log(const std::filesystem::path& real_path) {
  std::error_code error;
  return !is_empty(get_sqlite_log_path(real_path), error) &&
         error != std::errc::no_such_file_or_directory;
}

Result<std::shared_ptr<const void>> register_sqlite_connection(
    const std::filesystem::path& real_path) {
  struct Registration {
    std::mutex mutex;
    bool is_checked = false;
  };
  static std::mutex map_mutex;
  // Never destroyed, because an abandoned call can resume while the process exits.
  static auto& registrations = *new std::map<std::filesystem::path, std::weak_ptr<Registration>>;
  std::unique_lock map_lock(map_mutex);
  std::erase_if(registrations, [](const auto& entry) { return entry.second.expired(); });
  std::shared_ptr<Registration> registration = registrations[real_path].lock();
  if (!registration) {
    registrations[real_path] = registration = std::make_shared<Registration>();
  }
  map_lock.unlock();  // A stalled disk must not delay the other stores.
  const std::scoped_lock lock(registration->mutex);
  if (std::error_code error; !registration->is_checked && exists(real_path, error)) {
    CURLEW_RETURN_IF_ERROR(
        check_log_index(get_sqlite_log_path(real_path), real_path.string() + "-shm"));
  }
  registration->is_checked = true;
  return registration;
}

Result<> check_sqlite_log(SqlConnection& connection, const std::filesystem::path& real_path) {
  if (!has_sqlite_log(real_path)) {
    return {};
  }
  const std::filesystem::path log_path = get_sqlite_log_path(real_path);
  CURLEW_RETURN_IF_ERROR(check_log_frames(log_path));
  for (const bool checks_structure : {false, true}) {
    CURLEW_ASSIGN_OR_RETURN(
        const bool has_all_rows,
        has_rows(connection, count_checkpointed_rows(real_path, checks_structure)));
    if (has_all_rows) {
      return {};
    }
  }
  return make_input_error(
      "{} hides batches of the file, as the log of a replaced file does; stop the benches, and "
      "move that log and the -shm file away",
      log_path.string());
}

Result<> check_sqlite_file(SqlConnection& connection, const std::filesystem::path& real_path) {
  CURLEW_RETURN_IF_ERROR(check_sqlite_log(connection, real_path));
  CURLEW_ASSIGN_OR_RETURN(const std::vector<SqlRow> rows, connection.run_query({kCheckStructure}));
  if (rows.at(0).at(0) != "ok") {
    return make_input_error("the file is damaged, which can hide batches: {}", rows[0][0]);
  }
  return {};
}

}  // namespace curlew
