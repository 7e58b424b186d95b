#include "merger/merger_service.h"

#include <condition_variable>
#include <thread>

#include "common/system_clock.h"
#include "common/time_text.h"
#include "merger/condition_log.h"
#include "merger/merger_metrics.h"
#include "merger/slice_builder.h"
#include "merger/stream_start.h"

namespace curlew {
namespace {

using std::chrono::milliseconds;

/// Writers sync when their watermarks pass a multiple of this.
constexpr Duration kWatermarkStep = milliseconds{500};
/// A writer's default watermark delay, its sync, and the publisher's interval.
constexpr Duration kExpectedWatermarkLag = milliseconds{180};
/// Beyond one job for each thread. They retrieve blocks, wait for a source or sync meanwhile.
constexpr std::size_t kExtraJobCount = 3;
constexpr std::size_t kMaxBackgroundJobCount = 2;
/// No slice waits for a poll. It may need a handshake, or queue behind the jobs' transfers.
constexpr std::chrono::seconds kMinPollTimeout{5};
constexpr milliseconds kTickInterval{10};
constexpr milliseconds kPeerPollInterval{100};
constexpr milliseconds kHeartbeatInterval{200};
constexpr std::chrono::seconds kRetentionInterval{2};
/// One peer is read each time. Each passes on what it has read from the others.
constexpr milliseconds kObservationInterval{500};

std::int64_t read_time_ns() { return read_system_clock().time_since_epoch().count(); }

class ThreadedMerger final : public MergerService {
 public:
  ThreadedMerger(MergerOptions options, SliceStore store)
      : options_(std::move(options)), store_(std::move(store)) {}

  ~ThreadedMerger() override {
    {
      const std::scoped_lock lock(mutex_);
      is_stopping_ = true;
    }
    if (source_set_) {
      source_set_->cancel_calls();
    }
    job_condition_.notify_all();
    timer_condition_.notify_all();
    threads_.clear();
  }

  Result<> start_threads() {
    CURLEW_RETURN_IF_ERROR(load_stream());
    create_scheduler();
    CURLEW_RETURN_IF_ERROR(poll_peers());
    for (std::size_t index = 0; index < options_.merger_locations.size(); ++index) {
      fetch_observations(index);
    }
    CURLEW_RETURN_IF_ERROR(advance_time());
    // On a full disk, writes fail until the retention has run, which needs the watermarks.
    const bool has_started = start_heartbeats().has_value();
    // Concurrent jobs would each open their own connection to every source.
    CURLEW_RETURN_IF_ERROR(poll_sources());
    CURLEW_RETURN_IF_ERROR(advance_time());
    CURLEW_RETURN_IF_ERROR(apply_retention());
    if (!has_started) {
      CURLEW_RETURN_IF_ERROR(start_heartbeats());
    }
    start_timer(kRetentionInterval, &ThreadedMerger::apply_retention);
    start_timer(kPeerPollInterval, &ThreadedMerger::poll_sources);
    for (std::size_t index = 0; index < job_count_; ++index) {
      threads_.emplace_back([this] { run_jobs(); });
    }
    return {};
  }

  Result<bool> check_finished() override {
    {
      const std::scoped_lock lock(mutex_);
      CURLEW_RETURN_IF_ERROR(result_);
      if (!scheduler_->is_finished()) {
        return false;
      }
    }
    CURLEW_RETURN_IF_ERROR(publish_status());
    return true;
  }

  void add_metrics(MetricList& list) override {
    const std::scoped_lock lock(mutex_);
    add_merger_metrics(*scheduler_, counters_, options_.sources, read_time_ns(), list);
  }

 private:
  /// Writes nothing, so a refused start changes nothing.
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
    CURLEW_ASSIGN_OR_RETURN(tracker_, SettingsTracker::start_run(found.start, found.peer_settings));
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
    CURLEW_ASSIGN_OR_RETURN(source_set_, SourceSet::create(locations, set_options));
    observations_.emplace(options_.sources, *source_set_, store_);
    return {};
  }

  /// Starts no thread if a write fails.
  Result<> start_heartbeats() {
    CURLEW_RETURN_IF_ERROR(observations_->save_observations());
    CURLEW_RETURN_IF_ERROR(publish_status());
    start_timer(kTickInterval, &ThreadedMerger::advance_time);
    start_timer(kPeerPollInterval, &ThreadedMerger::poll_peers);
    start_timer(kHeartbeatInterval, &ThreadedMerger::publish_status);
    start_timer(kObservationInterval, &ThreadedMerger::exchange_observations);
    return {};
  }

