#pragma once

#include <cstdint>

#include "client/recorded_span.h"
#include "curlew/clock_page.h"
#include "ntp/server_responder.h"

namespace curlew {

/// When a request passed through a relay, by the counter of its clock page.
struct RelayTiming {
  /// Not before the request's arrival, and not after `transmit_counter`.
  std::uint64_t receive_counter = 0;
  /// Not after the reply's departure.
  std::uint64_t transmit_counter = 0;
};

/// Returns what a relay replies. `segment` is a private copy of the one that applies at
/// `timing.transmit_counter`, on a page with `counter_key`. Does no I/O.
///
/// Each timestamp is within `root_dispersion` of every time in the proved interval at its counter
/// value. The reading is unsynchronized if that distance is over 1 ms, if the segment has no answer
/// or no RelayState, or if a reply would deny a leap second that the daemon has not denied.
[[nodiscard]] ReferenceReading make_relay_reading(const Segment& segment, std::uint64_t counter_key,
                                                  const RelayTiming& timing);

/// The same from the span that contains `timing.transmit_counter`.
[[nodiscard]] ReferenceReading make_relay_reading(const RecordedSpan& span,
                                                  std::uint64_t counter_key,
                                                  const RelayTiming& timing);

/// The same from the ring of `page`, for a `timing.transmit_counter` that has passed.
[[nodiscard]] ReferenceReading make_relay_reading(const ClockPage& page, const RelayTiming& timing);

}  // namespace curlew
