#pragma once

#include <atomic>
#include <chrono>
#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <span>

#include "curlew/clock_page.h"
#include "curlew/curlew.h"
#include "curlew/reading.h"
#include "curlew/tsc.h"

namespace curlew {

/// Why a Clock can or cannot use the page in its runtime directory.
enum class PageState {
  kAttached,
  kMissing,     ///< The daemon has not created the page.
  kUnreadable,  ///< The file exists but cannot be opened or mapped.
  kInvalid,     ///< The file has the wrong size, magic or version, or is a copy of a live page.
  kOtherBoot,   ///< The page describes the counter of another boot.
};

/// Internal. A StampWriter compares its argument with this to recognize a monotonic read, because
/// the layout of Stamp has no space for a flag.
struct LastRead {
  Stamp stamp;
  std::uint32_t page_id;  ///< Distinguishes the page files of one boot.
};
/// The initial-exec model needs no function call or allocation, also in a shared library.
[[gnu::tls_model("initial-exec")]] extern CURLEW_EXPORT __thread LastRead thread_last_read;

/// Internal. The thread's last read that gave a time, which reveals a backward jump of the counter,
/// and a gap that may hold a suspend.
struct LastAnswer {
  std::uint64_t counter_key;
  std::uint64_t counter;
  std::int64_t time_ns;
};
[[gnu::tls_model("initial-exec")]] extern CURLEW_EXPORT __thread LastAnswer thread_last_answer;

struct RecordedSpan;

/// Reads the time that curlewd publishes. Any number of threads may use one Clock, and it stays
/// valid across fork(). It holds no file descriptor.
///
/// A read never waits for the daemon, and a read that gives a time makes no system call, lock or
/// allocation. While unsynchronized or without a running daemon, reads occasionally look for a new
/// page file.
class CURLEW_EXPORT Clock {
 public:
  /// The daemon need not have started. Throws only std::bad_alloc.
  explicit Clock(const std::filesystem::path& runtime_directory = CURLEW_DEFAULT_RUNTIME_DIR);
  /// `other`, and any SystemTimeConverter that was created with it, is then unsynchronized.
  Clock(Clock&& other) noexcept;
  Clock& operator=(Clock&& other) noexcept;
  ~Clock();

  /// Returns the current time, or std::nullopt when unsynchronized. The time is at least that of
  /// every read on this host that returned before this one started.
  [[nodiscard, gnu::always_inline]] std::optional<Stamp> now() const noexcept {
    if (Stamp stamp; try_read_inline(stamp)) [[likely]] {
      return stamp;
    }
    return read().get_stamp();
  }

  /// As now(), with the counter value, the rate and the holdover status.
  [[nodiscard]] Reading read() const noexcept;

  /// Returns the raw counter, read after every earlier load. Returns 0 while there is no page.
  [[nodiscard]] std::uint64_t read_counter() const noexcept;

  /// As read_counter(), but the processor may read the counter before earlier loads complete.
  [[nodiscard, gnu::always_inline]] std::uint64_t read_counter_unordered() const noexcept {
#if defined(__x86_64__)
    if (is_counter_tsc()) [[likely]] {
      return Tsc::read_ticks_unordered();
    }
#endif
    return read_counter();
  }

  /// Returns what read() gave at the past value `counter`, or the status kTooOld.
  [[nodiscard]] Reading convert_counter(std::uint64_t counter) const noexcept;

  /// As convert_counter() for each element, and fastest for ascending `counters`. `stamps` and
  /// `statuses` must be at least as long. Returns the number of elements without a time.
  std::size_t convert_counters(std::span<const std::uint64_t> counters, std::span<Stamp> stamps,
                               std::span<ClockStatus> statuses) const noexcept;

  /// Returns an instant that certainly had not arrived when the call began. It is no estimate of
  /// the time, and can be below an earlier result. This call and the next three use the proved
  /// interval at any width. Without one there is no timestamp, and both tests are false.
  [[nodiscard]] std::optional<std::int64_t> get_commit_timestamp() const noexcept;

  /// Returns whether true time is certainly after `time_ns`.
  [[nodiscard]] bool has_passed(std::int64_t time_ns) const noexcept;

  /// Returns whether true time was certainly before `time_ns` when the call began.
  [[nodiscard]] bool has_not_arrived(std::int64_t time_ns) const noexcept;

  /// Returns true once has_passed(time_ns), or false after `timeout`. It sleeps, and spins for at
  /// most the last 0.2 ms.
  [[nodiscard]] bool wait_until_passed(std::int64_t time_ns,
                                       std::chrono::nanoseconds timeout) const noexcept;

  /// Looks for the page file now, with system calls, and returns the outcome.
  PageState attach_page() const;

