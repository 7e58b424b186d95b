#pragma once

#include <semaphore.h>
#include <sys/mman.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <chrono>
#include <limits>
#include <mutex>
#include <optional>
#include <span>
#include <system_error>
#include <thread>
#include <utility>

#include "client/background_thread.h"
#include "client/counter_source.h"
#include "client/signal_deferral.h"
#include "client/stamp_file_sequence.h"
#include "curlew/clock.h"
#include "curlew/curlew.h"
#include "curlew/reading.h"

namespace curlew {

/// Returns 0, or the errno value of the exception that `action` throws.
int catch_error_number(const auto& action) {
  try {
    action();
    return 0;
  } catch (const std::system_error& error) {
    return error.code().value();
  } catch (const std::bad_alloc&) {
    return ENOMEM;
  }
}

}  // namespace curlew

/// The stamp writer: a single-producer ring buffer, and a thread that drains it to the files.
struct curlew_stamp_file {
 public:
  using StampRecord = curlew::StampRecord;

  /// Two seconds at 2 million events a second.
  static constexpr std::uint64_t kDefaultBufferEventCount = std::uint64_t{1} << 22;
  static constexpr std::uint64_t kMaxBufferEventCount = std::uint64_t{1} << 32;
  /// The thread polls, because waking it would be a system call in the producer.
  static constexpr std::int64_t kFlushIntervalNs = 20'000'000;
  /// Pages are faulted in ahead of the producer, in proportion to the events so far, so that a
  /// small file takes little memory.
  static constexpr std::uint64_t kInitialPrefaultEventCount = 16'384;
  static constexpr std::uint64_t kPrefaultFactor = 16;
  /// Limits how long faulting pages in delays a flush.
  static constexpr std::uint64_t kMaxPrefaultStepEventCount = 262'144;
  static constexpr std::size_t kCacheLineSize = 64;

