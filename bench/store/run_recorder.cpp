#include "bench/store/run_recorder.h"

#include <fmt/chrono.h>
#include <unistd.h>

#include <algorithm>
#include <cctype>
#include <deque>
#include <random>

#include "bench/console/progress_display.h"
#include "bench/store/background_repair.h"
#include "bench/store/batch_sender.h"
#include "bench/store/run_reader.h"
#include "bench/store/store_set.h"
#include "common/number_text.h"
#include "common/system_clock.h"

namespace curlew {
namespace {

using SteadyClock = std::chrono::steady_clock;

constexpr std::size_t kMaxRunIdLength = 100;

/// An fsync can take seconds on a loaded disk.
constexpr Duration kLocalCommitTimeout = std::chrono::seconds{30};

/// How long an interrupted bench waits for the stores before it leaves the rest in the outbox.
constexpr Duration kInterruptionTimeout = std::chrono::seconds{2};

constexpr Duration kReadRetryInterval = std::chrono::milliseconds{250};

Result<> check_run_id(const std::string& run_id) {
  const auto is_allowed = [](unsigned char character) {
    return std::isalnum(character) != 0 || character == '.' || character == '_' || character == '-';
  };
  if (run_id.size() > kMaxRunIdLength || !std::ranges::all_of(run_id, is_allowed)) {
    return make_input_error("a run id has up to {} of the characters A-Z a-z 0-9 . _ -, got \"{}\"",
                            kMaxRunIdLength, run_id);
  }
  return {};
}

std::filesystem::path select_outbox_directory(const RecorderOptions& options,
                                              const StoreLocations& locations) {
  if (options.retained_outbox_directory) {
    return *options.retained_outbox_directory;
  }
  const auto file = std::ranges::find(locations, false, &StoreLocation::is_remote);
  if (file == locations.end() || access(options.outbox_directory.c_str(), W_OK) == 0) {
    return options.outbox_directory;
  }
  return std::filesystem::path(file->get_name()).parent_path();
}

/// The outbox is a SQLite store of its own. It receives each batch at once, so no way of ending the
/// process has to write it.
class ShardRecorder final : public RunRecorder {
 public:
  ShardRecorder(const StoreLocations& locations, BatchKey first_key, std::size_t shard_count,
                std::filesystem::path outbox_path, bool is_outbox_retained)
      : locations_(locations),
        next_key_(std::move(first_key)),
        shard_count_(shard_count),
        outbox_path_(std::move(outbox_path)),
        is_outbox_retained_(is_outbox_retained),
        repair_(locations),
        store_sender_(locations, {.on_acknowledgement = log_acknowledgement,
                                  .on_connection = [this] { repair_.request_repair(); },
                                  .new_header_key = next_key_}),
        outbox_sender_(std::in_place, StoreLocations{StoreLocation(outbox_path_)},
                       BatchSender::Options{.on_acknowledgement = std::bind_front(
                                                &ShardRecorder::forward_batch, this),
                                            .new_header_key = next_key_}) {}

  ~ShardRecorder() override {
    if (is_recording_) {
      close_outbox(stop_recording(kInterruptionTimeout) > 0);
    }
  }

  Result<> start_recording(const RunDescription& run, Duration timeout) {
    const auto deadline = SteadyClock::now() + timeout;
    enqueue_payload(encode_shard_header({read_system_clock(), run}), false);
    // This fails if an earlier run left an outbox under the same name, which is then kept.
    CURLEW_RETURN_IF_ERROR(outbox_sender_->start_sending(timeout));
    Duration remaining_time = deadline - SteadyClock::now();
    if (std::ranges::any_of(locations_, &StoreLocation::is_remote)) {
      remaining_time = std::min(remaining_time, kShortOpenTimeout);
    }
    if (Result<> outcome = store_sender_.start_sending(remaining_time); !outcome) {
      remove_outbox();
      return outcome;
    }
    is_recording_ = true;
    return {};
  }

