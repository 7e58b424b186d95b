#include "bench/store/run_recorder.h"

#include <fmt/chrono.h>
#include <unistd.h>

#include <algorithm>
#include <cctype>
#include <random>

#include "bench/console/progress_display.h"
#include "bench/store/batch_sender.h"
#include "bench/store/run_reader.h"
#include "common/number_text.h"
#include "common/system_clock.h"

namespace curlew {
namespace {

using SteadyClock = std::chrono::steady_clock;

constexpr std::size_t kMaxRunIdLength = 100;

/// An fsync can take seconds on a loaded disk.
constexpr Duration kLocalCommitTimeout = std::chrono::seconds{30};

/// How long an interrupted bench waits for the store before it leaves the rest in the outbox.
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

bool is_input_error(const Result<>& outcome) {
  return !outcome && outcome.error().kind == ErrorKind::kBadInput;
}

std::filesystem::path select_outbox_directory(const RecorderOptions& options,
                                              const StoreLocation& location) {
  if (options.retained_outbox_directory) {
    return *options.retained_outbox_directory;
  }
  if (location.is_remote() || access(options.outbox_directory.c_str(), W_OK) == 0) {
    return options.outbox_directory;
  }
  return std::filesystem::path(location.get_name()).parent_path();
}

/// The outbox is a SQLite store of its own. It receives each batch at once, so no way of ending the
/// process has to write it.
class ShardRecorder final : public RunRecorder {
 public:
  ShardRecorder(const StoreLocation& location, BatchKey first_key, std::size_t shard_count,
                std::filesystem::path outbox_path, bool is_outbox_retained)
      : location_(location),
        next_key_(std::move(first_key)),
        shard_count_(shard_count),
        outbox_path_(std::move(outbox_path)),
        is_outbox_retained_(is_outbox_retained),
        store_sender_(location, log_acknowledgement),
        outbox_sender_(std::in_place, StoreLocation(outbox_path_), [this](const Batch& batch) {
          if (is_outbox_retained_) {
            store_sender_.enqueue_batch(batch);
          }
        }) {}

  ~ShardRecorder() override {
    if (is_recording_) {
      close_outbox(stop_recording(kInterruptionTimeout) > 0);
    }
  }

  Result<> start_recording(const RunDescription& run, Duration timeout) {
    const auto deadline = SteadyClock::now() + timeout;
    const Batch header = make_next_batch(encode_shard_header({read_system_clock(), run}));
    outbox_sender_->enqueue_batch(header);
    // This fails if an earlier run left an outbox under the same name, which is then kept.
    if (Result<> outcome = outbox_sender_->wait_for_attempt(timeout); is_input_error(outcome)) {
      return outcome;
    }
    if (!is_outbox_retained_) {
      store_sender_.enqueue_batch(header);
    }
    const Duration remaining_time = deadline - SteadyClock::now();
    Result<> outcome = store_sender_.wait_for_attempt(
        location_.is_remote() ? std::min(remaining_time, kShortOpenTimeout) : remaining_time);
    if (is_input_error(outcome)) {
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
    // Without this shard's own last batch, there is no complete run to wait for.
    const auto deadline = unacknowledged_count == 0 ? finish_time + timeout : finish_time;
    while (shard_count_ > 1 && !are_all_shards_finished() && wait_before_retry(deadline)) {
    }

    const ShardDelivery delivery{.shard_index = next_key_.shard_index,
                                 .acknowledged_count = next_key_.sequence - unacknowledged_count,
                                 .unacknowledged_count = unacknowledged_count};
    Result<ScoredRun> run = read_back_run(delivery);
    while (!run && wait_before_retry(deadline)) {
      run = read_back_run(delivery);
    }
    close_outbox(!run || unacknowledged_count > 0 || !run->score.storage.lost_batches.empty());
    if (!run) {
      return make_failure("run {} cannot be scored: {}", get_run_id(), run.error().message);
    }
    return std::move(run->score);
  }

 private:
  static bool wait_before_retry(SteadyClock::time_point deadline) {
    if (SteadyClock::now() >= deadline) {
      return false;
    }
    std::this_thread::sleep_for(kReadRetryInterval);
    return true;
  }

  Batch make_next_batch(Bytes payload, bool is_last = false) {
    Batch batch{.key = next_key_, .is_last = is_last, .payload = std::move(payload)};
    batch.checksum = compute_checksum(batch);
    ++next_key_.sequence;
    return batch;
  }

  void enqueue_payload(Bytes payload, bool is_last) {
    const std::scoped_lock lock(mutex_);
    Batch batch = make_next_batch(std::move(payload), is_last);
    if (!is_outbox_retained_) {
      store_sender_.enqueue_batch(batch);
    }
    outbox_sender_->enqueue_batch(std::move(batch));
  }

  /// Returns the number of batches that the store has not acknowledged after `timeout`.
  std::uint32_t stop_recording(Duration timeout) {
    is_recording_ = false;
    const auto deadline = SteadyClock::now() + timeout;
    const Result<> outbox_outcome =
        is_outbox_retained_ ? outbox_sender_->wait_until_acknowledged(timeout) : Result<>{};
    const Result<> store_outcome =
        store_sender_.wait_until_acknowledged(deadline - SteadyClock::now());
    store_sender_.stop_sending();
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
      std::error_code ignored_error;
      std::filesystem::remove(outbox_path_, ignored_error);
    }
  }

  bool are_all_shards_finished() const {
    Result<ResultStore> store = ResultStore::open_store(location_, StoreAccess::kRead);
    return store && store->count_finished_shards(get_run_id()).value_or(0) >= shard_count_;
  }

  Result<ScoredRun> read_back_run(const ShardDelivery& delivery) const {
    CURLEW_ASSIGN_OR_RETURN(ResultStore store,
                            ResultStore::open_store(location_, StoreAccess::kRead));
    Result<ScoredRun> run = read_run(store, get_run_id(), delivery);
    if (!run || !has_every_batch(*run)) {
      CURLEW_RETURN_IF_ERROR(store.confirm_reads());
    }
    return run;
  }

  StoreLocation location_;
  BatchKey next_key_;
  std::size_t shard_count_;
  std::filesystem::path outbox_path_;
  bool is_outbox_retained_;
  SteadyClock::time_point start_time_ = SteadyClock::now();
  std::mutex mutex_;
  BatchSender store_sender_;
  std::optional<BatchSender> outbox_sender_;
  bool is_recording_ = false;
};

}  // namespace

Result<std::unique_ptr<RunRecorder>> open_run_recorder(const RecorderOptions& options,
                                                       const RunDescription& run) {
  CURLEW_ASSIGN_OR_RETURN(const StoreLocation location,
                          StoreLocation::parse_location(options.results_location));
  const std::string run_id = options.run_id.empty() ? generate_run_id() : options.run_id;
  CURLEW_RETURN_IF_ERROR(check_run_id(run_id));
  const std::size_t shard_count = list_shards(run).size();
  if (options.shard_index >= shard_count) {
    return make_input_error("the shard index must be less than {}, got {}", shard_count,
                            options.shard_index);
  }
  // The recorder waits for a store that is only locked or unavailable.
  if (const Result<> integrity = check_delivery_target(location); is_input_error(integrity)) {
    return tl::unexpected(integrity.error());
  }
  auto recorder = std::make_unique<ShardRecorder>(
      location, BatchKey{.run_id = run_id, .shard_index = options.shard_index}, shard_count,
      select_outbox_directory(options, location) /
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
