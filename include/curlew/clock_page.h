#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <string_view>

#include "curlew/segment.h"

namespace curlew {

/// Name of the page in the runtime directory.
inline constexpr std::string_view kClockPageFileName = "clock";
inline constexpr std::uint64_t kClockPageMagic = 0x4750'5745'4c52'5543;  // "CURLEWPG"
inline constexpr std::uint32_t kClockPageVersion = 1;
/// About a minute of publications.
inline constexpr std::uint64_t kSegmentRingSize = 64;
/// Bit of ClockPage::writer_state that the kernel sets when the writer dies: FUTEX_OWNER_DIED.
inline constexpr std::uint64_t kWriterExitedFlag = 0x4000'0000;
/// Bit of ClockPage::writer_state: a VmClockRecord follows the page.
inline constexpr std::uint64_t kVmClockFlag = std::uint64_t{1} << 32;

enum class CounterKind : std::uint32_t {
  kTsc = 1,
  kMonotonicRaw = 2,
  kExternal = 3,  ///< Supplied by a program that embeds the daemon; libcurlew cannot read it.
  /// The same as kMonotonicRaw. A daemon writes it only to continue such a page.
  kNamespacedMonotonicRaw = 4,
};

using BootId = std::array<std::uint8_t, 16>;

/// The shared memory that the daemon writes and applications read; see
/// docs/reference/clock-page.md. A zeroed page is unsynchronized.
struct alignas(64) ClockPage {
  std::uint64_t magic = 0;
  std::uint32_t version = 0;
  CounterKind counter_kind{};
  std::uint64_t ticks_per_second = 0;
  /// Hash of the version, the counter kind and the boot. 0 while the page is being reset.
  std::uint64_t counter_key = 0;
  /// Twice the newest segment's sequence number, plus 1 while its successor is being committed.
  std::uint64_t head = 0;
  std::uint64_t first_sequence = 0;   ///< Older segments belong to another run of the counter.
  std::uint64_t publish_counter = 0;  ///< A counter value that has already passed.
  /// With kWriterExitedFlag, the page answers only while it is the runtime directory's file.
  std::uint64_t writer_state = 0;
  std::array<Segment, kSegmentRingSize> segments{};

