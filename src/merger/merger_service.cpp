#include "merger/merger_service.h"

#include <thread>

#include "common/system_clock.h"
#include "merger/checkpoint_store.h"
#include "merger/job_runner.h"
#include "merger/peer_monitor.h"
#include "merger/stream_start.h"
#include "merger/surplus_remover.h"

// Builds the parts of a merger, and starts and stops their threads.

namespace curlew {
namespace {

using std::chrono::milliseconds;

/// Writers sync when their watermarks pass a multiple of this.
constexpr Duration kWatermarkStep = milliseconds{500};
/// A writer's default watermark delay, its sync, and the publisher's interval.
constexpr Duration kExpectedWatermarkLag = milliseconds{180};
/// New slices beyond one for each thread. They retrieve blocks, wait for a source or sync
/// meanwhile.
constexpr std::size_t kExtraJobCount = 3;
/// Copies wait for the network and the disk, and need little CPU time.
constexpr std::size_t kMaxCopyJobCount = 8;
constexpr std::size_t kMaxBackgroundJobCount = 4;
/// No slice waits for a poll. It may need a handshake, or queue behind the jobs' transfers.
constexpr std::chrono::seconds kMinPollTimeout{5};
constexpr milliseconds kTickInterval{10};
constexpr milliseconds kStatusInterval{20};
constexpr milliseconds kPeerPollInterval{100};
constexpr milliseconds kObservationInterval{500};
/// For each slice. A manifest of 4,000 sources takes under a tenth of that.
constexpr milliseconds kScrubInterval{20};
/// For each group of slices.
constexpr milliseconds kSurplusInterval{100};
constexpr std::chrono::seconds kRetentionInterval{2};
constexpr std::chrono::seconds kCheckpointInterval{5};

std::int64_t read_time_ns() { return read_system_clock().time_since_epoch().count(); }

class ThreadedMerger final : public MergerService {
 public:
  ThreadedMerger(MergerOptions options, SliceStore store)
      : state_(std::move(options)), store_(std::move(store)) {}

  ~ThreadedMerger() override {
    {
      const std::scoped_lock lock(state_.mutex);
      state_.is_stopping = true;
    }
    if (source_set_) {
      source_set_->cancel_calls();
    }
    if (peers_) {
      peers_->cancel_reads();
    }
    state_.job_condition.notify_all();
    timer_condition_.notify_all();
    threads_.clear();
  }

  Result<> start_threads() {
    CURLEW_RETURN_IF_ERROR(load_stream());
    create_context();
    peer_monitor_.emplace(state_, context_);
    CURLEW_RETURN_IF_ERROR(peer_monitor_->poll_peers());
    for (std::size_t index = 0; index < options_.merger_locations.size(); ++index) {
      peer_monitor_->fetch_observations(index);
    }
    CURLEW_RETURN_IF_ERROR(advance_time());
    // On a full disk, writes fail until the retention has run, which needs the watermarks.
    const bool has_started = start_heartbeats().has_value();
    // Concurrent jobs would each open their own connection to every source.
    CURLEW_RETURN_IF_ERROR(poll_idle_sources());
    CURLEW_RETURN_IF_ERROR(advance_time());
    CURLEW_RETURN_IF_ERROR(writer_.apply_retention());
    start_surplus_removal();
    if (!has_started) {
      CURLEW_RETURN_IF_ERROR(start_heartbeats());
    }
    start_timer(kRetentionInterval, [this] { return writer_.apply_retention(); });
    start_timer(kCheckpointInterval, [this] { return writer_.save_checkpoint(); });
    start_timer(kPeerPollInterval, [this] { return poll_idle_sources(); });
    start_scrub();
    threads_.emplace_back([this] { locate_stored_slices(); });
    for (std::size_t index = 0; index < new_job_count_ + kMaxCopyJobCount + kMaxBackgroundJobCount;
         ++index) {
      threads_.emplace_back([this] { run_jobs(state_, context_, writer_); });
    }
    return {};
  }

