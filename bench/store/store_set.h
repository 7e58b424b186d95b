#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <stop_token>
#include <string>
#include <vector>

#include "bench/store/result_store.h"

namespace curlew {

/// Reads the union of several stores, and copies to each the batches that it lacks. Not
/// thread-safe.
///
/// Batches are immutable and checksummed, so any intact copy is right. A store that is old, empty,
/// damaged or down can only make the union incomplete, which check_completeness() reports.
class StoreSet {
 public:
  struct Options {
    /// Restricts the set to these runs, unless it is empty.
    std::vector<std::string> run_ids;
    /// If false, a store that takes kStragglerTimeout longer to connect than a majority is left
    /// out, and so is one whose disk stalls for kOptionalStoreTimeout.
    bool waits_for_every_store = true;
    std::stop_token stop_token;
  };

  /// Lists the runs of all stores concurrently. Fails if none is readable, if two are aliases, or
  /// if a store that has not joined the set would replace a member.
  [[nodiscard]] static Result<StoreSet> open_stores(const StoreLocations& locations,
                                                    const Options& options);

  /// Precedes a writer's first commit, which would erase the evidence of empty and foreign stores.
  /// Applies the last of these checks. One of `replacements` joins if it has tables.
  [[nodiscard]] static Result<> prepare_writing(const StoreLocations& locations,
                                                const StoreLocations& replacements = {});

  [[nodiscard]] const std::string& get_name() const { return run_stores_.store_names; }

  [[nodiscard]] std::vector<std::string> list_run_ids() const;

  /// Returns the keys in order. They include the last key of each start that a store has committed,
  /// even if its row is lost.
  [[nodiscard]] std::vector<BatchKey> list_batch_keys(const std::string& run_id);

  /// Verifies the batch in every store, and queues it for those without an intact copy. Returns
  /// std::nullopt if none has one, or if two have different ones.
  [[nodiscard]] std::optional<Batch> read_batch(const BatchKey& key);

  /// Reads only the copy in the store `store_index`, modulo the store count. Calls read_batch() if
  /// that copy is not intact, or has no start id and so may differ from the others.
  [[nodiscard]] std::optional<Batch> read_any_copy(const BatchKey& key, std::size_t store_index);

  [[nodiscard]] std::size_t count_finished_shards(const std::string& run_id);

  /// Returns whether a majority of the stores now lists `batch_count` batches of that start.
  [[nodiscard]] bool has_majority(const BatchKey& header_key, std::uint32_t batch_count);

  /// Ends all writes unless the stores that have batches are one set. Only a command that the user
  /// expects to write may join unrelated stores, which cannot be undone.
  void protect_unrelated_stores();

  /// Copies to each store the batches that only others list, and calls flush_repairs().
  void repair_stores();

  /// Commits what read_batch() has queued. Logs the number of copied batches.
  void flush_repairs();

  /// Verifies every batch, repairs the stores, and fails unless each then has every batch.
  /// Returns the number of batches. `accepts_loss` ends StoreMembership::may_lack_batches.
  [[nodiscard]] Result<std::int64_t> scrub_stores(bool accepts_loss = false);

  /// Call it after the reads. Fails if a store that was not read may have further batches.
  [[nodiscard]] Result<> check_completeness() const;

 private:
  struct Member {
    StoreLocation location;
    std::stop_source stop_source;
    /// Empty if the store has failed, or is a SQLite file that does not exist.
    std::optional<ResultStore> reader;
    std::optional<Error> read_error;
    bool is_absent = false;
    StoreMembership membership;
    /// A range also covers the batches that the store has committed and lost.
    std::map<BatchKey, SequenceRange> starts;
    bool lacks_last_keys = false;  ///< See ResultStore::record_last_keys().
    /// The copies of the run `listed_run_id_`, in the order of their keys.
    std::vector<BatchReference> references;
    std::optional<ResultStore> writer;
    std::optional<Error> write_error;
    /// Includes the keys of batches that have left `queued_batches`.
    std::set<BatchKey> queued_keys;
    std::vector<Batch> queued_batches;
    std::size_t queued_bytes = 0;
    std::int64_t copied_count = 0;

    [[nodiscard]] bool is_empty() const { return is_absent || (reader && reader->is_empty()); }
    [[nodiscard]] std::string get_store_id() const {
      return writer ? writer->get_store_id() : reader ? reader->get_store_id() : "";
    }
  };

  StoreSet(const StoreLocations& locations, const Options& options);

  static StoreSet read_members(const StoreLocations& locations, const Options& options);
  void open_members(const Options& options);
  static Result<> list_starts(Member& member, const std::vector<std::string>& run_ids);
  void list_references(const std::string& run_id);
  bool has_equal_copies(const BatchKey& header_key) const;
  StoreLocations list_stores_with_key(const BatchKey& key) const;
  void record_last_keys();
  void repair_run(const std::string& run_id);
  Result<> check_aliases() const;
  Result<> check_members(const StoreLocations& replacements) const;
  std::vector<MemberRecords> list_records() const;
  StoreMembership join_records() const;
  void record_new_generation();
  void record_possible_loss();
  void clear_possible_loss();
  void record_membership(bool has_compared_all_runs);
  void commit_membership(Member& member, const StoreMembership& added);
  /// Returns whether `write` has succeeded. After a failure, the store gets no further write.
  bool write_to_member(Member& member, const std::function<Result<>(ResultStore&)>& write);
  static std::optional<Batch> read_intact_copy(Member& member, const BatchKey& key);
  static bool is_repairable(const Member& member);
  void commit_queued_batches(Member& member);
  RunStores get_largest_store_set() const;
  Error join_read_errors() const;

  RunStores run_stores_;
  std::stop_token stop_token_;
  bool has_all_runs_;
  Duration stall_timeout_;
  std::vector<Member> members_;
  bool may_lack_batches_ = false;  ///< As of the opening; see StoreMembership.
  std::set<BatchKey> header_keys_;
  std::optional<std::string> listed_run_id_;
  /// The headers of shards with different contents under one key, which needs an empty start id.
  std::set<BatchKey> conflicting_headers_;
};

/// Returns an error for each start whose sequence numbers in `keys`, which are sorted, have a gap.
[[nodiscard]] std::vector<Error> find_sequence_gaps(std::span<const BatchKey> keys);

}  // namespace curlew
