#include "bench/store/run_reader.h"

#include <algorithm>
#include <map>
#include <span>

#include "bench/console/progress_display.h"
#include "bench/score/tally_data.h"
#include "bench/store/store_set.h"
#include "common/duration_text.h"

namespace curlew {
namespace {

/// Returns the first intact header among the run's shards.
std::optional<ShardHeader> read_header(StoreSet& stores, std::span<const BatchKey> keys) {
  for (const BatchKey& key : keys) {
    const std::optional<Batch> batch = key.sequence == 0 ? stores.read_batch(key) : std::nullopt;
    if (auto header = batch ? decode_shard_header(batch->payload) : std::nullopt) {
      return header;
    }
  }
  return std::nullopt;
}

tl::unexpected<Error> make_header_failure(const StoreSet& stores, const std::string& run_id) {
  return make_failure("{}: run {} is incomplete: batch 0 of every shard is absent or damaged",
                      stores.get_name(), run_id);
}

/// The keys of the one start of a shard that is scored, in order.
struct ShardStart {
  std::vector<BatchKey> keys;
  std::size_t other_start_count = 0;
};

/// Selects the start `preferred_id` if there is one, and otherwise that with the most batches.
ShardStart select_start(StoreSet& stores, std::map<std::string, std::vector<BatchKey>> starts,
                        const std::string& preferred_id) {
  if (starts.size() > 1) {
    // A damaged identifier does not make a start.
    std::erase_if(starts, [&](const auto& start) {
      return std::ranges::none_of(start.second,
                                  [&](auto& key) { return stores.read_batch(key).has_value(); });
    });
  }
  if (starts.empty()) {
    return {};
  }
  const auto start = std::ranges::max_element(starts, {}, [&](const auto& candidate) {
    return std::pair{!preferred_id.empty() && candidate.first == preferred_id,
                     candidate.second.size()};
  });
  return {std::move(start->second), starts.size() - 1};
}

/// Merges one shard's batches, given in sequence order, into the run's tally.
class ShardReader {
 public:
  ShardReader(const RunDescription& run, std::uint32_t shard_index, Tally& tally,
              StorageSummary& storage)
      : run_(run), tally_(tally), storage_(storage) {
    const std::uint32_t host_count = list_shards(run)[shard_index].host_count;
    name_ = fmt::format("shard {}", shard_index);
    if (host_count > 0) {
      name_ += fmt::format(" ({} of {} hosts)", host_count, count_hosts(run));
    }
  }

  /// `batch` is empty if no copy is intact.
  void add_batch(const BatchKey& key, const std::optional<Batch>& batch) {
    // Only a damaged key can follow the last batch.
    if (is_foreign_ || is_finished_) {
      return;
    }
    report_absent_batches(key.sequence);
    next_sequence_ = key.sequence + 1;
    if (batch && merge_payload(*batch)) {
      ++storage_.batch_count;
    } else {
      storage_.lost_batches.push_back(fmt::format("{}: batch {} is damaged", name_, key.sequence));
    }
  }

  void finish_shard(const ShardStart& start, const ShardDelivery& delivery) {
    tally_.merge_from(shard_tally_);
    if (start.other_start_count > 0) {
      storage_.missing.push_back(fmt::format("{} has {} starts, and only \"{}\" is scored", name_,
                                             start.other_start_count + 1,
                                             start.keys.front().start_id));
    }
    report_absent_batches(delivery.acknowledged_count);
    if (is_foreign_) {
      storage_.missing.push_back(name_ + " ran a different scenario, seed or set of shards");
    } else if (next_sequence_ == 0) {
      storage_.missing.push_back(name_ + " recorded nothing");
    } else if (!is_finished_) {
      storage_.missing.push_back(
          fmt::format("{} did not finish: no batch after {}, and no probe after {}", name_,
                      next_sequence_ - 1, format_duration(run_.warmup + get_probed_duration())));
    } else if (delivery.unacknowledged_count > 0) {
      storage_.missing.push_back(name_ + " has no acknowledgement of its last batch");
    }
  }

