#pragma once

#include <atomic>
#include <deque>
#include <list>
#include <mutex>
#include <optional>

#include "client/runtime_directory_registry.h"
#include "curlew/curlew.h"
#include "stamp_writer/background_thread.h"
#include "stamp_writer/event_converter.h"
#include "stamp_writer/file_series.h"

namespace curlew {

/// The stamp writer. An event passes four threads, none of which waits for the next one until
/// `buffer_event_count` events are unwritten:
///
///   application -> EventBuffer -> conversion -> queue of blocks -> write(2) -> fsync(2)
///
/// The functions have the contracts of their counterparts in curlew.h.
class EventWriter {
 public:
  static constexpr std::uint64_t kMaxBufferEventCount = std::uint64_t{1} << 32;

  /// Throws std::system_error or std::bad_alloc, and then leaves no file behind.
  EventWriter(const char* path, const curlew_stamp_file_options& options);
  EventWriter(const EventWriter&) = delete;
  EventWriter& operator=(const EventWriter&) = delete;
  ~EventWriter() { stop_threads(); }

  [[gnu::always_inline]] int append_stamp(const Stamp* stamp, std::uint64_t event_id) {
    if (stamp == nullptr || *stamp == Stamp{}) [[unlikely]] {
      return append_unknown_instant(get_last_runtime_directory(), event_id);
    }
    const std::uint64_t below_ns = get_distance_ns(stamp->earliest_ns, stamp->time_ns);
    const std::uint64_t above_ns = get_distance_ns(stamp->time_ns, stamp->latest_ns);
    if (std::max(below_ns, above_ns) > stamp_format::kMaxSynchronizedDistanceNs ||
        stamp->earliest_ns > stamp->latest_ns) [[unlikely]] {
      return record_error(EINVAL);
    }
    return push_event(
        static_cast<std::uint64_t>(stamp->time_ns), event_id,
        {.distances = {static_cast<std::uint32_t>(below_ns), static_cast<std::uint32_t>(above_ns)}},
        Source::kStamp, *stamp == thread_last_read.stamp ? thread_last_read.page_id : 0);
  }

  [[gnu::always_inline]] int append_current_event(const Clock& clock, std::uint64_t event_id) {
#if defined(__x86_64__)
    // The checks come first, so that only the stores wait for the counter.
    if (clock.is_counter_tsc() && can_push_counter(clock)) [[likely]] {
      buffer_.push_event(BufferedEvent{
          Tsc::read_ticks(), event_id, {.clock = producer_clock_}, 0, Source::kCurrentCounter});
      return 0;
    }
#endif
    return read_and_append_counter(clock, event_id);
  }

  /// `counter` is a value of `clock`, or 0 if that had no page.
  [[gnu::always_inline]] int append_captured_event(const Clock& clock, std::uint64_t event_id,
                                                   std::uint64_t counter) {
    if (counter != 0 && can_push_counter(clock)) [[likely]] {
      buffer_.push_event(BufferedEvent{
          counter, event_id, {.clock = producer_clock_}, 0, Source::kCapturedCounter});
      return 0;
    }
    return counter != 0 ? append_counter(clock, counter, Source::kCapturedCounter, event_id)
                        : append_unknown_instant(clock.get_runtime_directory(), event_id);
  }

  void set_watermark_delay(std::int64_t delay_ns) { watermark_delay_ns_ = delay_ns; }

  [[nodiscard]] bool has_buffered_events() const {
    return buffer_.get_pushed_count() != written_count_;
  }

  // Any thread may call these two.
  int flush_events();
  int prepare_exit();

  int close_files();

  // These four take no lock and do not allocate. A request makes the write thread call
  // prepare_exit() or close_files(). After a requested close, the object must not be destroyed.
  void request_exit_preparation();
  void request_close();
  [[nodiscard]] bool has_pending_request() const { return served_count_ != request_count_; }
  [[nodiscard]] int get_error_number() const { return error_number_; }

 private:
  using Source = BufferedEvent::Source;

