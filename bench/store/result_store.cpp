#include "bench/store/result_store.h"

#include <algorithm>
#include <array>
#include <functional>
#include <iterator>
#include <utility>

#include "bench/store/node_archive.h"
#include "common/checksum.h"
#include "common/text.h"

namespace curlew {
namespace {

/// A store that damages this many copies of one batch needs to be replaced.
constexpr std::uint32_t kMaxCopyCount = 16;

constexpr std::uint32_t kReadAheadCount = 64;

// A row that an unacknowledged attempt left is visible before it is durable. DO NOTHING would write
// no log record and so wait for no disk or standby. The update does wait, and the log is flushed
// and replicated in order, so its commit covers the earlier insert.
SqlStatement make_insert_statement(const Batch& batch, std::uint32_t copy_index) {
  const BatchKey& key = batch.key;
  return {
      "INSERT INTO curlew_batches"
      " (run_id, shard, start_id, sequence, copy_index, is_last, checksum, commit_count, payload)"
      " VALUES ($1, $2, $3, $4, $5, $6, $7, 1, $8)"
      " ON CONFLICT (run_id, shard, start_id, sequence, copy_index)"
      " DO UPDATE SET commit_count = curlew_batches.commit_count + 1"
      " WHERE curlew_batches.is_last = excluded.is_last"
      " AND curlew_batches.checksum = excluded.checksum"
      " AND curlew_batches.payload = excluded.payload RETURNING 1",
      {key.run_id, key.shard_index, key.start_id, key.sequence, copy_index, batch.is_last,
       batch.checksum, batch.payload}};
}

SqlStatement make_membership_statement(const std::string& run_id, const RunStores& stores) {
  return {"INSERT INTO curlew_run_stores VALUES ($1, $2, $3) ON CONFLICT DO NOTHING",
          {run_id, static_cast<std::int64_t>(stores.store_count), stores.store_names}};
}

/// No run's identifier starts with `kind`, or contains a colon.
SqlStatement make_record_statement(char kind, const std::string& value, const RunStores& stores) {
  return make_membership_statement(
      fmt::format("{}{}:{}", kind, value, compute_crc32(view_as_bytes(stores.store_names))),
      stores);
}

SqlStatement make_id_statement(const NamedStoreId& known) {
  return make_record_statement('=', known.store_id, {0, known.name});
}

/// Returns 0 for a damaged column, which then fails the checksum.
std::uint32_t parse_column(const std::string& text) {
  return parse_integer<std::uint32_t>(text).value_or(0);
}

/// `row` starts with is_last, checksum and payload.
Batch parse_batch(const BatchKey& key, const SqlRow& row) {
  return {.key = key,
          .is_last = parse_column(row[0]) != 0,
          .checksum = parse_column(row[1]),
          .payload = Bytes(row[2].begin(), row[2].end())};
}

/// Returns an upper bound for the result of join_names(), because a name can contain the separator.
std::size_t count_names(const std::string& joined_names) {
  std::size_t name_count = 1;
  for (std::size_t offset = joined_names.find(", "); offset != std::string::npos;
       offset = joined_names.find(", ", offset + 1)) {
    ++name_count;
  }
  return name_count;
}

BatchKey parse_key(const SqlRow& row) {
  return {row[0], parse_column(row[1]), row[2], parse_column(row[3])};
}

/// Each row has the columns of get_key_columns(), and optionally the row id.
std::vector<BatchReference> parse_references(const std::vector<SqlRow>& rows) {
  std::vector<BatchReference> references;
  references.reserve(rows.size());
  for (const SqlRow& row : rows) {
    references.push_back({.key = parse_key(row),
                          .copy_index = parse_column(row[4]),
                          .row_id = row.size() > 5 ? std::optional{row[5]} : std::nullopt});
  }
  return references;
}

}  // namespace

ResultStore::ResultStore(const StoreLocation& location)
    : name_(location.get_name()),
      absolute_name_(get_absolute_name(location)),
      dialect_(location.is_remote() ? SqlDialect::kPostgresql : SqlDialect::kSqlite) {}

Result<ResultStore> ResultStore::open_store(const StoreLocation& location, StoreAccess access,
                                            const std::stop_token& stop_token,
                                            Duration stall_timeout) {
  ResultStore store(location);
  if (const Result<> outcome =
          store.connect_to_database(location, access, stop_token, stall_timeout);
      !outcome) {
    return tl::unexpected(store.add_name_to_error(outcome.error()));
  }
  return store;
}

Result<> ResultStore::connect_to_database(const StoreLocation& location, StoreAccess access,
                                          const std::stop_token& stop_token,
                                          Duration stall_timeout) {
  CURLEW_ASSIGN_OR_RETURN(connection_, location.open_connection(access, stop_token, stall_timeout));
  if (access == StoreAccess::kWrite) {
    CURLEW_RETURN_IF_ERROR(prepare_schema(*connection_, dialect_));
    layout_ = StoreLayout::kCurrent;
  } else {
    const Result<StoreLayout> layout = detect_layout(*connection_, dialect_);
    CURLEW_RETURN_IF_ERROR(layout ? Result<>{} : connection_->check_log());
    CURLEW_ASSIGN_OR_RETURN(layout_, layout);
  }
  if (layout_ != StoreLayout::kCurrent) {
    return {};
  }
  if (dialect_ == SqlDialect::kPostgresql) {
    if (access == StoreAccess::kWrite) {
      CURLEW_RETURN_IF_ERROR(prepare_start_table(*connection_));
    }
    CURLEW_ASSIGN_OR_RETURN(has_start_table_, can_use_start_table(*connection_, access));
  }
  // Without its identifier, a store is still readable, but cannot count toward a majority.
  const auto rows = connection_->run_query({"SELECT store_id FROM curlew_identity"});
  if (!rows && (access == StoreAccess::kWrite || rows.error().kind == ErrorKind::kFailure)) {
    return tl::unexpected(rows.error());
  }
  store_id_ = rows && !rows->empty() ? rows->front()[0] : "";
  if (access == StoreAccess::kWrite && store_id_.empty()) {
    return make_input_error("curlew_identity has lost its row; deliver to a new store");
  }
  return {};
}

Error ResultStore::add_name_to_error(const Error& error) const {
  return {error.kind, fmt::format("{}: {}", name_, error.message)};
}

Result<std::vector<SqlRow>> ResultStore::run_query(const std::string& text,
                                                   std::vector<SqlParameter> parameters) {
  return connection_->run_query({text.c_str(), std::move(parameters)})
      .map_error(std::bind_front(&ResultStore::add_name_to_error, this));
}

Result<> ResultStore::commit_batches(std::span<const Batch> batches, const RunStores& stores) {
  std::vector<SqlStatement> statements;
  std::set<std::string> run_ids;
  for (const Batch& batch : batches) {
    if (stores.store_count > 1 && recorded_run_ != std::pair(batch.key.run_id, stores) &&
        run_ids.insert(batch.key.run_id).second) {
      statements.push_back(make_membership_statement(batch.key.run_id, stores));
    }
  }
  if (!statements.empty()) {
    statements.push_back(make_id_statement({absolute_name_, store_id_}));
  }
  const std::size_t record_count = statements.size();
  std::map<BatchKey, BatchKey> last_keys;
  for (const Batch& batch : batches) {
    statements.push_back(make_insert_statement(batch, 0));
    if (has_start_table_) {
      BatchKey& last_key = last_keys[get_header_key(batch.key)];
      last_key = std::max(last_key, batch.key);
    }
  }
  for (const auto& [header_key, last_key] : last_keys) {
    statements.push_back(make_start_statement(last_key));
  }
  const auto results = connection_->commit_transaction(statements);
  if (!results) {
    return tl::unexpected(add_name_to_error(results.error()));
  }
  if (!run_ids.empty()) {
    recorded_run_.emplace(*run_ids.rbegin(), stores);
  }
  for (std::size_t index = record_count; const Batch& batch : batches) {
    if (results->at(index++).empty()) {
      CURLEW_RETURN_IF_ERROR(commit_another_copy(batch));
    }
  }
  return {};
}

Result<> ResultStore::confirm_batch(const Batch& batch) {
  const BatchKey& key = batch.key;
  CURLEW_ASSIGN_OR_RETURN(
      const std::vector<SqlRow> rows,
      run_query("SELECT 1 FROM curlew_batches WHERE run_id = $1 AND shard = $2 AND start_id = $3"
                " AND sequence = $4 AND checksum = $5",
                {key.run_id, key.shard_index, key.start_id, key.sequence, batch.checksum}));
  if (rows.empty()) {
    return make_failure("{}: it has lost {}", name_, describe_batch(key));
  }
  return {};
}

// The row under the key is not replaced, because a damaged index may lead to another batch's row.
Result<> ResultStore::commit_another_copy(const Batch& batch) {
  const BatchKey& key = batch.key;
  for (std::uint32_t copy_index = 1; copy_index < kMaxCopyCount; ++copy_index) {
    CURLEW_ASSIGN_OR_RETURN(const auto stored, read_batch({key, copy_index - 1}));
    if (stored && *stored != batch) {
      return make_input_error("{}: run {} already has a different batch {} of shard {}", name_,
                              key.run_id, key.sequence, key.shard_index);
    }
    const auto results =
        connection_->commit_transaction(std::array{make_insert_statement(batch, copy_index)});
    if (!results) {
      return tl::unexpected(add_name_to_error(results.error()));
    }
    if (!results->front().empty()) {
      return {};
    }
  }
  return make_input_error("{}: {} has {} damaged copies; deliver to a new store", name_,
                          describe_batch(key), kMaxCopyCount);
}

Result<> ResultStore::read_ahead(const BatchKey& key) {
  const bool is_consecutive = std::exchange(next_key_, key) == key;
  ++next_key_.sequence;
  if (!is_consecutive ||
      (get_header_key(key) == get_header_key(ahead_end_) && key.sequence < ahead_end_.sequence)) {
    return {};
  }
  ahead_batches_.clear();
  ahead_end_ = key;
  ahead_end_.sequence += kReadAheadCount;
  const auto rows = run_query(
      "SELECT is_last, checksum, payload, sequence FROM curlew_batches WHERE run_id = $1"
      " AND shard = $2 AND start_id = $3 AND sequence >= $4 AND sequence < $5 AND copy_index = 0",
      {key.run_id, key.shard_index, key.start_id, key.sequence, ahead_end_.sequence});
  if (!rows) {
    // After damage, each batch is read by itself, so that only the damaged ones fail.
    return rows.error().kind == ErrorKind::kFailure ? tl::unexpected(rows.error()) : Result<>{};
  }
  for (BatchKey row_key = key; const SqlRow& row : *rows) {
    row_key.sequence = parse_column(row[3]);
    if (Batch batch = parse_batch(row_key, row); batch.checksum == compute_checksum(batch)) {
      ahead_batches_.emplace(row_key, std::move(batch));
    }
  }
  return {};
}

Result<std::optional<Batch>> ResultStore::read_batch(const BatchReference& reference) {
  const BatchKey& key = reference.key;
  if (layout_ == StoreLayout::kCurrent && !reference.row_id && reference.copy_index == 0) {
    CURLEW_RETURN_IF_ERROR(read_ahead(key));
    if (const auto entry = ahead_batches_.extract(key)) {
      return std::move(entry.mapped());
    }
  }
  const std::string select = layout_ == StoreLayout::kNodeArchive
                                 ? "SELECT compressed_row FROM rows"
                                 : "SELECT is_last, checksum, payload FROM curlew_batches";
  std::string condition = "run_id = $1 AND shard = $2 AND sequence = $3";
  std::vector<SqlParameter> parameters{key.run_id, key.shard_index, key.sequence};
  if (reference.row_id) {
    condition = "rowid = $1";
    parameters = {*reference.row_id};
  } else if (layout_ == StoreLayout::kCurrent) {
    condition += " AND start_id = $4 AND copy_index = $5";
    parameters.insert(parameters.end(), {key.start_id, reference.copy_index});
  }
  CURLEW_ASSIGN_OR_RETURN(const std::vector<SqlRow> rows,
                          run_query(select + " WHERE " + condition, std::move(parameters)));
  for (const SqlRow& row : rows) {
    std::optional<Batch> batch = layout_ == StoreLayout::kNodeArchive
                                     ? decode_archived_batch(row[0])
                                     : parse_batch(key, row);
    if (batch && batch->key == key && batch->checksum == compute_checksum(*batch)) {
      return batch;
    }
  }
  return std::nullopt;
}

const char* ResultStore::get_key_columns() const {
  return layout_ == StoreLayout::kCurrent ? "run_id, shard, start_id, sequence, copy_index"
                                          : "run_id, shard, '', sequence, 0";
}

Result<std::vector<BatchReference>> ResultStore::list_batches(
    const std::optional<std::string>& run_id) {
  if (layout_ == StoreLayout::kEmpty) {
    return {};
  }
  if (layout_ == StoreLayout::kNodeArchive) {
    return list_archived_batches();
  }
  const std::string select = fmt::format("SELECT {} FROM curlew_batches", get_key_columns());
  if (!run_id) {
    return run_query(select).map(parse_references);
  }
  CURLEW_ASSIGN_OR_RETURN(
      auto references, run_query(select + " WHERE run_id = $1", {*run_id}).map(parse_references));
  // After a lost page, an index entry can lead to a row of another run.
  std::erase_if(references, [&](auto& reference) { return reference.key.run_id != *run_id; });
  return references;
}

Result<std::vector<BatchReference>> ResultStore::list_archived_batches() {
  CURLEW_ASSIGN_OR_RETURN(const std::vector<SqlRow> rows,
                          run_query("SELECT identity, rowid FROM rows ORDER BY rowid"));
  std::vector<BatchReference> references;
  for (const SqlRow& row : rows) {
    if (row[0].starts_with("[\"public.curlew_schema\"")) {
      continue;
    }
    // The row itself has the key too, so a damaged identity does not hide it.
    CURLEW_ASSIGN_OR_RETURN(
        const auto contents,
        run_query("SELECT compressed_row FROM rows WHERE rowid = $1", {row[1]}));
    const auto batch = contents.empty() ? std::nullopt : decode_archived_batch(contents[0][0]);
    const BatchKey key = batch ? batch->key : parse_archived_key(row[0]).value_or(BatchKey{});
    references.push_back({.key = key, .row_id = row[1]});
  }
  return references;
}

Result<std::map<BatchKey, SequenceRange>> ResultStore::list_starts(
    const std::optional<std::string>& run_id) {
  std::map<BatchKey, SequenceRange> starts;
  if (layout_ == StoreLayout::kEmpty) {
    return starts;
  }
  if (layout_ == StoreLayout::kNodeArchive) {
    return make_input_error(
        "{}: this is a node's archive of release 0.5.0; copy it to a new store with `curlew-bench "
        "results deliver`",
        name_);
  }
  const bool has_start_ids = layout_ == StoreLayout::kCurrent;
  const std::string text = fmt::format(
      "SELECT run_id, shard, {}, count(DISTINCT sequence), max(sequence) FROM curlew_batches {}"
      " GROUP BY run_id, shard{}",
      has_start_ids ? "start_id" : "''", run_id ? "WHERE run_id = $1" : "",
      has_start_ids ? ", start_id" : "");
  CURLEW_ASSIGN_OR_RETURN(const std::vector<SqlRow> rows,
                          run_id ? run_query(text, {*run_id}) : run_query(text));
  for (const SqlRow& row : rows) {
    starts[{row[0], parse_column(row[1]), row[2]}] = {parse_column(row[3]),
                                                      std::uint64_t{parse_column(row[4])} + 1};
  }
  return starts;
}

Result<std::vector<BatchKey>> ResultStore::list_last_keys(
    const std::optional<std::string>& run_id) {
  std::vector<BatchKey> keys;
  if (!has_start_table_) {
    return keys;
  }
  const std::string select = "SELECT run_id, shard, start_id, last_sequence FROM curlew_starts";
  CURLEW_ASSIGN_OR_RETURN(
      const std::vector<SqlRow> rows,
      run_id ? run_query(select + " WHERE run_id = $1", {*run_id}) : run_query(select));
  for (const SqlRow& row : rows) {
    keys.push_back(parse_key(row));
  }
  return keys;
}

Result<> ResultStore::record_last_keys() {
  return has_start_table_ ? commit_statements(std::array{make_start_backfill_statement()})
                          : Result<>{};
}

Result<std::vector<BatchReference>> ResultStore::scan_table() {
  if (layout_ == StoreLayout::kEmpty || layout_ == StoreLayout::kNodeArchive) {
    return {};
  }
  return run_query(
             fmt::format("SELECT {}, rowid FROM curlew_batches NOT INDEXED", get_key_columns()))
      .map(parse_references);
}

Result<std::set<std::uint32_t>> ResultStore::list_finished_shards(const std::string& run_id) {
  CURLEW_ASSIGN_OR_RETURN(
      const std::vector<SqlRow> rows,
      run_query("SELECT shard FROM curlew_batches WHERE run_id = $1 AND is_last = 1", {run_id}));
  std::set<std::uint32_t> shard_indexes;
  for (const SqlRow& row : rows) {
    shard_indexes.insert(parse_column(row[0]));
  }
  return shard_indexes;
}

Result<StoreMembership> ResultStore::read_membership() {
  StoreMembership membership;
  if (layout_ != StoreLayout::kCurrent) {
    return membership;
  }
  CURLEW_ASSIGN_OR_RETURN(
      const std::vector<SqlRow> rows,
      run_query("SELECT DISTINCT store_count, store_names, CASE WHEN substr(run_id, 1, 1) IN"
                " (':', '=') THEN run_id ELSE '' END FROM curlew_run_stores"));
  for (const SqlRow& row : rows) {
    // The row has no checksum, and a repair would copy a damaged count to intact stores.
    const RunStores stores{parse_column(row[0]), row[1]};
    if (stores.store_count > count_names(stores.store_names)) {
      return make_input_error("{}: curlew_run_stores is damaged: store_count is {} for \"{}\"",
                              name_, stores.store_count, stores.store_names);
    }
    const std::string value = row[2].empty() ? "" : row[2].substr(1, row[2].rfind(':') - 1);
    if (row[2].starts_with('=')) {
      membership.store_ids.insert({stores.store_names, value});
    } else if (stores == RunStores{}) {
      membership.may_lack_batches = true;
    } else {
      membership.add_records({.store_sets = {{stores, parse_column(value)}}});
    }
  }
  return membership;
}

Result<> ResultStore::commit_membership(const StoreMembership& membership) {
  std::vector<SqlStatement> statements;
  statements.reserve(membership.store_sets.size());
  for (const auto& [stores, generation] : membership.store_sets) {
    statements.push_back(make_record_statement(':', std::to_string(generation), stores));
  }
  std::set<NamedStoreId> store_ids = membership.store_ids;
  store_ids.insert({absolute_name_, store_id_});
  std::ranges::transform(store_ids, std::back_inserter(statements), make_id_statement);
  if (membership.may_lack_batches) {
    statements.push_back(make_membership_statement("", {}));
  }
  return commit_statements(statements);
}

Result<> ResultStore::clear_possible_loss() {
  return commit_statements(
      std::array{SqlStatement{"DELETE FROM curlew_run_stores WHERE run_id = ''"}});
}

Result<> ResultStore::commit_statements(std::span<const SqlStatement> statements) {
  return connection_->commit_transaction(statements)
      .map([](const auto&) {})
      .map_error(std::bind_front(&ResultStore::add_name_to_error, this));
}

Result<> ResultStore::check_integrity() {
  return connection_->check_integrity().map_error(
      std::bind_front(&ResultStore::add_name_to_error, this));
}

Result<> ResultStore::check_log() {
  return connection_->check_log().map_error(std::bind_front(&ResultStore::add_name_to_error, this));
}

}  // namespace curlew
