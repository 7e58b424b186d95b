#pragma once

#include "curlew/clock.h"
#include "curlew/curlew.h"

struct curlew_clock : curlew::Clock {
  using Clock::Clock;
  using Clock::try_read_inline;

  /// Out of line, so that curlew_now() needs no stack frame.
  [[gnu::noinline, gnu::cold]] int read_stamp(curlew_stamp& stamp) const {
    const curlew::Reading reading = read();
    stamp = {reading.time_ns, reading.earliest_ns, reading.latest_ns};
    return reading.has_time() ? 0 : CURLEW_UNSYNCHRONIZED;
  }
};
