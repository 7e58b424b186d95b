#pragma once

#include <array>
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

enum class CounterKind : std::uint32_t {
  kTsc = 1,
  kMonotonicRaw = 2,
  kExternal = 3,  ///< Supplied by a program that embeds the daemon; libcurlew cannot read it.
  /// kMonotonicRaw from a writer in a time namespace. Readers of release 0.1.0, which do not
  /// subtract a namespace's offset, refuse this value.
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

/// Compares counter values modulo 2^64.
[[nodiscard]] constexpr bool is_counter_before(std::uint64_t left, std::uint64_t right) noexcept {
  return static_cast<std::int64_t>(left - right) < 0;
}

struct NoWork {
  void operator()(std::uint64_t /*ticks*/) const noexcept {}
};

/// The common case of a read: the newest segment answers, no commit is in progress and the writer
/// has not exited. Returns false otherwise. `counter.read_ticks()` must follow earlier loads, and
/// `counter.order_load()` must return its argument such that a load from it follows the counter
/// read. `overlapped_work(ticks)` runs while the counter read is in flight, and adds no latency.
template <typename Memory = SharedMemory, typename Counter, typename Work = NoWork>
[[nodiscard, gnu::always_inline]] inline bool try_read_stamp(
    const ClockPage& page, std::uint64_t counter_key, const Counter& counter, Stamp& stamp,
    const Work& overlapped_work = {}) noexcept {
  const std::uint64_t head = Memory::load(page.head);
  if (Memory::load(page.counter_key) != counter_key) [[unlikely]] {
    return false;
  }
  const std::uint64_t ticks = counter.read_ticks();
  overlapped_work(ticks);
  const Segment& segment = page.get_segment(head / 2);
  const auto is_page_unchanged = [&] {
    return Memory::load(counter.order_load(page.head, ticks)) == (head & ~std::uint64_t{1}) &&
           (Memory::load(page.writer_state) & kWriterExitedFlag) == 0;
  };
  return evaluate_stamp<Memory>(segment, ticks - Memory::load(segment.start_counter), stamp,
                                is_page_unchanged);
}

}  // namespace curlew
