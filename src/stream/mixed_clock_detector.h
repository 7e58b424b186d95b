#pragma once

#include <algorithm>
#include <cstdint>
#include <string_view>
#include <utility>

namespace curlew {

/// Finds a capture in which some timestamps are from a NIC's clock on TAI, and the others from the
/// system clock. Its times keep jumping ahead by the TAI offset, and then resume where they were.
/// A step of the system clock or a concatenation of captures goes back once, by any amount.
class MixedClockDetector {
 public:
  static constexpr std::string_view kCause =
      "the timestamps alternate between two clocks about 37 s apart, as the system clock and a "
      "NIC's clock on TAI do with tcpdump -j adapter_unsynced; capture with -j host";

  static constexpr std::string_view kWarning =
      "the timestamps jump ahead by about 37 s and back; unless the system clock was stepped, "
      "those "
      "in between are from a NIC's clock on TAI, and their intervals are wrong";

  /// Packets are added in the order of the file.
  void add_packet(std::int64_t time_ns) {
    const std::int64_t previous_ns = last_time_ns_ < 0 ? time_ns : last_time_ns_;
    last_time_ns_ = time_ns;
    if (const std::int64_t advance_ns = time_ns - previous_ns; advance_ns >= kMinOffsetNs) {
      jump_start_ns_ = std::min(jump_start_ns_, previous_ns);
    } else if (advance_ns < -kToleranceNs) [[unlikely]] {
      // An idle time between the two packets makes the way back shorter than the offset.
      const bool is_full_offset = -advance_ns >= kMinOffsetNs;
      const bool resumes = time_ns >= std::exchange(jump_start_ns_, kNoJump) - kToleranceNs;
      if (-advance_ns <= kMaxOffsetNs && (is_full_offset || resumes)) {
        ++reversal_count_;
        has_resumed_ |= resumes;
        has_exact_excursion_ |= resumes && is_full_offset;
      }
    }
  }

  [[nodiscard]] bool has_mixed_clocks() const { return reversal_count_ >= 2 && has_resumed_; }
  /// One jump and its reversal can also be a step that was undone.
  [[nodiscard]] bool needs_warning() const { return has_exact_excursion_ && !has_mixed_clocks(); }

 private:
  /// Covers the disorder among interfaces, and one more leap second.
  static constexpr std::int64_t kToleranceNs = 1'100'000'000;
  static constexpr std::int64_t kTaiOffsetNs = 37'000'000'000;
  static constexpr std::int64_t kMinOffsetNs = kTaiOffsetNs - kToleranceNs;
  static constexpr std::int64_t kMaxOffsetNs = kTaiOffsetNs + kToleranceNs;

  static constexpr std::int64_t kNoJump = INT64_MAX;

  std::int64_t last_time_ns_ = -1;
  std::int64_t jump_start_ns_ = kNoJump;  ///< The time before a jump that has not gone back.
  std::uint64_t reversal_count_ = 0;
  bool has_resumed_ = false;
  bool has_exact_excursion_ = false;
};

}  // namespace curlew