  const std::string& get_run_id() const override { return next_key_.run_id; }

  void submit_batch(const Tally& tally) override { enqueue_payload(encode_tally(tally), false); }

  Result<Score> finish_run(Duration timeout) override {
    const auto finish_time = SteadyClock::now();
    enqueue_payload(encode_wall_time(finish_time - start_time_), true);
    const std::uint32_t unacknowledged_count = stop_recording(timeout);
    rescue_withheld_batches(std::min(timeout, kLocalCommitTimeout));
    // Without this shard's own last batch, there is no complete run to wait for.
    const auto deadline = unacknowledged_count == 0 ? finish_time + timeout : finish_time;
    while (shard_count_ > 1 && !are_all_shards_finished() && wait_before_retry(deadline)) {
    }

    const ShardDelivery delivery{.shard_index = next_key_.shard_index,
                                 .start_id = next_key_.start_id,
                                 .acknowledged_count = next_key_.sequence - unacknowledged_count,
                                 .unacknowledged_count = unacknowledged_count};
    Result<StoredRuns> stored;
    do {
      stored = read_runs(locations_, {.run_ids = {get_run_id()}}, delivery);
    } while (!(stored && stored->completeness) && wait_before_retry(deadline));
    close_outbox(!stored || !stored->completeness || !stored->is_delivery_replicated ||
                 unacknowledged_count > 0 || !stored->runs[0].score.storage.lost_batches.empty());
    if (!stored) {
      return make_failure("run {} cannot be scored: {}", get_run_id(), stored.error().message);
    }
    return std::move(stored->runs[0].score);
  }

 private:
  static bool wait_before_retry(SteadyClock::time_point deadline) {
    if (SteadyClock::now() >= deadline) {
      return false;
    }
    std::this_thread::sleep_for(kReadRetryInterval);
    return true;
  }

  void enqueue_payload(Bytes payload, bool is_last) {
    const std::scoped_lock lock(mutex_);
    Batch batch{.key = next_key_, .is_last = is_last, .payload = std::move(payload)};
    batch.checksum = compute_checksum(batch);
    ++next_key_.sequence;
    if (is_outbox_retained_) {
      withheld_batches_.push_back(batch);
    } else {
      store_sender_.enqueue_batch(batch);
    }
    outbox_sender_->enqueue_batch(std::move(batch));
  }

  /// Runs once the outbox has `batch`.
  void forward_batch(const Batch& batch) {
    if (is_outbox_retained_) {
      const std::scoped_lock lock(mutex_);
      withheld_batches_.pop_front();
      store_sender_.enqueue_batch(batch);
    }
  }

  /// Commits what a failed outbox has kept from the stores. With one copy too few, those batches
  /// stay unacknowledged, but they do not end with the process.
  void rescue_withheld_batches(Duration timeout) {
    std::unique_lock lock(mutex_);
    const std::deque<Batch> batches = withheld_batches_;
    lock.unlock();
    if (batches.empty()) {
      return;
    }
    BatchSender sender(locations_, {});
    for (const Batch& batch : batches) {
      sender.enqueue_batch(batch);
    }
    if (sender.start_sending(timeout) && sender.wait_until_acknowledged(timeout)) {
      print_log_line(fmt::format("committed {} that the outbox lacks; back the store up",
                                 format_count(std::ssize(batches), "batch", "es")));
    }
  }

  /// Returns the number of batches that the stores have not acknowledged after `timeout`.
  std::uint32_t stop_recording(Duration timeout) {
    is_recording_ = false;
    const auto deadline = SteadyClock::now() + timeout;
    const Result<> outbox_outcome =
        is_outbox_retained_ ? outbox_sender_->wait_until_acknowledged(timeout) : Result<>{};
    const Result<> store_outcome =
        store_sender_.wait_until_acknowledged(deadline - SteadyClock::now());
    store_sender_.stop_sending();
    repair_.stop_repairs();
    const std::uint32_t count = next_key_.sequence - store_sender_.get_acknowledged_count();
    if (count > 0) {
      print_log_line(fmt::format("{} not acknowledged: {}", format_count(count, "batch", "es"),
                                 (store_outcome ? outbox_outcome : store_outcome).error().message));
    }
    return count;
  }

