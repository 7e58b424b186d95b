#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <stop_token>
#include <string>
#include <vector>

#include "bench/store/batch.h"
#include "bench/store/store_location.h"
#include "bench/store/store_membership.h"
#include "bench/store/store_schema.h"

namespace curlew {

/// One stored copy of a batch. It is in the SQLite row `row_id` if that is set, and otherwise is
/// found through the index.
struct BatchReference {
  BatchKey key;
  std::uint32_t copy_index = 0;
  std::optional<std::string> row_id;
};

/// The batches that a store has of one start of a shard.
struct SequenceRange {
  std::uint64_t batch_count = 0;
  std::uint64_t end_sequence = 0;
};

/// The batches in a SQLite or PostgreSQL database, through one connection. Not thread-safe. Error
/// messages start with the location's name. After an ErrorKind::kFailure, open the store again.
class ResultStore {
 public:
  /// StoreAccess::kWrite creates or upgrades the tables. It refuses a SQLite file with a damaged
  /// structure, in which any write may overwrite intact batches, and reads the whole file for that.
  [[nodiscard]] static Result<ResultStore> open_store(
      const StoreLocation& location, StoreAccess access, const std::stop_token& stop_token = {},
      Duration stall_timeout = kRequiredStoreTimeout);

  /// Success means that the store durably has an intact copy of each batch. Committing a batch
  /// again is harmless. No row is ever replaced: a damaged copy gets another beside it, and
  /// different intact contents under the same key are an input error.
  [[nodiscard]] Result<> commit_batches(std::span<const Batch> batches, const RunStores& stores);

  /// Fails unless the store still has `batch`, which this connection has committed.
  [[nodiscard]] Result<> confirm_batch(const Batch& batch);

  /// Returns std::nullopt if the copy is absent or fails its checksum. Reads of consecutive batches
  /// share a query.
  [[nodiscard]] Result<std::optional<Batch>> read_batch(const BatchReference& reference);

  /// Lists the batches of `run_id` or of all runs from the index, in no order. For a node's
  /// archive, `run_id` must be empty.
  [[nodiscard]] Result<std::vector<BatchReference>> list_batches(
      const std::optional<std::string>& run_id = std::nullopt);

  /// Summarizes what list_batches() would return, by the key of each start's header.
  [[nodiscard]] Result<std::map<BatchKey, SequenceRange>> list_starts(
      const std::optional<std::string>& run_id);

  /// Returns the highest key that was committed for each start, from another table than that of the
  /// batches. A list that is read later and lacks one of them has lost it. Empty for SQLite.
  [[nodiscard]] Result<std::vector<BatchKey>> list_last_keys(
      const std::optional<std::string>& run_id = std::nullopt);

  /// Extends list_last_keys() to every stored batch, such as those of an earlier release.
  [[nodiscard]] Result<> record_last_keys();

  /// Lists all batches without using the index. SQLite only.
  [[nodiscard]] Result<std::vector<BatchReference>> scan_table();

  [[nodiscard]] Result<std::set<std::uint32_t>> list_finished_shards(const std::string& run_id);

  [[nodiscard]] Result<StoreMembership> read_membership();
  /// Only adds records.
  [[nodiscard]] Result<> commit_membership(const StoreMembership& membership);
  [[nodiscard]] Result<> clear_possible_loss();

  /// Fails if a SQLite file's structure is damaged, so that the lists may omit batches.
  [[nodiscard]] Result<> check_integrity();
  /// The part of that check which concerns the write-ahead log. It is free if there is none.
  [[nodiscard]] Result<> check_log();

  [[nodiscard]] const std::string& get_name() const { return name_; }

  /// Returns true if no writer has created the tables.
  [[nodiscard]] bool is_empty() const { return layout_ == StoreLayout::kEmpty; }

  [[nodiscard]] bool is_node_archive() const { return layout_ == StoreLayout::kNodeArchive; }

  /// Returns the store's random identifier. It is empty until a writer has opened the store.
  [[nodiscard]] const std::string& get_store_id() const { return store_id_; }

 private:
  explicit ResultStore(const StoreLocation& location);

  Result<> connect_to_database(const StoreLocation& location, StoreAccess access,
                               const std::stop_token& stop_token, Duration stall_timeout);
  Error add_name_to_error(const Error& error) const;
  Result<std::vector<SqlRow>> run_query(const std::string& text,
                                        std::vector<SqlParameter> parameters = {});
  Result<std::vector<BatchReference>> list_archived_batches();
  const char* get_key_columns() const;
  Result<> commit_statements(std::span<const SqlStatement> statements);
  Result<> commit_another_copy(const Batch& batch);
  Result<> read_ahead(const BatchKey& key);

  std::string name_;
  std::string absolute_name_;
  SqlDialect dialect_;
  std::unique_ptr<SqlConnection> connection_;
  StoreLayout layout_ = StoreLayout::kEmpty;
  std::string store_id_;
  bool has_start_table_ = false;
  /// The run whose set of stores the previous commit has recorded.
  std::optional<std::pair<std::string, RunStores>> recorded_run_;
  /// The successor of the last key that read_batch() got.
  BatchKey next_key_;
  /// The intact first copies in the range of the last read-ahead, which ends before `ahead_end_`.
  std::map<BatchKey, Batch> ahead_batches_;
  BatchKey ahead_end_;
};

}  // namespace curlew