  void create_scheduler() {
    const auto status = read_stream_record<MergerStatus>(store_.get_directory() / kStatusFileName);
    scheduler_.emplace(
        SchedulerOptions{
            .grid = grid_,
            .slices = {tracker_->get_settings().first_slice,
                       grid_.get_slices({0, options_.to_ns.value_or(kStreamLimit)}).end},
            .merger_index = options_.merger_index,
            .merger_count = static_cast<std::uint32_t>(options_.merger_locations.size()),
            .copy_count = options_.copy_count,
            .run_id = draw_random_id(),
            .watermark_step_ns = kWatermarkStep.count(),
            .start_delay_ns = kExpectedWatermarkLag.count(),
            .takeover_timeout_ns = options_.takeover_timeout.count(),
            .retention_ns = options_.retention.value_or(Duration{kStreamLimit}).count(),
            .max_background_job_count = kMaxBackgroundJobCount,
            .resumed_slice = status && *status ? (*status)->next_slice : 0},
        options_.sources.size());
    for (std::size_t index = 0; index < options_.sources.size(); ++index) {
      scheduler_->set_source_end(index, options_.sources[index].lifetime.end_ns);
    }
    context_ = {.sources = options_.sources,
                .grid = grid_,
                .merger_index = options_.merger_index,
                .store = &store_,
                .peers = peers_.get(),
                .source_set = source_set_.get(),
                .observations = &*observations_,
                .absent_files = &absent_files_,
                .pending_fetch_size = &pending_fetch_size_,
                .seal_timeout = options_.seal_timeout,
                .source_timeout = options_.source_timeout,
                .max_job_memory_size = buffer_memory_size_ / 4 * 3 / job_count_,
                .merge_queue = &merge_queue_,
                .observe_listings = std::bind_front(&ThreadedMerger::observe_listings, this)};
  }

  void start_timer(milliseconds interval, Result<> (ThreadedMerger::*action)()) {
    threads_.emplace_back([this, interval, action] {
      std::unique_lock lock(mutex_);
      while (!timer_condition_.wait_for(lock, interval, [this] { return is_stopping_; })) {
        lock.unlock();
        const Result<> result = (this->*action)();
        lock.lock();
        stop_on_error(result);
      }
    });
  }

  /// The peers then take over. Requires `mutex_`.
  void stop_on_error(const auto& result) {
    if (!result && result_) {
      result_ = tl::unexpected(result.error());
      is_stopping_ = true;
    }
  }

  Result<> advance_time() {
    const std::scoped_lock lock(mutex_);
    tracker_->update_scheduler(*scheduler_);
    scheduler_->advance_time(read_time_ns());
    job_condition_.notify_one();
    return {};
  }

  /// Reads a peer's settings once for each of their versions. `status` is null if it has none.
  Result<> fetch_settings(std::size_t merger_index, const MergerStatus* status) {
    const auto version = status != nullptr ? std::pair(status->run_id, status->settings_count)
                                           : std::pair<std::uint64_t, std::uint64_t>{};
    if (settings_versions_[merger_index] == version) {
      return {};
    }
    const Result<StreamSettings> settings = peers_->fetch_settings(merger_index);
    if (!settings && status != nullptr) {
      return tl::unexpected(settings.error());
    }
    settings_versions_[merger_index] = version;
    const std::scoped_lock lock(mutex_);
    tracker_->observe_peer(merger_index,
                           settings && settings->grid == grid_ ? &*settings : nullptr);
    tracker_->update_scheduler(*scheduler_);
    const SourceRecord* record =
        tracker_->get_settings().table.find_differing_record(options_.sources);
    log_.report_condition("--sources",
                          record == nullptr
                              ? ""
                              : fmt::format("the stream has another line for {}, so slices "
                                            "may wait for that source",
                                            record->name));
    return {};
  }