 private:
  void report_absent_batches(std::uint32_t end_sequence) {
    if (end_sequence == next_sequence_ + 1) {
      storage_.lost_batches.push_back(fmt::format("{}: batch {} is absent", name_, next_sequence_));
    } else if (end_sequence > next_sequence_) {
      storage_.lost_batches.push_back(
          fmt::format("{}: batches {}-{} are absent", name_, next_sequence_, end_sequence - 1));
    }
  }

  bool merge_payload(const Batch& batch) {
    if (batch.key.sequence == 0) {
      const std::optional<ShardHeader> header = decode_shard_header(batch.payload);
      is_foreign_ = header && header->run != run_;
      return header.has_value();
    }
    if (batch.is_last) {
      const std::optional<Duration> wall_time = decode_wall_time(batch.payload);
      storage_.wall_time = std::max(storage_.wall_time, wall_time.value_or(Duration{}));
      is_finished_ = wall_time.has_value();
      return is_finished_;
    }
    return merge_encoded_tally(batch.payload, validation_tally_) &&
           merge_encoded_tally(batch.payload, shard_tally_);
  }

  [[nodiscard]] Duration get_probed_duration() const {
    const auto& seconds = shard_tally_.get_data().seconds;
    return std::chrono::seconds(seconds.get_first_index() + seconds.get_stored_cells().size());
  }