  Result<bool> check_finished() override {
    if (Result<bool> is_idle = check_idle(); is_idle != true) {
      return is_idle;
    }
    // The last listings can be seconds old, or precede a pause of this process.
    poll_sources(list_reachable_sources());
    if (Result<bool> is_idle = check_idle(); is_idle != true) {
      return is_idle;
    }
    CURLEW_RETURN_IF_ERROR(writer_.save_checkpoint());
    CURLEW_RETURN_IF_ERROR(writer_.publish_status());
    return true;
  }

  void add_metrics(MetricList& list) override {
    const std::scoped_lock lock(state_.mutex);
    add_merger_metrics(*state_.scheduler, state_.counters, options_.sources, read_time_ns(), list);
  }

 private:
  /// Stores no record, so a refused start changes no setting.
  Result<> load_stream() {
    CURLEW_ASSIGN_OR_RETURN(peers_, MergerSet::create(options_.merger_locations,
                                                      options_.credentials, options_.merger_index));
    const std::int64_t now_ns = read_time_ns();
    CURLEW_ASSIGN_OR_RETURN(FoundStream found, find_stream(options_, store_, *peers_, now_ns));
    grid_ = found.start.options.grid;
    CURLEW_RETURN_IF_ERROR(create_source_set());
    CURLEW_RETURN_IF_ERROR(load_observations());
    if (!found.has_first_slice) {
      found.start.options.first_slice =
          choose_first_slice(*source_set_, options_.sources.size(), grid_, now_ns);
    }
    CURLEW_ASSIGN_OR_RETURN(state_.tracker,
                            SettingsTracker::start_run(found.start, found.peer_settings));
    create_scheduler(found.start.stored.has_value());
    return {};
  }

  Result<> create_source_set() {
    SourceSetOptions set_options{
        .credentials = options_.credentials,
        .thread_count = options_.thread_count,
        .poll_interval_ns = std::max(grid_.length_ns, kWatermarkStep.count())};
    std::vector<std::string> locations;
    locations.reserve(options_.sources.size());
    for (const StreamSource& source : options_.sources) {
      locations.push_back(source.location);
      set_options.names.push_back(source.name);
    }
    const std::size_t connection_size = SourceSet::estimate_connection_memory(locations);
    if (connection_size > options_.max_memory_size / 2) {
      return make_input_error("--max-memory-mib must be at least {} for {} sources, got {}",
                              (2 * connection_size >> 20) + 1, locations.size(),
                              options_.max_memory_size >> 20);
    }
    buffer_memory_size_ = options_.max_memory_size - connection_size;
    set_options.max_cache_size = buffer_memory_size_ / 8;
    set_options.max_range_memory_size = buffer_memory_size_ / 8 * 5;
    merge_queue_.set_memory_size(buffer_memory_size_ / 4);
    CURLEW_ASSIGN_OR_RETURN(source_set_, SourceSet::create(locations, set_options));
    observations_.emplace(options_.sources, *source_set_, store_);
    return {};
  }

  /// Precedes the first listing.
  Result<> load_observations() {
    const auto stored =
        read_stream_record<StreamObservations>(store_.get_directory() / kObservationsFileName);
    if (stored) {
      observations_->add_observations(stored->value_or(StreamObservations{}));
    } else if (stored.error().kind == ErrorKind::kBadInput) {
      options_.log_message(stored.error().message);
    } else {
      return tl::unexpected(stored.error());
    }
    return {};
  }

  void create_scheduler(bool has_settings) {
    const auto status = read_stream_record<MergerStatus>(store_.get_directory() / kStatusFileName);
    SliceScheduler& scheduler = state_.scheduler.emplace(
        SchedulerOptions{
            .grid = grid_,
            .slices = {state_.tracker->get_settings().first_slice,
                       grid_.get_slices({0, options_.to_ns.value_or(kStreamLimit)}).end},
            .merger_index = options_.merger_index,
            .merger_count = static_cast<std::uint32_t>(options_.merger_locations.size()),
            .copy_count = options_.copy_count,
            .run_id = draw_random_id(),
            .watermark_step_ns = kWatermarkStep.count(),
            .start_delay_ns = kExpectedWatermarkLag.count(),
            .takeover_timeout_ns = options_.takeover_timeout.count(),
            .retention_ns = options_.retention.value_or(Duration{kStreamLimit}).count(),
            .max_new_job_count = new_job_count_,
            .max_copy_job_count = kMaxCopyJobCount,
            .max_background_job_count = kMaxBackgroundJobCount,
            .resumed_slice = status && *status ? (*status)->next_slice : 0},
        options_.sources.size());
    if (const auto checkpoint = read_checkpoint(store_.get_directory());
        checkpoint && has_settings) {
      state_.tracker->resume_scheduler(scheduler, *checkpoint);
    }
    for (std::size_t index = 0; index < options_.sources.size(); ++index) {
      scheduler.set_source_end(index, options_.sources[index].lifetime.end_ns);
    }
  }