  Result<> poll_peers() {
    std::vector<MergerSet::Status> statuses = peers_->poll_statuses(grid_);
    std::vector<bool> has_run(statuses.size(), true);
    for (std::size_t index = 0; index < statuses.size(); ++index) {
      if (MergerSet::Status& status = statuses[index]; status) {
        status = fetch_settings(index, &*status).map([&status] { return *status; });
      } else if (has_run[index] = peers_->has_run(index); !has_run[index]) {
        CURLEW_RETURN_IF_ERROR(fetch_settings(index, nullptr));
      }
    }
    const std::scoped_lock lock(mutex_);
    tracker_->update_scheduler(*scheduler_);
    const StreamSettings& settings = tracker_->get_settings();
    log_.report_condition(
        "past slices",
        settings.unconfirmed_end_slice <= settings.first_slice
            ? ""
            : "they wait for the unreachable peers, because only the peers know which "
              "sources the stream has had");
    for (std::size_t index = 0; index < statuses.size(); ++index) {
      if (index == options_.merger_index) {
        continue;
      }
      const MergerSet::Status& status = statuses[index];
      scheduler_->observe_peer(index, status ? &*status : nullptr, has_run[index]);
      log_.report_condition(
          fmt::format("merger {}", index),
          !status ? status.error().message
          : !scheduler_->is_compatible(index, *status)
              ? fmt::format("it runs as merger {} of {}, so its slices are taken over",
                            status->merger_index, status->merger_count)
          : !scheduler_->is_available(index)
              ? "it has stopped or lost its sources, so its slices are taken over"
              : "");
    }
    return {};
  }

