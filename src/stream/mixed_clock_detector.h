#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string_view>
#include <utility>
#include <vector>

#include "audit/clock_step_index.h"

namespace curlew {

/// Finds a capture in which some timestamps are from a NIC's clock on TAI, and the others from the
/// system clock. Its times go back by the TAI offset, less any idle time, without a step of the
/// system clock. No timestamp shows which clock it is from, so the result applies to all packets.
class MixedClockDetector {
 public:
  static constexpr std::string_view kTaiWarning =
      "the last timestamp is 3 to 38 s after the file's modification time; if the timestamps are "
      "from a NIC's clock on TAI, as with tcpdump -j adapter_unsynced, every time is 37 s late, so "
      "capture with -j host";

  /// Packets are added in the order of the file.
  void add_packet(std::size_t interface_index, std::int64_t time_ns) {
    if (interface_index >= last_times_ns_.size()) [[unlikely]] {
      last_times_ns_.resize(interface_index + 1, -1);
    }
    const std::int64_t interface_ns = std::exchange(last_times_ns_[interface_index], time_ns);
    const std::int64_t previous_ns = last_time_ns_ < 0 ? time_ns : last_time_ns_;
    last_time_ns_ = time_ns;
    if (const std::int64_t advance_ns = time_ns - previous_ns; advance_ns >= kMinOffsetNs) {
      open_jump_ = open_jump_.value_or(Jump{previous_ns, time_ns});
    } else if (advance_ns < -kToleranceNs) [[unlikely]] {
      // An idle time between the two packets makes the reversal shorter than the offset. Between
      // interfaces, a stall of the capturing program gives a short one too.
      const std::optional<Jump> jump = std::exchange(open_jump_, std::nullopt);
      if (-advance_ns >= kMinOffsetNs || (jump && time_ns >= jump->from_ns - kToleranceNs) ||
          interface_ns == previous_ns) {
        add_reversal({previous_ns, time_ns}, jump);
        return;
      }
    }
    if (interface_ns - time_ns > kToleranceNs) [[unlikely]] {
      add_reversal({interface_ns, time_ns}, std::nullopt);
    }
  }

  /// Returns why no packet may get an interval. `steps` is from the history of the capture's host.
  [[nodiscard]] std::optional<std::string_view> find_refusal_cause(
      const ClockStepIndex& steps, std::optional<std::int64_t> modification_ns) const {
    if (has_mixed_clocks(steps)) {
      return "the timestamps go back by 1.1 to 38 s, and the history has no such step, so they may "
             "be from two clocks: the system clock, and a NIC's clock on TAI with tcpdump -j "
             "adapter_unsynced; capture with -j host, or sort a concatenated capture with "
             "reordercap";
    }
    // An FTP listing rounds the time down to the minute.
    if (modification_ns && may_be_tai(steps, modification_ns) &&
        last_time_ns_ - *modification_ns >= kMinRefusedLeadNs &&
        *modification_ns % kMinuteNs != 0) {
      return "the last timestamp is 30 to 38 s after the file's modification time, as if the "
             "timestamps are from a NIC's clock on TAI and 37 s late; capture with -j host, or "
             "touch "
             "the file if they are system times";
    }
    return std::nullopt;
  }

  /// Returns whether the last timestamp follows the file's modification time as TAI would. That is
  /// no proof: a copy of a growing file, a rounded time and a file server's clock do the same.
  [[nodiscard]] bool may_be_tai(const ClockStepIndex& steps,
                                std::optional<std::int64_t> modification_ns) const {
    const std::int64_t file_time_ns = modification_ns.value_or(last_time_ns_);
    const std::int64_t lead_ns = last_time_ns_ - file_time_ns;
    return lead_ns >= kMinLeadNs && lead_ns <= kMaxOffsetNs &&
           !steps.is_sampled_step(last_time_ns_, file_time_ns);
  }

 private:
  struct Jump {
    std::int64_t from_ns = 0;
    std::int64_t to_ns = 0;
  };

  void add_reversal(const Jump& reversal, const std::optional<Jump>& preceding_jump) {
    if (reversal.from_ns - reversal.to_ns <= kMaxOffsetNs &&
        reversals_.size() < kMaxReversalCount) {
      reversals_.push_back(reversal);
      reversed_jump_ = preceding_jump;
    }
  }

  [[nodiscard]] bool has_mixed_clocks(const ClockStepIndex& steps) const {
    // The history may explain one jump and its reversal by an unsampled step. Every packet between
    // them then gets no interval, which is also right for TAI.
    if (reversals_.size() == 1 && reversed_jump_ && !open_jump_ && last_times_ns_.size() == 1 &&
        steps.may_hide_forward_step(reversed_jump_->to_ns, reversals_[0].to_ns)) {
      return false;
    }
    return reversals_.size() == kMaxReversalCount ||
           !std::ranges::all_of(reversals_, [&steps](const Jump& reversal) {
             return steps.is_sampled_step(reversal.from_ns, reversal.to_ns);
           });
  }

  /// Covers the disorder among interfaces, and one more leap second.
  static constexpr std::int64_t kToleranceNs = 1'100'000'000;
  static constexpr std::int64_t kTaiOffsetNs = 37'000'000'000;
  static constexpr std::int64_t kMinOffsetNs = kTaiOffsetNs - kToleranceNs;
  static constexpr std::int64_t kMaxOffsetNs = kTaiOffsetNs + kToleranceNs;
  /// Some archives and file systems round a modification time down to 2 s.
  static constexpr std::int64_t kMinLeadNs = 3'000'000'000;
  /// The lead of a copy of a growing file is the duration of the transfer, which is rarely this
  /// long.
  static constexpr std::int64_t kMinRefusedLeadNs = 30'000'000'000;
  static constexpr std::int64_t kMinuteNs = 60'000'000'000;
  /// Limits the memory. This many reversals count as mixed clocks, whatever the history has.
  static constexpr std::size_t kMaxReversalCount = 1000;

  std::int64_t last_time_ns_ = -1;
  std::vector<std::int64_t> last_times_ns_;  ///< Of each interface.
  std::optional<Jump> open_jump_;            ///< The first jump ahead after the last reversal.
  std::optional<Jump> reversed_jump_;        ///< The jump before the last of `reversals_`.
  std::vector<Jump> reversals_;
};

}  // namespace curlew