  [[nodiscard, gnu::always_inline]] bool can_push_event() const {
    return buffer_.has_reserved_space() && error_number_.load(std::memory_order_relaxed) == 0;
  }
  [[nodiscard, gnu::always_inline]] bool can_push_counter(const Clock& clock) const {
    return clock.get_runtime_directory() == adopted_directory_.load(std::memory_order_relaxed) &&
           can_push_event();
  }
  [[gnu::always_inline]] int push_event(std::uint64_t value, std::uint64_t event_id,
                                        BufferedEvent::Detail detail, Source source,
                                        std::uint32_t clock_id = 0) {
    if (!can_push_event()) [[unlikely]] {
      return reserve_and_push(value, event_id, detail, source, clock_id);
    }
    buffer_.push_event(BufferedEvent{value, event_id, detail, clock_id, source});
    return 0;
  }
  int reserve_and_push(std::uint64_t value, std::uint64_t event_id, BufferedEvent::Detail detail,
                       Source source, std::uint32_t clock_id);
  int append_unknown_instant(const std::filesystem::path* directory, std::uint64_t event_id);
  int read_and_append_counter(const Clock& clock, std::uint64_t event_id);
  /// Reads the raw clock if `counter` is 0.
  int append_counter(const Clock& clock, std::uint64_t counter, Source source,
                     std::uint64_t event_id);
  /// Returns whether the counter of `clock`, which has a page, is that of `producer_clock_`.
  bool adopt_clock(const Clock& clock);
  /// Makes the next append compare the counters again, if the writer's own has changed.
  void check_adopted_counter();
  int select_producer_clock(const std::filesystem::path* directory);

  /// Keeps the first nonzero `error_number`, and returns it.
  int record_error(int error_number);
  int run_action(const std::function<void()>& action);

  void convert_events();
  /// Returns false instead if the events should wait for the host's next estimate.
  bool convert_dated_events();
  /// Queues a block for the refusals that no event has followed.
  void queue_refusals();
  void write_blocks();
  /// Returns the writer's error, which it records for the publisher.
  int record_failure();
  void record_progress();
  std::int64_t read_earliest_time_ns();
  void serve_requests();
  void stop_threads();

  // Only the application's thread writes these, except as noted, and for the error.
  EventBuffer buffer_;
  std::atomic<int> error_number_ = 0;
  const std::filesystem::path* producer_directory_ = nullptr;
  ClockFollower* producer_clock_ = nullptr;
  /// `producer_directory_`, once `producer_clock_` has been offered the page of the caller's clock.
  /// The conversion resets it when that clock leaves `adopted_counter_kind_`.
  std::atomic<const std::filesystem::path*> adopted_directory_ = nullptr;
  std::atomic<CounterKind> adopted_counter_kind_{};
  const std::uint64_t capacity_;
  const bool waits_when_full_;
  std::optional<BufferedEvent> refused_event_;   ///< Not yet counted: the caller may retry it.
  std::atomic<bool> has_refused_event_ = false;  ///< It is cleared after the event is counted.
  std::atomic<std::uint64_t> refused_count_ = 0;
  /// The part of `refused_count_` that an event or a block carries. The sync thread also raises it.
  std::atomic<std::uint64_t> carried_refused_count_ = 0;
  std::atomic<std::int64_t> watermark_delay_ns_ = CURLEW_DEFAULT_WATERMARK_DELAY_NS;
  std::list<ClockFollower> producer_clocks_;

  /// Gives the watermark: `producer_clock_`, or until there is one, `fallback_clock_`.
  std::atomic<ClockFollower*> default_clock_ = nullptr;
  std::optional<ClockFollower> fallback_clock_;  ///< The process's newest clock.

  std::mutex conversion_mutex_;  ///< Guards `converter_`, and consumption from `buffer_`.
  EventConverter converter_;

  std::mutex queue_mutex_;  ///< Guards the next two members.
  std::deque<stamp_format::EncodedBlock> queued_blocks_;
  stamp_format::ReferencePoint reference_;

  std::mutex write_mutex_;  ///< Keeps the queued blocks in order on their way to `files_`.
  std::atomic<std::uint64_t> written_count_ = 0;
  std::uint64_t written_refused_count_ = 0;
  std::optional<FileSeries> files_;
  std::atomic<bool> has_files_ = false;

  std::atomic<bool> is_close_requested_ = false;
  std::atomic<std::uint64_t> request_count_ = 0;
  std::atomic<std::uint64_t> served_count_ = 0;

  BackgroundThread conversion_thread_;
  BackgroundThread write_thread_;
  BackgroundThread sync_thread_;
};

}  // namespace curlew
