#include "bench/store/run_reader.h"

#include <algorithm>
#include <span>

#include "bench/console/progress_display.h"
#include "bench/score/tally_data.h"
#include "common/duration_text.h"

namespace curlew {
namespace {

/// Returns the first intact header among the run's shards.
Result<std::optional<ShardHeader>> read_header(ResultStore& store, std::span<const BatchKey> keys) {
  for (const BatchKey& key : keys) {
    if (key.sequence != 0) {
      continue;
    }
    CURLEW_ASSIGN_OR_RETURN(const Batch batch, store.read_batch(key));
    if (auto header = decode_shard_header(batch.payload);
        header && batch.checksum == compute_checksum(batch)) {
      return header;
    }
  }
  return std::nullopt;
}

tl::unexpected<Error> make_header_failure(const ResultStore& store, const std::string& run_id) {
  return make_failure("{}: run {} is incomplete: batch 0 of every shard is absent or damaged",
                      store.get_name(), run_id);
}

/// Merges one shard's batches, given in sequence order, into the run's tally.
class ShardReader {
 public:
  ShardReader(const RunDescription& run, std::uint32_t shard_index, Tally& tally,
              StorageSummary& storage)
      : run_(run), tally_(tally), storage_(storage) {
    const ShardDescription shard = list_shards(run)[shard_index];
    name_ = shard.host_count == 0
                ? fmt::format("shard {}", shard_index)
                : fmt::format("shard {} (hosts {}-{})", shard_index, shard.first_host_index,
                              shard.first_host_index + shard.host_count - 1);
  }

  void add_batch(const Batch& batch) {
    if (is_foreign_) {
      return;
    }
    report_absent_batches(batch.key.sequence);
    next_sequence_ = batch.key.sequence + 1;
    if (batch.checksum == compute_checksum(batch) && merge_payload(batch)) {
      ++storage_.batch_count;
    } else {
      storage_.lost_batches.push_back(
          fmt::format("{}: batch {} is damaged", name_, batch.key.sequence));
    }
  }

  void finish_shard(const ShardDelivery& delivery) {
    report_absent_batches(delivery.acknowledged_count);
    if (is_foreign_) {
      storage_.missing.push_back(name_ + " ran a different scenario, seed or set of shards");
    } else if (next_sequence_ == 0) {
      storage_.missing.push_back(name_ + " recorded nothing");
    } else if (!is_finished_) {
      storage_.missing.push_back(
          fmt::format("{} did not finish: no batch after {}, and no probe after {}", name_,
                      next_sequence_ - 1, format_duration(run_.warmup + probed_duration_)));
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
    const std::optional<Tally> tally = decode_tally(batch.payload, run_);
    if (tally) {
      tally_.merge_from(*tally);
      const auto& seconds = tally->get_data().seconds;
      probed_duration_ = std::max<Duration>(
          probed_duration_,
          std::chrono::seconds(seconds.get_first_index() + seconds.get_stored_cells().size()));
    }
    return tally.has_value();
  }

  const RunDescription& run_;
  Tally& tally_;
  StorageSummary& storage_;
  std::string name_;
  std::uint32_t next_sequence_ = 0;
  Duration probed_duration_{};
  bool is_foreign_ = false;
  bool is_finished_ = false;
};

}  // namespace

Result<ScoredRun> read_run(ResultStore& store, const std::string& run_id,
                           const ShardDelivery& delivery) {
  CURLEW_ASSIGN_OR_RETURN(const std::vector<BatchKey> keys, store.list_batch_keys(run_id));
  if (keys.empty() && delivery.acknowledged_count == 0) {
    return make_input_error("{}: no run has the id \"{}\"", store.get_name(), run_id);
  }
  CURLEW_ASSIGN_OR_RETURN(const std::optional<ShardHeader> header, read_header(store, keys));
  if (!header) {
    return make_header_failure(store, run_id);
  }

  const RunDescription& run = header->run;
  Tally tally(run);
  StorageSummary storage{.run_id = run_id, .start_time = header->start_time};
  const std::size_t shard_count = list_shards(run).size();
  for (std::uint32_t shard_index = 0; shard_index < shard_count; ++shard_index) {
    ShardReader shard(run, shard_index, tally, storage);
    for (const BatchKey& key : keys) {
      if (key.shard_index == shard_index) {
        CURLEW_ASSIGN_OR_RETURN(const Batch batch, store.read_batch(key));
        shard.add_batch(batch);
      }
    }
    shard.finish_shard(shard_index == delivery.shard_index ? delivery : ShardDelivery{});
  }
  Score score = compute_score(run, tally, storage);
  return ScoredRun{.score = std::move(score), .tally = std::move(tally)};
}

bool has_every_batch(const ScoredRun& run) {
  return run.score.storage.lost_batches.empty() && run.score.storage.missing.empty();
}

Result<std::vector<std::string>> find_latest_runs(ResultStore& store, std::size_t run_count) {
  CURLEW_ASSIGN_OR_RETURN(const std::vector<std::string> run_ids, store.list_run_ids());
  std::vector<std::pair<UnixTime, std::string>> starts;
  for (const std::string& run_id : run_ids) {
    CURLEW_ASSIGN_OR_RETURN(const std::vector<BatchKey> keys, store.list_batch_keys(run_id));
    CURLEW_ASSIGN_OR_RETURN(const std::optional<ShardHeader> header, read_header(store, keys));
    if (header) {
      starts.emplace_back(header->start_time, run_id);
    } else {
      print_log_line(make_header_failure(store, run_id).value().message);
    }
  }
  std::ranges::sort(starts);
  std::vector<std::string> latest_ids;
  for (auto& [start_time, run_id] : std::span(starts).last(std::min(run_count, starts.size()))) {
    latest_ids.push_back(std::move(run_id));
  }
  return latest_ids;
}

}  // namespace curlew