  void close_outbox(bool is_delivery_needed) {
    if (is_delivery_needed) {
      keep_outbox();
    } else if (!is_outbox_retained_) {
      remove_outbox();
    }
    outbox_sender_.reset();
  }

  /// Waits until the outbox is durable, and logs how to deliver it.
  void keep_outbox() {
    const Result<> outcome = outbox_sender_->wait_until_acknowledged(kLocalCommitTimeout);
    if (!outcome) {
      print_log_line("the outbox is incomplete: " + outcome.error().message);
    }
    print_log_line(fmt::format("kept the outbox {}; send it with `curlew-bench results deliver`",
                               outbox_path_.string()));
  }

  void remove_outbox() {
    outbox_sender_->stop_sending();
    // A file that has not accepted the header may be another run's.
    if (outbox_sender_->get_acknowledged_count() > 0) {
      const auto remove_file = [path = outbox_path_]() -> Result<> {
        std::error_code ignored_error;
        std::filesystem::remove(path, ignored_error);
        return {};
      };
      if (const Result<> outcome =
              DiskCallThread(outbox_path_, {}).run_call(remove_file, {kOptionalStoreTimeout});
          !outcome) {
        print_log_line(fmt::format("cannot delete the outbox {}: {}", outbox_path_.string(),
                                   outcome.error().message));
      }
    }
  }

  bool are_all_shards_finished() const {
    auto stores = StoreSet::open_stores(
        locations_, {.run_ids = {get_run_id()}, .waits_for_every_store = false});
    return stores && stores->count_finished_shards(get_run_id()) >= shard_count_;
  }

  StoreLocations locations_;
  BatchKey next_key_;
  std::size_t shard_count_;
  std::filesystem::path outbox_path_;
  bool is_outbox_retained_;
  SteadyClock::time_point start_time_ = SteadyClock::now();
  std::mutex mutex_;
  /// These wait for a retained outbox.
  std::deque<Batch> withheld_batches_;
  BackgroundRepair repair_;
  BatchSender store_sender_;
  std::optional<BatchSender> outbox_sender_;
  bool is_recording_ = false;
};

}  // namespace

Result<std::unique_ptr<RunRecorder>> open_run_recorder(const RecorderOptions& options,
                                                       const RunDescription& run) {
  CURLEW_ASSIGN_OR_RETURN(const StoreLocations locations,
                          parse_locations(options.results_locations));
  const std::string run_id = options.run_id.empty() ? generate_run_id() : options.run_id;
  CURLEW_RETURN_IF_ERROR(check_run_id(run_id));
  const std::size_t shard_count = list_shards(run).size();
  if (options.shard_index >= shard_count) {
    return make_input_error("the shard index must be less than {}, got {}", shard_count,
                            options.shard_index);
  }
  CURLEW_RETURN_IF_ERROR(StoreSet::prepare_writing(locations));
  const BatchKey header_key{
      .run_id = run_id, .shard_index = options.shard_index, .start_id = generate_random_id()};
  auto recorder = std::make_unique<ShardRecorder>(
      locations, header_key, shard_count,
      select_outbox_directory(options, locations) /
          fmt::format("curlew-outbox-{}-{}.db", run_id, options.shard_index),
      options.retained_outbox_directory.has_value());
  CURLEW_RETURN_IF_ERROR(recorder->start_recording(run, options.open_timeout));
  return recorder;
}

std::string generate_run_id() {
  return fmt::format("{:%Y%m%d-%H%M%S}-{:06x}", fmt::gmtime(std::time(nullptr)),
                     std::random_device{}() & 0xffffff);
}

}  // namespace curlew
