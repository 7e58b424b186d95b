#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <stop_token>
#include <string>
#include <vector>

#include "bench/store/batch.h"
#include "bench/store/store_location.h"

namespace curlew {

/// Where to read a batch: in the SQLite row `row_id` if that is set, and otherwise through the
/// index.
struct BatchReference {
  BatchKey key;
  std::optional<std::string> row_id;
};

/// The batches in a SQLite or PostgreSQL database, through one connection. Not thread-safe. Error
/// messages start with the location's name; after an error, open the store again.
class ResultStore {
 public:
  /// StoreAccess::kWrite creates the tables if they are absent. A reader then finds no run.
  [[nodiscard]] static Result<ResultStore> open_store(const StoreLocation& location,
                                                      StoreAccess access,
                                                      const std::stop_token& stop_token = {});

  /// Success is the acknowledgement: `batch` is durable, on the synchronous standby too. Committing
  /// a batch again is harmless. Different contents under a stored key are an input error, and are
  /// never replaced, even if they fail their checksum.
  [[nodiscard]] Result<> commit_batch(const Batch& batch);

  /// Does not verify the checksum.
  [[nodiscard]] Result<Batch> read_batch(const BatchKey& key,
                                         const std::optional<std::string>& row_id = std::nullopt);

  [[nodiscard]] Result<std::vector<std::string>> list_run_ids();

  /// Returns the keys in order of shard and sequence.
  [[nodiscard]] Result<std::vector<BatchKey>> list_batch_keys(const std::string& run_id);

  /// Lists all batches in the order of their keys, without using the index. SQLite only.
  [[nodiscard]] Result<std::vector<BatchReference>> scan_table();

  [[nodiscard]] Result<std::size_t> count_finished_shards(const std::string& run_id);

  /// Fails if the file's structure is damaged, so that the lists may omit batches. SQLite only.
  [[nodiscard]] Result<> check_integrity();

  /// Call it after the reads and before reporting that a run or a batch is absent, because the
  /// primary of a replicated store may have lost rows. Waits for the nodes to rule that out. After
  /// a failed statement, returns its error.
  [[nodiscard]] Result<> confirm_reads();

  [[nodiscard]] const std::string& get_name() const { return name_; }

 private:
  explicit ResultStore(std::string name) : name_(std::move(name)) {}

  Error add_name_to_error(const Error& error) const;
  Result<std::vector<SqlRow>> execute_statement(
      const char* statement, std::initializer_list<SqlParameter> parameters = {});
  Result<> prepare_schema(StoreAccess access);

  std::string name_;
  std::unique_ptr<SqlConnection> connection_;
  std::optional<Error> statement_error_;
  bool has_tables_ = true;
};

/// Fails if `target` is a SQLite file with a damaged structure, in which any write may overwrite
/// the pages of intact batches. That error is an ErrorKind::kBadInput. Reads the whole file.
[[nodiscard]] Result<> check_delivery_target(const StoreLocation& target);

}  // namespace curlew