  void create_context() {
    context_ = {.sources = options_.sources,
                .grid = grid_,
                .merger_index = options_.merger_index,
                .store = &store_,
                .peers = peers_.get(),
                .source_set = source_set_.get(),
                .observations = &*observations_,
                .absent_files = &absent_files_,
                .seal_timeout = options_.seal_timeout,
                .source_timeout = options_.source_timeout,
                .merge_queue = &merge_queue_,
                .observe_listings = std::bind_front(&ThreadedMerger::observe_listings, this),
                .progress_count = &state_.progress_count};
  }

  /// Starts no thread if a write fails.
  Result<> start_heartbeats() {
    CURLEW_RETURN_IF_ERROR(observations_->save_observations());
    CURLEW_RETURN_IF_ERROR(writer_.save_checkpoint());
    CURLEW_RETURN_IF_ERROR(writer_.publish_status());
    start_timer(kTickInterval, [this] { return advance_time(); });
    start_timer(kStatusInterval, [this] { return writer_.publish_heartbeat(); });
    start_timer(kPeerPollInterval, [this] { return peer_monitor_->poll_peers(); });
    start_timer(kObservationInterval, [this] { return peer_monitor_->exchange_observations(); });
    return {};
  }

  void start_timer(milliseconds interval, std::function<Result<>()> action) {
    threads_.emplace_back([this, interval, action = std::move(action)] {
      std::unique_lock lock(state_.mutex);
      while (!timer_condition_.wait_for(lock, interval, [this] { return state_.is_stopping; })) {
        lock.unlock();
        const Result<> result = action();
        lock.lock();
        state_.stop_on_error(result);
      }
    });
  }

  Result<> advance_time() {
    const std::scoped_lock lock(state_.mutex);
    state_.tracker->update_scheduler(*state_.scheduler);
    state_.scheduler->advance_time(read_time_ns());
    state_.job_condition.notify_one();
    return {};
  }

  /// Finds the slices whose files were removed. It reads only their names.
  void locate_stored_slices() {
    std::unique_lock lock(state_.mutex);
    for (SliceRange range = state_.scheduler->get_unlocated_slices();
         range.begin < range.end && !state_.is_stopping;
         range = state_.scheduler->get_unlocated_slices()) {
      lock.unlock();
      const StoredSlices stored = list_stored_slices(store_.get_directory(), range);
      lock.lock();
      state_.scheduler->observe_stored_slices(stored.begin_slice, stored.slices);
    }
  }

  /// On a nearly full disk, it first frees what it can, because a failed write ends the run.
  void start_surplus_removal() {
    {
      const std::scoped_lock lock(state_.mutex);
      state_.surplus_slices.insert_range({state_.tracker->get_settings().first_slice,
                                          std::min(state_.scheduler->get_options().slices.end,
                                                   grid_.get_slice_index(read_time_ns()) + 1)});
    }
    while (store_.is_nearly_full() &&
           surplus_remover_.examine_next_group(/*keeps_takeovers=*/false)) {
    }
    start_timer(kSurplusInterval, [this] {
      surplus_remover_.examine_next_group(/*keeps_takeovers=*/true);
      return Result<>{};
    });
    start_timer(kSurplusInterval, [this] {
      const bool is_nearly_full = store_.is_nearly_full();
      const std::scoped_lock lock(state_.mutex);
      state_.scheduler->set_disk_nearly_full(is_nearly_full);
      return Result<>{};
    });
  }