  [[nodiscard]] const Segment& get_segment(std::uint64_t sequence) const noexcept {
    return segments[sequence % kSegmentRingSize];
  }
};
static_assert(sizeof(ClockPage) == 8256);

/// The page has no answer while the device's disruption marker differs from this one.
struct VmClockRecord {
  std::uint64_t disruption_marker = 0;
  std::array<char, 248> device_path{};  ///< Ends with a zero byte.
  std::uint64_t verified_counter = 0;   ///< The markers were equal at this counter value.
};

/// `page` must be the start of a mapped page file. The record shares a memory page with its end.
[[nodiscard]] inline const VmClockRecord& get_vmclock_record(const ClockPage& page) noexcept {
  return *reinterpret_cast<const VmClockRecord*>(&page + 1);
}

/// The page has no answer while this boot has been suspended for longer than the writer knows.
struct SuspendRecord {
  std::int64_t suspended_ns = 0;       ///< CLOCK_BOOTTIME minus CLOCK_MONOTONIC.
  std::uint64_t verified_counter = 0;  ///< That was still the total at this counter value.
  /// The record is void from this segment on, because a writer of an earlier release ignores it.
  std::uint64_t end_sequence = 0;
};

/// As get_vmclock_record(). The record is zero if the file ends before it.
[[nodiscard]] inline const SuspendRecord& get_suspend_record(const ClockPage& page) noexcept {
  return *reinterpret_cast<const SuspendRecord*>(&get_vmclock_record(page) + 1);
}

/// Where the last writer had the page. Without a writer, the same file has no answer elsewhere.
struct LocationRecord {
  std::uint64_t file_hash = 0;  ///< Of its device and inode; 0 if the location is unknown.
  std::uint64_t path_hash = 0;  ///< Of its path from the root of its file system.
};

/// As get_suspend_record().
[[nodiscard]] inline const LocationRecord& get_location_record(const ClockPage& page) noexcept {
  return *reinterpret_cast<const LocationRecord*>(&get_suspend_record(page) + 1);
}

/// The operator's last consent to a backward jump, which also ends the order with older files.
struct ConsentRecord {
  std::uint64_t counter_key = 0;  ///< Of the page at that time; 0 if there was no consent.
  std::uint64_t counter = 0;
};

/// As get_suspend_record().
[[nodiscard]] inline const ConsentRecord& get_consent_record(const ClockPage& page) noexcept {
  return *reinterpret_cast<const ConsentRecord*>(&get_location_record(page) + 1);
}

inline constexpr std::size_t kClockPageFileSize = sizeof(ClockPage) + sizeof(VmClockRecord) +
                                                  sizeof(SuspendRecord) + sizeof(LocationRecord) +
                                                  sizeof(ConsentRecord);

/// A running writer replaces an answering segment within 1.5 s, which is sooner than this at up to
/// 5.7 GHz. No writer may be watching for a suspend under an older segment.
inline constexpr std::uint64_t kMaxInlineAgeTicks = std::uint64_t{1} << 33;

/// The checks of Clock::read() cover a thread's further reads in the same aligned period of this
/// length: at most 66 us. The counter runs for much longer while a suspend freezes and thaws the
/// threads.
inline constexpr std::uint64_t kInlineReadTicks = std::uint64_t{1} << 16;

/// Compares counter values modulo 2^64.
[[nodiscard]] constexpr bool is_counter_before(std::uint64_t left, std::uint64_t right) noexcept {
  return static_cast<std::int64_t>(left - right) < 0;
}

struct NoWork {
  void operator()(std::uint64_t /*ticks*/) const noexcept {}
};

struct NoMarker {
  const std::uint64_t* operator()() const noexcept { return nullptr; }
};

/// The common case of a read: the newest segment is recent and answers, no commit is in progress
/// and the writer has not exited. Returns false otherwise.
/// `counter.read_ticks()` must follow earlier loads, and
/// `counter.order_load()` must return its argument such that a load from it follows the counter
/// read. `overlapped_work(ticks)` runs while the counter read is in flight, and adds no latency.
/// `get_marker()` returns the mapped disruption marker of the page's VMClock, or nullptr.
template <typename Memory = SharedMemory, typename Counter, typename Work = NoWork,
          typename GetMarker = NoMarker>
[[nodiscard, gnu::always_inline]] inline bool try_read_stamp(
    const ClockPage& page, std::uint64_t counter_key, const Counter& counter, Stamp& stamp,
    const Work& overlapped_work = {}, const GetMarker& get_marker = {}) noexcept {
  const std::uint64_t head = Memory::load(page.head);
  if (Memory::load(page.counter_key) != counter_key) [[unlikely]] {
    return false;
  }
  const std::uint64_t ticks = counter.read_ticks();
  overlapped_work(ticks);
  const Segment& segment = page.get_segment(head / 2);
  const auto is_page_unchanged = [&]() __attribute__((always_inline)) {
    if (Memory::load(counter.order_load(page.head, ticks)) != (head & ~std::uint64_t{1}))
        [[unlikely]] {
      return false;
    }
    const std::uint64_t writer_state = Memory::load(page.writer_state);
    if (writer_state < kWriterExitedFlag) [[likely]] {
      return true;
    }
    // The writer ends the segment before it accepts a new marker, which the last load detects.
    const std::uint64_t* marker = get_marker();
    return (writer_state & kWriterExitedFlag) == 0 && marker != nullptr &&
           Memory::load(*marker) == Memory::load(get_vmclock_record(page).disruption_marker) &&
           Memory::load(page.head) == head;
  };
  const std::uint64_t age_ticks = ticks - Memory::load(segment.start_counter);
  if (age_ticks >= kMaxInlineAgeTicks) [[unlikely]] {
    return false;
  }
  return evaluate_stamp<Memory>(segment, age_ticks, stamp, is_page_unchanged);
}

}  // namespace curlew