  /// Internal. Shares the page of `other`, a clock of the same directory, if this one has none.
  [[gnu::visibility("hidden")]] void adopt_page(const Clock& other) const;

  /// Internal. As the function of that name in client/recorded_span.h, on the current page.
  [[nodiscard, gnu::visibility("hidden")]] RecordedSpan find_recorded_span(
      std::uint64_t counter) const noexcept;

  /// Returns the absolute runtime directory, or nullptr after a move. Equal paths have one address,
  /// which stays valid until the process ends.
  [[nodiscard, gnu::always_inline]] const std::filesystem::path* get_runtime_directory()
      const noexcept {
    return attachments_->runtime_directory;
  }

  /// Internal. Returns whether a page is attached and its counter is the TSC.
  [[nodiscard, gnu::always_inline]] bool is_counter_tsc() const noexcept {
    return SharedMemory::load(get_page().counter_key) == get_tsc_key();
  }

  /// Internal. Distinguishes the page files of one boot.
  [[nodiscard, gnu::always_inline]] std::uint32_t get_page_id() const noexcept {
    return attachments_->page_id.load(std::memory_order_relaxed);
  }

  /// Internal. Returns the attached page's counter, or std::nullopt while there is no page.
  [[nodiscard, gnu::visibility("hidden")]] std::optional<CounterKind> get_counter_kind()
      const noexcept;

 protected:
  /// The common case of now(). Returns false, with `stamp` unspecified, if it needs read().
  [[nodiscard, gnu::always_inline]] bool try_read_inline(
      [[maybe_unused]] Stamp& stamp) const noexcept {
#if defined(__x86_64__)
    const ClockPage& page = get_page();
    const std::uint64_t counter_key = get_tsc_key();
    std::uint64_t counter = 0;
    const auto record_counter = [&](std::uint64_t ticks) {
      counter = ticks;
      record_page();
    };
    const auto get_marker = [this] {
      return attachments_->disruption_marker.load(std::memory_order_acquire);
    };
    if (!try_read_stamp(page, counter_key, Tsc{}, stamp, record_counter, get_marker) ||
        counter - thread_last_answer.counter > ~thread_last_answer.counter % kInlineReadTicks)
        [[unlikely]] {
      return false;
    }
    record_stamp(stamp);
    record_answer({counter_key, counter, stamp.time_ns});
    return true;
#else
    return false;
#endif
  }

 private:
  /// The part of Attachments that the inline read needs.
  struct PageIdentity {
    std::atomic<std::uint32_t> page_id = 0;
    const std::filesystem::path* runtime_directory = nullptr;
    std::atomic<const std::uint64_t*> disruption_marker = nullptr;
  };
  class Attachments;
  friend class SystemTimeConverter;

  [[nodiscard]] const ClockPage& get_page() const noexcept {
    return *page_.load(std::memory_order_acquire);
  }
  [[nodiscard, gnu::always_inline]] std::uint64_t get_tsc_key() const noexcept {
    return 0 - negated_tsc_key_.load(std::memory_order_relaxed);
  }
  [[gnu::always_inline]] void record_page() const noexcept {
    thread_last_read.page_id = get_page_id();
  }
  [[gnu::always_inline]] static void record_stamp(const Stamp& stamp) noexcept {
    // Atomic stores keep the compiler from packing the fields into a vector register.
    SharedMemory::store(thread_last_read.stamp.time_ns, stamp.time_ns);
    SharedMemory::store(thread_last_read.stamp.earliest_ns, stamp.earliest_ns);
    SharedMemory::store(thread_last_read.stamp.latest_ns, stamp.latest_ns);
  }
  [[gnu::always_inline]] static void record_answer(const LastAnswer& answer) noexcept {
    SharedMemory::store(thread_last_answer.counter_key, answer.counter_key);
    SharedMemory::store(thread_last_answer.counter, answer.counter);
    SharedMemory::store(thread_last_answer.time_ns, answer.time_ns);
  }
  [[nodiscard, gnu::visibility("hidden")]] Attachments& get_attachments() const noexcept;
  [[nodiscard, gnu::visibility("hidden")]] std::optional<Stamp> read_proved_interval()
      const noexcept;
  [[gnu::visibility("hidden")]] bool retry_attachment() const noexcept;
  [[gnu::visibility("hidden")]] void store_current_page() const noexcept;

  mutable std::atomic<const ClockPage*> page_;
  /// The negation is part of the ABI: it sends an inline read that lacks the check for a deleted
  /// page to read().
  mutable std::atomic<std::uint64_t> negated_tsc_key_;
  PageIdentity* attachments_ = nullptr;  ///< Owned.
};

}  // namespace curlew