  curlew_stamp_file(const char* path, const curlew_stamp_file_options& options)
      : waits_when_full_(options.refuses_when_full == 0), files_(path, options) {
    const std::size_t capacity =
        options.buffer_event_count != 0 ? options.buffer_event_count : kDefaultBufferEventCount;
    const std::size_t gap_count = waits_when_full_ ? 0 : capacity + 1;
    const std::size_t size = capacity * sizeof(StampRecord) + gap_count * sizeof(std::uint64_t);
    void* const address = ::mmap(nullptr, size, PROT_READ | PROT_WRITE,
                                 MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    if (address == MAP_FAILED) {
      throw std::bad_alloc();
    }
    ring_ = {static_cast<StampRecord*>(address), capacity};
    gap_sizes_ = {reinterpret_cast<std::uint64_t*>(ring_.data() + capacity), gap_count};
    // Avoids copy-on-write faults in the producer after fork().
    ::madvise(address, size, MADV_WIPEONFORK);
    prefault_ring();
  }
  curlew_stamp_file(const curlew_stamp_file&) = delete;
  curlew_stamp_file& operator=(const curlew_stamp_file&) = delete;

  ~curlew_stamp_file() {
    stop_thread();
    ::munmap(ring_.data(), ring_.size_bytes() + gap_sizes_.size_bytes());
  }

  int open_file() {
    if (start_thread() != 0) {
      return error_number_;
    }
    const std::scoped_lock lock(files_mutex_);
    return run_unless_failed([this] { files_.open_file(); });
  }

  void prepare_user_change() {
    const std::scoped_lock lock(files_mutex_);
    files_.prepare_user_change();
  }

  int append_stamp(const curlew_stamp* stamp, std::uint64_t event_id) {
    if (const int error_number = error_number_.load(std::memory_order_relaxed)) [[unlikely]] {
      return error_number;
    }
    if (stamp == nullptr || *stamp == curlew_stamp{}) {
      return push_record(
          {last_time_ns_, StampRecord::kUnsynchronized, synchronized_count_, event_id});
    }
    const std::uint64_t below_ns = curlew::get_distance_ns(stamp->earliest_ns, stamp->time_ns);
    const std::uint64_t above_ns = curlew::get_distance_ns(stamp->time_ns, stamp->latest_ns);
    if (std::max(below_ns, above_ns) > StampRecord::kMaxDistanceNs) [[unlikely]] {
      return record_error(EINVAL);
    }
    update_page_id(*stamp);
    const int error_number = push_record({stamp->time_ns, static_cast<std::uint32_t>(below_ns),
                                          static_cast<std::uint32_t>(above_ns), event_id});
    if (error_number == 0) {
      last_time_ns_ = stamp->time_ns;
      ++synchronized_count_;
    }
    return error_number;
  }

  [[nodiscard]] bool has_buffered_events() const { return appended_count_ != written_count_; }

  int flush_file() {
    const curlew::SignalDeferral deferral;
    const std::scoped_lock lock(files_mutex_);
    return drain_ring();
  }

  /// The thread that syncs a rotated file would end with the process.
  int prepare_exit() {
    flush_file();
    lock_files();
    unlock_files();
    return error_number_;
  }

  int close_file() {
    if (!thread_.is_joinable()) {
      // A forked child that appended nothing leaves the file to any other process that has it.
      return run_unless_failed([this] { files_.finish_abandoned_series(); });
    }
    stop_thread();
    if (refused_record_) {
      count_refused_event();
    }
    if (drain_ring() == 0) {
      run_unless_failed([this] { files_.finish_series(); });
    }
    return record_error(refused_count_ > 0 ? ENOBUFS : 0);
  }

  /// Locks the files, and waits until no thread uses them.
  void lock_files() {
    files_.await_running_sync();  // Events must reach the next file meanwhile.
    files_mutex_.lock();
    wait_for_sync();
  }

  /// As lock_files(), but returns false if the disk stays busy for `kFlushIntervalNs`.
  bool try_lock_files() {
    const std::int64_t end_ns = curlew::read_posix_clock_ns(CLOCK_MONOTONIC) + kFlushIntervalNs;
    while (true) {
      if (files_mutex_.try_lock()) {
        if (!files_.is_syncing()) {
          wait_for_sync();
          return true;
        }
        files_mutex_.unlock();
      }
      if (curlew::read_posix_clock_ns(CLOCK_MONOTONIC) >= end_ns) {
        return false;
      }
      std::this_thread::sleep_for(std::chrono::microseconds{100});
    }
  }

  void unlock_files() { files_mutex_.unlock(); }

  /// Needs lock_files(). Does not wait for the disk.
  void prepare_fork() {
    files_.prepare_fork(/*is_idle_child=*/!thread_.is_joinable());
    append_limit_ = 0;  // The next append announces itself to the child.
    if (has_buffered_events()) {
      files_.announce_append();  // Another thread has appended during fork().
    }
    files_.share_files();
  }

  void resume_in_child() {
    thread_.discard_thread();
    files_.resume_in_child();
    appended_count_ = written_count_.load();
    append_limit_ = 0;
    write_index_ = appended_count_ % ring_.size();
    refused_count_ = recorded_refused_count_;
    prefaulted_count_ = 0;
    files_mutex_.unlock();
  }

 private:
  void update_page_id(const curlew_stamp& stamp) {
    const curlew::LastRead& last_read = curlew::thread_last_read;
    const bool is_first_stamp = !std::exchange(has_stamp_, true);
    const std::uint32_t page_id = stamp == last_read.stamp ? last_read.page_id : 0;
    if (page_id != page_id_.load(std::memory_order_relaxed)) [[unlikely]] {
      page_event_index_ = is_first_stamp ? 0 : appended_count_.load(std::memory_order_relaxed);
      page_id_ = page_id;
    }
  }

  /// Keeps the first nonzero `error_number`, and returns it.
  int record_error(int error_number) {
    int previous = 0;
    return error_number_.compare_exchange_strong(previous, error_number) ? error_number : previous;
  }

  int wait_for_sync() {
    return record_error(curlew::catch_error_number([this] { files_.wait_for_sync(); }));
  }

  /// Nothing may follow a failed write, which can end inside a record.
  int run_unless_failed(const auto& action) {
    const int error_number = has_write_failed_ ? 0 : curlew::catch_error_number(action);
    has_write_failed_ |= error_number != 0;
    return error_number != 0 ? record_error(error_number) : error_number_.load();
  }

  [[gnu::always_inline]] int push_record(const StampRecord& record) {
    const std::uint64_t appended_count = appended_count_.load(std::memory_order_relaxed);
    if (appended_count >= append_limit_.load(std::memory_order_relaxed)) [[unlikely]] {
      if (const int error_number = reserve_space(record); error_number != 0) {
        return error_number;
      }
    }
    ring_[write_index_] = record;
    write_index_ = write_index_ + 1 == ring_.size() ? 0 : write_index_ + 1;
    appended_count_.store(appended_count + 1, std::memory_order_release);
    return 0;
  }

  /// Claims the files at once, so that the parent cannot finish them without the buffered events.
  int continue_in_child() {
    const curlew::SignalDeferral deferral;
    files_.await_announced_write();
    start_thread();
    const std::scoped_lock lock(files_mutex_);
    return run_unless_failed([this] {
      files_.rotate_by_age();
      files_.prepare_write();
      files_.protect_open_file();
    });
  }

  /// Raises `append_limit_`, or refuses `record`.
  [[gnu::noinline]] int reserve_space(StampRecord record) {
    if (!thread_.is_joinable() && continue_in_child() != 0) {
      return error_number_;
    }
    if (waits_when_full_ && appended_count_ - written_count_ == ring_.size() && flush_file() != 0) {
      return error_number_;
    }
    const std::uint64_t append_limit = written_count_ + ring_.size();
    append_limit_ = append_limit;
    files_.announce_append();
    if (const auto previous = std::exchange(refused_record_, {}); previous && previous != record) {
      count_refused_event();
    }
    if (append_limit == appended_count_) {
      refused_record_ = record;
      return ENOBUFS;
    }
    return 0;
  }

  /// The number of unrecorded refused events directly before the event `event_index`.
  [[nodiscard]] std::atomic_ref<std::uint64_t> get_gap_size(std::uint64_t event_index) const {
    return std::atomic_ref(gap_sizes_[event_index % gap_sizes_.size()]);
  }

  void count_refused_event() {
    ++refused_count_;
    ++get_gap_size(appended_count_);
  }

  /// Records the gaps before the unwritten events below `end_index`, in one update of the header.
  void record_gaps(std::uint64_t end_index) {
    const std::uint64_t unrecorded_count = refused_count_ - recorded_refused_count_;
    std::uint64_t count = 0;
    for (std::uint64_t index = written_count_; index < end_index && count < unrecorded_count;
         ++index) {
      if (get_gap_size(index) != 0) {  // A store would allocate the page.
        count += get_gap_size(index).exchange(0);
      }
    }
    recorded_refused_count_ += count;
    files_.record_refused_events(count);
  }

  void write_events(std::uint64_t end_index) {
    // The producer regains space after each write.
    static constexpr std::uint64_t kMaxWriteEventCount = 65'536;
    while (written_count_ < end_index) {
      const auto rest = ring_.subspan(written_count_ % ring_.size());
      const auto count = std::min({end_index - written_count_, rest.size(), kMaxWriteEventCount});
      // In this order, the index is at least as new as the identifier.
      const std::uint32_t page_id = page_id_;
      files_.write_records(rest.first(count), page_id, page_event_index_);
      written_count_ += count;
    }
  }

  int drain_ring() {
    return run_unless_failed([this] {
      const std::uint64_t end_count = appended_count_;
      // One iteration for each file. The last includes the gap after the last buffered event.
      for (std::uint64_t end_index = written_count_; end_index <= end_count;) {
        end_index += std::min(end_count + 1 - end_index, files_.get_remaining_event_count());
        record_gaps(end_index);
        write_events(std::min(end_index, end_count));
      }
    });
  }

  void prefault_ring() {
    const std::uint64_t count =
        std::min({ring_.size(), kInitialPrefaultEventCount + kPrefaultFactor * appended_count_,
                  prefaulted_count_ + kMaxPrefaultStepEventCount});
    if (count > prefaulted_count_) {
      // A multiple of kInitialPrefaultEventCount records is page-aligned.
      const auto range = ring_.first(count).subspan(prefaulted_count_ -
                                                    prefaulted_count_ % kInitialPrefaultEventCount);
      ::madvise(range.data(), range.size_bytes(), MADV_POPULATE_WRITE);
      prefaulted_count_ = count;
    }
  }

  void run_thread() {
    for (timespec deadline{}; ::sem_clockwait(&stop_request_, CLOCK_MONOTONIC, &deadline) != 0;) {
      curlew::exit_after_application_threads();
      const std::int64_t next_ns = curlew::read_posix_clock_ns(CLOCK_MONOTONIC) + kFlushIntervalNs;
      deadline = {next_ns / std::nano::den, next_ns % std::nano::den};
      const std::scoped_lock lock(files_mutex_);
      if (drain_ring() == 0) {
        run_unless_failed([this] { files_.rotate_by_age(); });
        prefault_ring();
      }
    }
  }

  int start_thread() {
    ::sem_init(&stop_request_, 0, 0);
    return record_error(thread_.start_thread([this] { run_thread(); }));
  }

  void stop_thread() {
    if (thread_.is_joinable()) {
      ::sem_post(&stop_request_);
      thread_.join_thread();
    }
  }

  std::span<StampRecord> ring_;
  std::span<std::uint64_t> gap_sizes_;  ///< Empty if `waits_when_full_`.
  bool waits_when_full_;
  std::atomic<int> error_number_ = 0;

  // Only the producer writes these.
  std::atomic<std::uint64_t> appended_count_ = 0;
  /// The ring has space until `appended_count_` reaches this. fork() also resets it.
  std::atomic<std::uint64_t> append_limit_ = 0;
  std::size_t write_index_ = 0;
  std::int64_t last_time_ns_ = std::numeric_limits<std::int64_t>::min();
  std::uint32_t synchronized_count_ = 0;
  std::atomic<std::uint32_t> page_id_ = 0;  ///< Published by the store to `appended_count_`.
  std::atomic<std::uint64_t> page_event_index_ = 0;  ///< The first event that `page_id_` covers.
  bool has_stamp_ = false;
  std::optional<StampRecord> refused_record_;  ///< Not yet counted: the caller may retry it.
  std::atomic<std::uint64_t> refused_count_ = 0;
  curlew::BackgroundThread thread_;
  sem_t stop_request_{};

  // The mutex guards the members after it.
  alignas(kCacheLineSize) std::mutex files_mutex_;
  curlew::StampFileSequence files_;
  std::atomic<std::uint64_t> written_count_ = 0;
  std::uint64_t recorded_refused_count_ = 0;
  std::uint64_t prefaulted_count_ = 0;
  bool has_write_failed_ = false;
};