  const RunDescription& run_;
  Tally& tally_;
  StorageSummary& storage_;
  std::string name_;
  std::uint32_t next_sequence_ = 0;
  Tally shard_tally_{run_};
  /// Takes each payload first, so that no part of a malformed one is scored.
  Tally validation_tally_{run_};
  bool is_foreign_ = false;
  bool is_finished_ = false;
};

/// A batch that an unread store may have is not known to be lost.
void mark_unconfirmed(StorageSummary& storage, const Error& error) {
  storage.missing.insert(storage.missing.end(), storage.lost_batches.begin(),
                         storage.lost_batches.end());
  storage.lost_batches.clear();
  storage.missing.push_back(error.message);
}

Result<ScoredRun> read_run(StoreSet& stores, const std::string& run_id,
                           const ShardDelivery& delivery) {
  const std::vector<BatchKey> keys = stores.list_batch_keys(run_id);
  if (keys.empty() && delivery.acknowledged_count == 0) {
    return make_input_error("{}: no run has the id \"{}\"", stores.get_name(), run_id);
  }
  std::map<std::uint32_t, std::map<std::string, std::vector<BatchKey>>> shard_keys;
  for (const BatchKey& key : keys) {
    shard_keys[key.shard_index][key.start_id].push_back(key);
  }
  std::map<std::uint32_t, ShardStart> starts;
  std::optional<ShardHeader> header;
  for (auto& [shard_index, start_keys] : shard_keys) {
    starts[shard_index] = select_start(stores, std::move(start_keys), delivery.start_id);
    header = header ? header : read_header(stores, starts[shard_index].keys);
  }
  if (!header) {
    return make_header_failure(stores, run_id);
  }

  const RunDescription& run = header->run;
  Tally tally(run);
  StorageSummary storage{.run_id = run_id, .start_time = header->start_time};
  const std::size_t shard_count = list_shards(run).size();
  for (std::uint32_t shard_index = 0; shard_index < shard_count; ++shard_index) {
    ShardReader shard(run, shard_index, tally, storage);
    const ShardStart& start = starts[shard_index];
    // The shards of a run all read it at its end. Together they verify each copy once.
    const bool is_other_shard = !delivery.start_id.empty() && shard_index != delivery.shard_index;
    for (const BatchKey& key : start.keys) {
      shard.add_batch(key, is_other_shard ? stores.read_any_copy(key, delivery.shard_index)
                                          : stores.read_batch(key));
    }
    shard.finish_shard(start, shard_index == delivery.shard_index ? delivery : ShardDelivery{});
  }
  if (const Result<> completeness = stores.check_completeness();
      !completeness && !is_complete(storage)) {
    mark_unconfirmed(storage, completeness.error());
  }
  Score score = compute_score(run, tally, storage);
  return ScoredRun{.score = std::move(score), .tally = std::move(tally)};
}

/// Returns the ids of the `run_count` runs that started last, oldest first. A run with no intact
/// header is logged and omitted. It may be one of them, so it sets `completeness`.
std::vector<std::string> find_latest_runs(StoreSet& stores, std::size_t run_count,
                                          Result<>& completeness) {
  std::vector<std::pair<UnixTime, std::string>> starts;
  for (const std::string& run_id : stores.list_run_ids()) {
    if (const auto header = read_header(stores, stores.list_batch_keys(run_id))) {
      starts.emplace_back(header->start_time, run_id);
    } else {
      print_log_line(make_header_failure(stores, run_id).value().message);
      completeness =
          make_failure("the read may lack batches, because run {} has no header", run_id);
    }
  }
  std::ranges::sort(starts);
  std::vector<std::string> latest_ids;
  for (auto& [start_time, run_id] : std::span(starts).last(std::min(run_count, starts.size()))) {
    latest_ids.push_back(std::move(run_id));
  }
  return latest_ids;
}

Result<std::vector<ScoredRun>> score_runs(StoreSet& stores, const RunSelection& selection,
                                          const ShardDelivery& delivery, Result<>& completeness) {
  std::vector<ScoredRun> runs;
  for (const std::string& run_id :
       selection.run_ids.empty() ? find_latest_runs(stores, selection.latest_count, completeness)
                                 : selection.run_ids) {
    CURLEW_ASSIGN_OR_RETURN(ScoredRun run, read_run(stores, run_id, delivery));
    runs.push_back(std::move(run));
  }
  if (runs.empty()) {
    return make_input_error("{}: no run is recorded", stores.get_name());
  }
  return runs;
}

Result<StoredRuns> attempt_read(const StoreLocations& locations, const RunSelection& selection,
                                const ShardDelivery& delivery, bool waits_for_every_store) {
  // A repair covers all runs.
  CURLEW_ASSIGN_OR_RETURN(
      StoreSet stores,
      StoreSet::open_stores(
          locations,
          {.run_ids = locations.size() == 1 ? selection.run_ids : std::vector<std::string>{},
           .waits_for_every_store = waits_for_every_store}));
  stores.protect_unrelated_stores();
  stores.repair_stores();
  Result<> header_check;
  Result<std::vector<ScoredRun>> runs = score_runs(stores, selection, delivery, header_check);
  stores.flush_repairs();
  const Result<> completeness = stores.check_completeness().and_then([&] { return header_check; });
  if (!runs) {
    return completeness
               ? tl::unexpected(runs.error())
               : make_failure("{}; {}", runs.error().message, completeness.error().message);
  }
  const bool is_self_evident =
      !selection.run_ids.empty() &&
      std::ranges::all_of(*runs, [](auto& run) { return is_complete(run.score.storage); });
  const bool is_replicated =
      !delivery.start_id.empty() &&
      stores.has_majority({selection.run_ids.front(), delivery.shard_index, delivery.start_id},
                          delivery.acknowledged_count);
  return StoredRuns{std::move(*runs), is_self_evident ? Result<>{} : completeness, is_replicated};
}

}  // namespace

Result<StoredRuns> read_runs(const StoreLocations& locations, const RunSelection& selection,
                             const ShardDelivery& delivery) {
  if (locations.size() > 1 && !selection.run_ids.empty()) {
    if (auto runs = attempt_read(locations, selection, delivery, false);
        runs && runs->completeness) {
      return runs;
    }
  }
  return attempt_read(locations, selection, delivery, true);
}

}  // namespace curlew
