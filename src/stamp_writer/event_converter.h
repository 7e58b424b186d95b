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

  [[nodiscard]] const stamp_format::ReferencePoint& get_first_reference() const {
    return first_reference_;
  }

  /// Returns the latest estimate, which has no value until its rate is as precise as it gets.
  [[nodiscard]] stamp_format::ReferencePoint get_refined_reference() const;

 private:
  void sample_clock(ClockFollower* clock);
  /// Sets `clock_id` if the result is a monotonic read.
  stamp_format::RecordedEvent convert_counter(const BufferedEvent& event, std::uint32_t& clock_id);

  stamp_format::PayloadEncoder encoder_;
  std::vector<stamp_format::RecordedEvent> converted_events_;
  ClockFollower* sampled_clock_ = nullptr;  ///< Its sample follows the events of this block.
  stamp_format::ReferencePoint first_reference_;
  stamp_format::ReferencePoint latest_reference_;
};

}  // namespace curlew