  void fetch_observations(std::size_t merger_index) {
    if (const std::scoped_lock lock(mutex_); !scheduler_->is_reachable(merger_index)) {
      return;
    }
    const auto observations = peers_->fetch_observations(merger_index);
    if (observations) {
      observations_->add_observations(*observations);
    }
    const std::scoped_lock lock(mutex_);
    log_.report_condition(fmt::format("observations of merger {}", merger_index),
                          observations ? "" : observations.error().message);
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

  Result<> exchange_observations() {
    if (const std::size_t peer_count = options_.merger_locations.size() - 1; peer_count > 0) {
      fetch_observations((options_.merger_index + 1 + exchange_count_++ % peer_count) %
                         (peer_count + 1));
    }
    return observations_->save_observations();
  }

  Result<> poll_sources() {
    const Duration timeout = std::max<Duration>(options_.source_timeout, kMinPollTimeout);
    std::unique_lock lock(mutex_);
    const std::vector<std::size_t> indexes = scheduler_->list_sources_to_poll();
    lock.unlock();
    observe_listings(indexes,
                     source_set_->list_sources(indexes, {}, Duration{},
                                               std::chrono::steady_clock::now() + timeout));
    return {};
  }

  void observe_listings(std::span<const std::size_t> indexes,
                        std::span<const Result<SourceListing>> listings) {
    if (source_set_->is_cancelled()) {
      return;
    }
    const std::scoped_lock lock(mutex_);
    for (std::size_t position = 0; position < indexes.size(); ++position) {
      const Result<SourceListing>& listing = listings[position];
      const std::size_t index = indexes[position];
      if (!listing || !scheduler_->get_sources()[index].is_reachable) {
        log_.report_condition("source " + options_.sources[index].name,
                              listing ? "" : listing.error().message,
                              !listing && listing.error().kind == ErrorKind::kBadInput);
      }
      if (const auto rollback = listing ? std::nullopt : source_set_->get_rollback(index)) {
        tracker_->observe_rollback(options_.sources[index].name, *rollback);
      }
      scheduler_->observe_source(index, listing ? &*listing : nullptr);
    }
  }

  /// Requires `status_mutex_`.
  Result<> save_settings() {
    std::unique_lock lock(mutex_);
    const std::uint64_t change_count = tracker_->get_change_count();
    if (change_count == saved_change_count_) {
      return {};
    }
    StreamSettings settings = tracker_->get_settings();
    lock.unlock();
    CURLEW_RETURN_IF_ERROR(store_.write_settings(settings));
    // The retention moves the first slice all the time, and the peers need not read that.
    saved_settings_.first_slice = settings.first_slice;
    settings_count_ += settings != saved_settings_ ? 1 : 0;
    saved_settings_ = std::move(settings);
    saved_change_count_ = change_count;
    return {};
  }

  Result<> publish_status() {
    const std::scoped_lock status_lock(status_mutex_);
    std::unique_lock lock(mutex_);
    MergerStatus status = scheduler_->update_status();
    tracker_->set_first_slice(std::min(status.first_slice, tracker_->get_settings().first_slice));
    status.is_refilling = tracker_->get_settings().is_refilling;
    lock.unlock();
    CURLEW_RETURN_IF_ERROR(save_settings());
    status.settings_count = settings_count_;
    return store_.write_status(status);
  }

  Result<> apply_retention() {
    if (!options_.retention) {
      return {};
    }
    std::unique_lock status_lock(status_mutex_);
    std::unique_lock lock(mutex_);
    const std::int64_t first_slice = scheduler_->get_oldest_used_slice();
    tracker_->set_first_slice(std::max(first_slice, tracker_->get_settings().first_slice));
    lock.unlock();
    // A longer retention must not make a later run take the removed slices for lost. If the disk is
    // full, the next status repeats this write.
    std::ignore = save_settings();
    status_lock.unlock();
    return store_.remove_expired_slices(first_slice);
  }

  void run_jobs() {
    std::unique_lock lock(mutex_);
    while (!is_stopping_) {
      std::optional<SliceJob> job = scheduler_->start_job();
      if (!job) {
        job_condition_.wait(lock);
        continue;
      }
      // At the live edge, one slice may still be merged while the next is retrieved.
      const std::size_t new_count = scheduler_->count_running_jobs(JobKind::kNew);
      merge_queue_.set_backlog(new_count > 2 ? new_count : 1);
      lock.unlock();
      PhaseTimes phase_times;
      const Result<SliceOutcome> outcome = [&] {
        SliceBuilder builder(context_, *job, phase_times);
        Result<SliceOutcome> result = update_slice(*job, options_.sources, builder);
        // One bad sector must neither stop the merger, nor count as damage.
        return result || !builder.has_read_error()
                   ? result
                   : SliceOutcome{.needs_retry = true, .warnings = {result.error().message}};
      }();
      lock.lock();
      counters_.phase_times.add_times(phase_times);
      stop_on_error(outcome);
      if (outcome) {
        scheduler_->finish_job(*job, *outcome);
        tracker_->observe_outcome(*job, *outcome);
        report_outcome(*job, *outcome);
      }
      if (outcome && outcome->stored_manifest) {
        lock.unlock();
        const Result<> result = publish_status();
        lock.lock();
        stop_on_error(result);
      }
    }
  }

  void report_outcome(const SliceJob& job, const SliceOutcome& outcome) {
    counters_.add_outcome(job, outcome);
    for (const std::string& warning : outcome.warnings) {
      options_.log_message(fmt::format(
          "slice from {}: {}", format_time(UnixTime{Duration{job.interval.begin_ns}}), warning));
    }
    for (const SourceOutcome& source : outcome.sources) {
      const auto& progress = scheduler_->get_sources()[source.source_index];
      const bool has_recovered = log_.has_failing_subject() && progress.waiting_slices.is_empty() &&
                                 progress.retry_delay_ns == 0;
      if (source.was_contacted && progress.is_reachable &&
          (!source.error.empty() || has_recovered)) {
        log_.report_condition("blocks of source " + options_.sources[source.source_index].name,
                              source.error);
      }
    }
  }

  const MergerOptions options_;
  std::size_t buffer_memory_size_ = 0;  ///< What the connections leave of the limit.
  const std::size_t job_count_ = options_.thread_count + kExtraJobCount;
  const SliceStore store_;
  std::unique_ptr<SourceSet> source_set_;
  std::optional<ObservationStore> observations_;
  std::size_t exchange_count_ = 0;  ///< Only exchange_observations() uses it.
  std::unique_ptr<MergerSet> peers_;
  MergeQueue merge_queue_{static_cast<int>(options_.thread_count)};
  std::atomic<std::uint64_t> pending_fetch_size_ = 0;
  AbsentFiles absent_files_;
  SliceGrid grid_;
  BuilderContext context_;

  /// The run and the `settings_count` of each peer's last settings. Only poll_peers() uses it.
  std::vector<std::optional<std::pair<std::uint64_t, std::uint64_t>>> settings_versions_{
      options_.merger_locations.size()};

  /// Guards the files of the status and the settings, and the three members below. Precedes
  /// `mutex_`.
  std::mutex status_mutex_;
  StreamSettings saved_settings_;
  std::uint64_t saved_change_count_ = 0;
  std::uint64_t settings_count_ = 0;

  std::mutex mutex_;  ///< Guards the members below.
  std::condition_variable job_condition_;
  std::condition_variable timer_condition_;
  std::optional<SliceScheduler> scheduler_;
  std::optional<SettingsTracker> tracker_;
  bool is_stopping_ = false;
  Result<> result_;
  MergerCounters counters_;
  ConditionLog log_{options_.log_message};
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
