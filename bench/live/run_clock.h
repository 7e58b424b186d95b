#pragma once

#include <cstdint>

#include "bench/sim/event.h"
#include "client/counter_source.h"

namespace curlew {

/// True scenario time on this machine: CLOCK_MONOTONIC_RAW plus a fixed offset.
class RunClock {
 public:
  /// The clock shows `now` at construction.
  explicit RunClock(sim::ScenarioTime now) : origin_raw_ns_(read_raw_ns() - now.count()) {}

  [[nodiscard]] sim::ScenarioTime read_time() const {
    return sim::ScenarioTime{read_raw_ns() - origin_raw_ns_};
  }

  [[nodiscard]] std::int64_t to_raw_ns(sim::ScenarioTime time) const {
    return origin_raw_ns_ + time.count();
  }

 private:
  static std::int64_t read_raw_ns() { return read_posix_clock_ns(CLOCK_MONOTONIC_RAW); }

  std::int64_t origin_raw_ns_;
};

}  // namespace curlew
