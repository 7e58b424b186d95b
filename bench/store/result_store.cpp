#include "bench/store/result_store.h"

#include <array>
#include <charconv>

namespace curlew {
namespace {

/// Covers the tables and the encoding of payloads. Each version reads the payloads of the earlier
/// ones.
constexpr std::uint32_t kSchemaVersion = 2;

// Each statement is idempotent and the version is inserted last, so the next writer completes an
// interrupted creation.
constexpr std::array kCreateTables{
    "CREATE TABLE IF NOT EXISTS curlew_batches ("
    "run_id TEXT NOT NULL, shard BIGINT NOT NULL, sequence BIGINT NOT NULL, "
    "is_last BIGINT NOT NULL, checksum BIGINT NOT NULL, commit_count BIGINT NOT NULL, "
    "payload BYTEA NOT NULL, PRIMARY KEY (run_id, shard, sequence))",
    "CREATE TABLE IF NOT EXISTS curlew_schema (version BIGINT PRIMARY KEY)"};

// A row that an unacknowledged attempt left is visible before it is durable. DO NOTHING would write
// no log record and so wait for no disk or standby. The update does wait, and the log is flushed
// and replicated in order, so its commit covers the earlier insert.
constexpr const char* kCommitBatch =
    "INSERT INTO curlew_batches (run_id, shard, sequence, is_last, checksum, commit_count, payload)"
    " VALUES ($1, $2, $3, $4, $5, 1, $6) ON CONFLICT (run_id, shard, sequence)"
    " DO UPDATE SET commit_count = curlew_batches.commit_count + 1"
    " WHERE curlew_batches.is_last = excluded.is_last"
    " AND curlew_batches.checksum = excluded.checksum AND curlew_batches.payload = excluded.payload"
    " RETURNING 1";

/// Returns 0 for a damaged column, which then fails the checksum.
std::uint32_t parse_column(const std::string& text) {
  std::uint32_t value = 0;
  std::from_chars(text.data(), text.data() + text.size(), value);
  return value;
}

}  // namespace

Result<ResultStore> ResultStore::open_store(const StoreLocation& location, StoreAccess access,
                                            const std::stop_token& stop_token) {
  ResultStore store(location.get_name());
  auto connection = location.open_connection(access, stop_token);
  if (!connection) {
    return tl::unexpected(store.add_name_to_error(connection.error()));
  }
  store.connection_ = std::move(*connection);
  CURLEW_RETURN_IF_ERROR(store.prepare_schema(access));
  return store;
}

Error ResultStore::add_name_to_error(const Error& error) const {
  return {error.kind, fmt::format("{}: {}", name_, error.message)};
}

Result<std::vector<SqlRow>> ResultStore::execute_statement(
    const char* statement, std::initializer_list<SqlParameter> parameters) {
  return connection_->execute_statement(statement, parameters)
      .map_error([this](const Error& error) {
        return statement_error_.emplace(add_name_to_error(error));
      });
}

Result<> ResultStore::confirm_reads() {
  if (statement_error_) {
    return tl::unexpected(*statement_error_);
  }
  return connection_->confirm_reads().map_error(
      [this](const Error& error) { return add_name_to_error(error); });
}

Result<> ResultStore::prepare_schema(StoreAccess access) {
  CURLEW_ASSIGN_OR_RETURN(
      std::vector<SqlRow> rows,
      execute_statement(connection_->get_table_lookup_statement(), {"curlew_schema"}));
  if (!rows.empty()) {
    CURLEW_ASSIGN_OR_RETURN(
        rows, execute_statement("SELECT version FROM curlew_schema ORDER BY version DESC"));
  }
  if (!rows.empty()) {
    const std::uint32_t version = parse_column(rows[0][0]);
    if (version < 1 || version > kSchemaVersion) {
      return make_input_error(
          "{}: the schema has version {}, and this program supports versions 1 to {}", name_,
          rows[0][0], kSchemaVersion);
    }
    if (version == kSchemaVersion || access == StoreAccess::kRead) {
      return {};
    }
  } else if (access == StoreAccess::kRead) {
    // A damaged name of the other table must not hide the batches.
    CURLEW_ASSIGN_OR_RETURN(
        rows, execute_statement(connection_->get_table_lookup_statement(), {"curlew_batches"}));
    has_tables_ = !rows.empty();
    return {};
  } else {
    for (const char* statement : kCreateTables) {
      CURLEW_RETURN_IF_ERROR(execute_statement(statement));
    }
  }
  CURLEW_RETURN_IF_ERROR(execute_statement(
      "INSERT INTO curlew_schema (version) VALUES ($1) ON CONFLICT DO NOTHING", {kSchemaVersion}));
  return {};
}

Result<> ResultStore::commit_batch(const Batch& batch) {
  const BatchKey& key = batch.key;
  CURLEW_ASSIGN_OR_RETURN(
      const std::vector<SqlRow> rows,
      execute_statement(kCommitBatch, {key.run_id, key.shard_index, key.sequence, batch.is_last,
                                       batch.checksum, batch.payload}));
  if (!rows.empty()) {
    return {};
  }
  CURLEW_ASSIGN_OR_RETURN(const Batch stored, read_batch(key));
  // The row is never replaced: a damaged index may have returned an intact row of another run.
  if (stored.checksum != compute_checksum(stored)) {
    return make_input_error(
        "{}: batch {} of shard {} of run {} is damaged, or its index entry is; deliver to a new "
        "store",
        name_, key.sequence, key.shard_index, key.run_id);
  }
  return make_input_error("{}: run {} already has a different batch {} of shard {}", name_,
                          key.run_id, key.sequence, key.shard_index);
}

Result<Batch> ResultStore::read_batch(const BatchKey& key,
                                      const std::optional<std::string>& row_id) {
  const std::string statement =
      fmt::format("SELECT is_last, checksum, payload FROM curlew_batches WHERE {}",
                  row_id ? "rowid = $1" : "run_id = $1 AND shard = $2 AND sequence = $3");
  CURLEW_ASSIGN_OR_RETURN(
      const std::vector<SqlRow> rows,
      row_id ? execute_statement(statement.c_str(), {*row_id})
             : execute_statement(statement.c_str(), {key.run_id, key.shard_index, key.sequence}));
  if (rows.empty()) {
    return make_failure("{}: run {} has no batch {} of shard {}", name_, key.run_id, key.sequence,
                        key.shard_index);
  }
  const SqlRow& row = rows[0];
  return Batch{.key = key,
               .is_last = parse_column(row[0]) != 0,
               .checksum = parse_column(row[1]),
               .payload = Bytes(row[2].begin(), row[2].end())};
}

Result<std::vector<std::string>> ResultStore::list_run_ids() {
  if (!has_tables_) {
    return {};
  }
  CURLEW_ASSIGN_OR_RETURN(const std::vector<SqlRow> rows,
                          execute_statement("SELECT DISTINCT run_id FROM curlew_batches"));
  std::vector<std::string> run_ids;
  run_ids.reserve(rows.size());
  for (const SqlRow& row : rows) {
    run_ids.push_back(row[0]);
  }
  return run_ids;
}

Result<std::vector<BatchKey>> ResultStore::list_batch_keys(const std::string& run_id) {
  if (!has_tables_) {
    return {};
  }
  CURLEW_ASSIGN_OR_RETURN(const std::vector<SqlRow> rows,
                          execute_statement("SELECT shard, sequence FROM curlew_batches"
                                            " WHERE run_id = $1 ORDER BY shard, sequence",
                                            {run_id}));
  std::vector<BatchKey> keys;
  keys.reserve(rows.size());
  for (const SqlRow& row : rows) {
    keys.push_back({run_id, parse_column(row[0]), parse_column(row[1])});
  }
  return keys;
}

Result<std::vector<BatchReference>> ResultStore::scan_table() {
  CURLEW_ASSIGN_OR_RETURN(const std::vector<SqlRow> rows,
                          execute_statement("SELECT run_id, shard, sequence, rowid"
                                            " FROM curlew_batches NOT INDEXED ORDER BY 1, 2, 3"));
  std::vector<BatchReference> references;
  references.reserve(rows.size());
  for (const SqlRow& row : rows) {
    references.push_back({{row[0], parse_column(row[1]), parse_column(row[2])}, row[3]});
  }
  return references;
}

Result<> ResultStore::check_integrity() {
  CURLEW_ASSIGN_OR_RETURN(const std::vector<SqlRow> rows,
                          execute_statement("PRAGMA integrity_check(1)"));
  if (rows.at(0).at(0) != "ok") {
    return make_input_error("{}: the file is damaged, which can hide batches: {}", name_,
                            rows[0][0]);
  }
  return {};
}

Result<std::size_t> ResultStore::count_finished_shards(const std::string& run_id) {
  return execute_statement("SELECT shard FROM curlew_batches WHERE run_id = $1 AND is_last = 1",
                           {run_id})
      .map([](const std::vector<SqlRow>& rows) { return rows.size(); });
}

Result<> check_delivery_target(const StoreLocation& target) {
  if (target.is_remote()) {
    return {};
  }
  // The delivery creates, waits for or reports a file that cannot be opened.
  Result<ResultStore> store = ResultStore::open_store(target, StoreAccess::kRead);
  Result<> integrity = store ? store->check_integrity() : Result<>();
  if (!integrity && integrity.error().kind == ErrorKind::kBadInput) {
    return make_input_error("{}; deliver to a new store", integrity.error().message);
  }
  return integrity;
}

}  // namespace curlew
