#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "stamp_format/file_encoder.h"
#include "stamp_writer/clock_follower.h"
#include "stamp_writer/event_buffer.h"

namespace curlew {

/// Gives each buffered event the best time that the host has for it, and encodes the events. It
/// never waits for a disk, because the clock page keeps a counter's time for only a few seconds.
class EventConverter {
 public:
  /// Encodes a non-empty prefix of `events`, whose length is the result's event count. Only the
  /// first event of a block follows refused ones.
  /// `default_clock`, which may be null, places the events that have only the raw clock.
  [[nodiscard]] stamp_format::EncodedBlock encode_block(std::span<const BufferedEvent> events,
                                                        ClockFollower* default_clock);

  /// Returns the earliest that the current time can be, or else the estimate, or else kNoTimeNs.
  [[nodiscard]] std::int64_t read_earliest_time_ns(ClockFollower* clock);

  /// Returns whether `clock` has lost its estimate within the last seconds, as after a suspend or a
  /// freeze. The next one dates the events since then better than the previous one.
  [[nodiscard]] bool awaits_estimate(ClockFollower* clock);

  [[nodiscard]] const stamp_format::ReferencePoint& get_first_reference() const {
    return first_reference_;
  }

  /// Returns the latest estimate, which has no value until its rate is as precise as it gets.
  [[nodiscard]] stamp_format::ReferencePoint get_refined_reference() const;

 private:
  void sample_clock(ClockFollower* clock);
  /// Continues the latest estimate, also across a suspend. Requires that there is one.
  [[nodiscard]] std::int64_t extrapolate_time_ns(std::int64_t raw_ns) const;
  /// Sets `clock_id` if the result is a monotonic read.
  stamp_format::RecordedEvent convert_counter(const BufferedEvent& event, std::uint32_t& clock_id);

  stamp_format::PayloadEncoder encoder_;
  std::vector<stamp_format::RecordedEvent> converted_events_;
  ClockFollower* sampled_clock_ = nullptr;  ///< Its sample follows the events of this block.
  stamp_format::ReferencePoint first_reference_;
  stamp_format::ReferencePoint latest_reference_;
  // Results of read_suspended_ns(), at `latest_reference_` and at the last sample.
  std::int64_t reference_suspended_ns_ = 0;
  std::int64_t suspended_ns_ = 0;
  /// The raw clock at the first sample of a page without an estimate since `latest_reference_`.
  std::optional<std::int64_t> interruption_raw_ns_;
};

}  // namespace curlew
