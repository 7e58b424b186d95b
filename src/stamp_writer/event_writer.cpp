#include "stamp_writer/event_writer.h"

#include <algorithm>
#include <cstdlib>
#include <utility>

#include "stamp_writer/errno_check.h"
#include "stamp_writer/signal_deferral.h"
#include "stamp_writer/signal_safe_wait.h"

namespace curlew {
namespace {

/// Two seconds at 2 million events a second.
constexpr std::uint64_t kDefaultBufferEventCount = std::uint64_t{1} << 22;
/// The conversion polls, because waking it would be a system call in the application's thread.
constexpr std::chrono::milliseconds kConversionInterval{20};
constexpr std::chrono::milliseconds kAgeCheckInterval{100};
constexpr std::chrono::milliseconds kProgressInterval{500};

std::uint64_t get_capacity(const curlew_stamp_file_options& options) {
  return options.buffer_event_count != 0 ? options.buffer_event_count : kDefaultBufferEventCount;
}

/// Returns the time until the watermark has just passed the next multiple of kProgressInterval.
/// Slices of the live stream end there, so they do not wait for a further sync.
std::chrono::nanoseconds compute_progress_interval(std::int64_t watermark_ns) {
  using namespace std::chrono_literals;
  constexpr auto kMinMargin = 5ms;  // The publisher lowers a watermark by the widest bound.
  constexpr auto kMargin = 8ms;
  const auto phase =
      (std::chrono::nanoseconds{std::max<std::int64_t>(watermark_ns, 0)} - kMinMargin) %
      kProgressInterval;
  return std::max<std::chrono::nanoseconds>(kProgressInterval - phase + kMargin - kMinMargin, 50ms);
}

/// Only the caller's stamp or counter identifies an event, because identifiers may repeat.
bool can_retry_event(const BufferedEvent& event) {
  return event.source == BufferedEvent::Source::kStamp ||
         event.source == BufferedEvent::Source::kCapturedCounter;
}

bool is_retry(const BufferedEvent& refused, const BufferedEvent& next) {
  return next.event_id == refused.event_id && next.source == refused.source &&
         next.value == refused.value;
}

/// The C library calls exit(0) when the last thread ends, but the writers' threads never do.
void exit_if_application_ended() {
  static std::atomic<bool> is_exiting = false;
  if (BackgroundThread::has_application_ended() && !is_exiting.exchange(true)) {
    std::exit(0);  // NOLINT(concurrency-mt-unsafe): no other thread can call it.
  }
}

}  // namespace

EventWriter::EventWriter(const char* path, const curlew_stamp_file_options& options)
    : buffer_(get_capacity(options)),
      capacity_(get_capacity(options)),
      waits_when_full_(options.refuses_when_full == 0) {
  check_error_number(select_producer_clock(get_last_runtime_directory()));
  WriterDirectory::expand_descriptor_table();
  const auto make_task = [this](std::function<void()> action) {
    return [this, action = std::move(action)] {
      if (has_files_) {
        run_action(action);
      }
    };
  };
  conversion_thread_.start_thread("curlew-convert", kConversionInterval,
                                  make_task([this] { convert_dated_events(); }));
  write_thread_.start_thread("curlew-write", kAgeCheckInterval, make_task([this] {
                               run_action([this] {
                                 write_blocks();
                                 files_->rotate_by_age();
                               });
                               serve_requests();
                             }));
  sync_thread_.start_thread("curlew-sync", kProgressInterval, make_task([this] {
                              run_action([this] { record_progress(); });
                              record_failure();
                              exit_if_application_ended();
                            }));
  files_.emplace(path, options, [this] { sync_thread_.wake_thread(); });
  has_files_ = true;
}

int EventWriter::record_error(int error_number) {
  int previous = 0;
  return error_number_.compare_exchange_strong(previous, error_number) ? error_number : previous;
}

int EventWriter::run_action(const std::function<void()>& action) {
  return record_error(catch_error_number(action));
}

int EventWriter::select_producer_clock(const std::filesystem::path* directory) {
  if (directory == producer_directory_ || directory == nullptr) {
    return 0;
  }
  return run_action([&] {
    const auto found =
        std::ranges::find(producer_clocks_, directory, &ClockFollower::get_directory);
    producer_clock_ =
        found != producer_clocks_.end() ? &*found : &producer_clocks_.emplace_back(directory);
    default_clock_ = producer_clock_;
    producer_directory_ = directory;
    adopted_directory_ = nullptr;
  });
}

int EventWriter::append_unknown_instant(const std::filesystem::path* directory,
                                        std::uint64_t event_id) {
  if (const int error_number = select_producer_clock(directory); error_number != 0) {
    return error_number;
  }
  const std::uint64_t counter = producer_clock_ != nullptr ? producer_clock_->read_counter() : 0;
  return counter != 0
             ? push_event(counter, event_id, {.clock = producer_clock_}, Source::kAppendCounter)
             : push_event(read_raw_clock_ns(), event_id, {.clock = nullptr},
                          Source::kAppendCounter);
}

int EventWriter::read_and_append_counter(const Clock& clock, std::uint64_t event_id) {
  return append_counter(clock, clock.read_counter(), Source::kCurrentCounter, event_id);
}

int EventWriter::append_counter(const Clock& clock, std::uint64_t counter, Source source,
                                std::uint64_t event_id) {
  const std::uint64_t value = counter != 0 ? counter : read_raw_clock_ns();
  if (const int error_number = select_producer_clock(clock.get_runtime_directory());
      error_number != 0) {
    return error_number;
  }
  if (counter != 0 && producer_clock_ != nullptr && !adopt_clock(clock)) {
    if (source == Source::kCapturedCounter) {
      return append_unknown_instant(producer_directory_, event_id);
    }
    const std::uint64_t own_counter = producer_clock_->read_counter();
    return own_counter != 0 ? push_event(own_counter, event_id, {.clock = producer_clock_}, source)
                            : push_event(read_raw_clock_ns(), event_id, {.clock = nullptr}, source);
  }
  return push_event(value, event_id, {.clock = counter != 0 ? producer_clock_ : nullptr}, source);
}

bool EventWriter::adopt_clock(const Clock& clock) {
  if (adopted_directory_ != clock.get_runtime_directory()) {
    run_action([&] { producer_clock_->adopt_page(clock); });  // push_event() returns the error.
  }
  const std::optional<CounterKind> kind = producer_clock_->get_counter_kind();
  if (kind && kind != clock.get_counter_kind()) {
    // One of the clocks is on a replaced page. A conversion without an answer looks for a new one.
    std::ignore = clock.convert_counter(0);
    adopted_directory_ = nullptr;
    return false;
  }
  if (kind && (adopted_directory_ != producer_directory_ || adopted_counter_kind_ != *kind)) {
    adopted_counter_kind_ = *kind;
    adopted_directory_ = producer_directory_;
  }
  return true;
}

void EventWriter::check_adopted_counter() {
  if (const ClockFollower* const clock = default_clock_;
      clock != nullptr && adopted_directory_ != nullptr &&
      clock->get_counter_kind() != adopted_counter_kind_.load()) {
    adopted_directory_ = nullptr;
  }
}

int EventWriter::reserve_and_push(std::uint64_t value, std::uint64_t event_id,
                                  BufferedEvent::Detail detail, Source source,
                                  std::uint32_t clock_id) {
  BufferedEvent event{value, event_id, detail, clock_id, source};
  const auto count_free_space = [this] {
    return capacity_ - (buffer_.get_pushed_count() - written_count_);
  };
  if (error_number_ != 0 || (waits_when_full_ && count_free_space() == 0 && flush_events() != 0)) {
    return error_number_;
  }
  if (const auto refused = std::exchange(refused_event_, {});
      refused && !is_retry(*refused, event)) {
    ++refused_count_;
  }
  const std::uint64_t free_count = count_free_space();
  has_refused_event_ = free_count == 0 && can_retry_event(event);
  if (free_count == 0) {
    if (can_retry_event(event)) {
      refused_event_ = event;
    } else {
      ++refused_count_;
    }
    return ENOBUFS;
  }
  constexpr std::uint64_t kMaxCount = BufferedEvent::kMaxRefusedCount;
  std::uint64_t carried_count = carried_refused_count_;
  std::uint64_t added_count = 0;
  do {
    added_count = std::min(refused_count_ - carried_count, kMaxCount);
  } while (
      !carried_refused_count_.compare_exchange_weak(carried_count, carried_count + added_count));
  event.refused_count = added_count & kMaxCount;
  buffer_.reserve_space(added_count < kMaxCount ? free_count : 1);
  buffer_.push_event(event);
  return 0;
}

void EventWriter::convert_events() {
  const std::scoped_lock lock(conversion_mutex_);
  const std::uint64_t end_count = buffer_.get_pushed_count();
  const std::size_t max_count = files_->get_max_block_event_count();
  for (auto events = buffer_.peek_events(end_count); !events.empty();
       events = buffer_.peek_events(end_count)) {
    auto block =
        converter_.encode_block(events.first(std::min(events.size(), max_count)), default_clock_);
    {
      const std::scoped_lock queue_lock(queue_mutex_);
      buffer_.consume_events(queued_blocks_.emplace_back(std::move(block)).totals.event_count);
      reference_ = converter_.get_first_reference();
    }
    write_thread_.wake_thread();
  }
  buffer_.prefault_chunks();
}

bool EventWriter::convert_dated_events() {
  check_adopted_counter();
  if (const std::uint64_t count = buffer_.get_pushed_count() - written_count_;
      count != 0 && count < capacity_ / 2) {
    const std::scoped_lock lock(conversion_mutex_);
    if (converter_.awaits_estimate(default_clock_)) {
      return false;
    }
  }
  convert_events();
  return true;
}

void EventWriter::queue_refusals() {
  const std::scoped_lock lock(conversion_mutex_);
  // In this order, the refusals follow all pushed events, or the exchange fails.
  std::uint64_t carried_count = carried_refused_count_;
  const std::uint64_t refused_count = refused_count_;
  if (refused_count != carried_count && buffer_.peek_events(buffer_.get_pushed_count()).empty() &&
      carried_refused_count_.compare_exchange_strong(carried_count, refused_count)) {
    const std::scoped_lock queue_lock(queue_mutex_);
    queued_blocks_.push_back({.totals = {.refused_event_count = refused_count - carried_count}});
  }
}

int EventWriter::record_failure() {
  const int error_number = error_number_;
  if (error_number != 0) {
    catch_error_number([this] { read_earliest_time_ns(); });
    files_->record_failure(error_number);
  }
  return error_number;
}

void EventWriter::write_blocks() {
  const std::scoped_lock lock(write_mutex_);
  std::unique_lock queue_lock(queue_mutex_);
  const auto blocks = std::exchange(queued_blocks_, {});
  const stamp_format::ReferencePoint reference = reference_;
  queue_lock.unlock();
  // This also fails a flush whose blocks another thread took, and has not yet reported as lost.
  files_->set_reference(reference);
  const auto record_refusals = [this] {
    files_->set_pending_refusal(has_refused_event_ || refused_count_ != written_refused_count_);
  };
  record_refusals();
  for (const stamp_format::EncodedBlock& block : blocks) {
    files_->write_block(block);
    written_count_ += block.totals.event_count;
    written_refused_count_ += block.totals.refused_event_count;
  }
  record_refusals();
}

void EventWriter::record_progress() {
  files_->publish_finished_files();
  // Events that are appended after this reading are not expected to precede the watermark.
  const std::int64_t earliest_ns = read_earliest_time_ns();
  const bool is_converted = convert_dated_events();
  queue_refusals();
  write_blocks();
  if (earliest_ns <= 0 || !is_converted || error_number_ != 0) {
    files_->record_progress(stamp_format::kNoTimeNs);
    return;
  }
  const std::int64_t watermark_ns = earliest_ns - watermark_delay_ns_;
  sync_thread_.set_next_interval(compute_progress_interval(watermark_ns));
  files_->record_progress(watermark_ns);
}

std::int64_t EventWriter::read_earliest_time_ns() {
  const std::scoped_lock lock(conversion_mutex_);
  if (const auto* directory = get_last_runtime_directory();
      default_clock_ == nullptr && directory != nullptr) {
    ClockFollower* expected = nullptr;
    default_clock_.compare_exchange_strong(expected, &fallback_clock_.emplace(directory));
  }
  const std::int64_t earliest_ns = converter_.read_earliest_time_ns(default_clock_);
  files_->set_current_time(earliest_ns);
  const std::scoped_lock queue_lock(queue_mutex_);
  reference_ = converter_.get_first_reference();
  return earliest_ns;
}

int EventWriter::flush_events() {
  const SignalDeferral deferral;
  return run_action([this] {
    while (!convert_dated_events()) {
      const BlockingCallScope blocking_call;
      std::this_thread::sleep_for(kConversionInterval);
    }
    write_blocks();
  });
}

int EventWriter::prepare_exit() {
  const SignalDeferral deferral;
  flush_events();
  run_action([this] { files_->publish_finished_files(); });
  return record_failure();
}

void EventWriter::request_exit_preparation() {
  ++request_count_;
  write_thread_.wake_thread();
}

void EventWriter::request_close() {
  is_close_requested_ = true;
  request_exit_preparation();
}

void EventWriter::serve_requests() {
  const std::uint64_t request_count = request_count_;
  if (request_count == served_count_) {
    return;
  }
  if (is_close_requested_) {
    close_files();
    has_files_ = false;
    files_.reset();
  } else if (prepare_exit() == 0) {
    catch_error_number([this] { files_->record_exit(); });
  }
  served_count_ = request_count;
  SignalSafeWait::wake_waiter();
}

void EventWriter::stop_threads() {
  conversion_thread_.stop_thread();
  write_thread_.stop_thread();
  sync_thread_.stop_thread();
}

int EventWriter::close_files() {
  // The events must not wait for a running sync, during which the process may be killed.
  flush_events();
  stop_threads();
  if (error_number_ != 0) {
    return prepare_exit();
  }
  refused_count_ += refused_event_ ? 1 : 0;
  has_refused_event_ = false;
  run_action([this] {
    read_earliest_time_ns();  // An estimate may have arrived since the last event.
    queue_refusals();
    write_blocks();
    files_->finish_series();
  });
  record_failure();
  return record_error(refused_count_ != 0 ? ENOBUFS : 0);
}

}  // namespace curlew