  /// Looks for damage in the slices of earlier runs, newest first. Nothing waits for it.
  void start_scrub() {
    const std::scoped_lock lock(state_.mutex);
    start_timer(kScrubInterval, [this, range = state_.scheduler->get_unlocated_slices()]() mutable {
      if (range.begin < range.end && store_.is_slice_damaged(--range.end)) {
        const std::scoped_lock check_lock(state_.mutex);
        state_.scheduler->request_check(range.end);
      }
      return Result<>{};
    });
  }

  Result<bool> check_idle() {
    const std::scoped_lock lock(state_.mutex);
    CURLEW_RETURN_IF_ERROR(state_.result);
    return state_.scheduler->is_finished();
  }

  std::vector<std::size_t> list_reachable_sources() {
    std::vector<std::size_t> indexes;
    const std::scoped_lock lock(state_.mutex);
    for (std::size_t index = 0; index < options_.sources.size(); ++index) {
      if (state_.scheduler->get_sources()[index].is_reachable) {
        indexes.push_back(index);
      }
    }
    return indexes;
  }

  Result<> poll_idle_sources() {
    std::unique_lock lock(state_.mutex);
    const std::vector<std::size_t> indexes = state_.scheduler->list_sources_to_poll();
    lock.unlock();
    poll_sources(indexes);
    return {};
  }

  void poll_sources(std::span<const std::size_t> indexes) {
    const Duration timeout = std::max<Duration>(options_.source_timeout, kMinPollTimeout);
    observe_listings(indexes,
                     source_set_->list_sources(indexes, {}, Duration{},
                                               std::chrono::steady_clock::now() + timeout));
  }

  void observe_listings(std::span<const std::size_t> indexes,
                        std::span<const Result<SourceListing>> listings) {
    if (source_set_->is_cancelled()) {
      return;
    }
    const std::scoped_lock lock(state_.mutex);
    for (std::size_t position = 0; position < indexes.size(); ++position) {
      const Result<SourceListing>& listing = listings[position];
      const std::size_t index = indexes[position];
      if (!listing || !state_.scheduler->get_sources()[index].is_reachable) {
        state_.log.report_condition("source " + options_.sources[index].name,
                                    listing ? "" : listing.error().message,
                                    !listing && listing.error().kind == ErrorKind::kBadInput);
      }
      if (const auto rollback = listing ? std::nullopt : source_set_->get_rollback(index)) {
        state_.tracker->observe_rollback(options_.sources[index].name, *rollback);
      }
      state_.scheduler->observe_source(index, listing ? &*listing : nullptr);
    }
  }

  MergerState state_;
  const MergerOptions& options_ = state_.options;
  const std::size_t new_job_count_ = options_.thread_count + kExtraJobCount;
  std::size_t buffer_memory_size_ = 0;  ///< What the connections leave of the limit.
  const SliceStore store_;
  std::unique_ptr<SourceSet> source_set_;
  std::optional<ObservationStore> observations_;
  std::unique_ptr<MergerSet> peers_;
  MergeQueue merge_queue_{static_cast<int>(options_.thread_count)};
  AbsentFiles absent_files_;
  SliceGrid grid_;
  BuilderContext context_;
  StateWriter writer_{state_, context_};
  std::optional<PeerMonitor> peer_monitor_;
  SurplusRemover surplus_remover_{state_, context_};
  std::condition_variable timer_condition_;
  std::vector<std::jthread> threads_;
};

}  // namespace

Result<std::unique_ptr<MergerService>> MergerService::start_merger(MergerOptions options) {
  if (options.merger_locations.empty()) {
    options.merger_locations.push_back(options.output_directory);
  }
  if (options.merger_index >= options.merger_locations.size()) {
    return make_input_error("--index must be below the number of --merger options, got {} and {}",
                            options.merger_index, options.merger_locations.size());
  }
  CURLEW_ASSIGN_OR_RETURN(SliceStore store, SliceStore::open_directory(options.output_directory));
  auto merger = std::make_unique<ThreadedMerger>(std::move(options), std::move(store));
  CURLEW_RETURN_IF_ERROR(merger->start_threads());
  return merger;
}

}  // namespace curlew
