#pragma once

#include <cstddef>
#include <functional>
#include <optional>

#include "curlew/reading.h"
#include "estimator/route_floors.h"
#include "host/host_status.h"
#include "host/trace.h"

namespace curlew {

struct ReplayOptions {
  /// At most get_tolerated_liar_count() of the trace's vote count.
  std::optional<std::size_t> tolerated_liars;
  RouteFloors route_floors;
  bool has_diagnostics = false;
};

struct ReplayAnswer {
  /// The query's counter value in the trace.
  CounterTime counter;
  Reading reading;
  /// As in HostStatus. Set only with ReplayOptions::has_diagnostics.
  ServiceLimit limit{};
  std::optional<Rate> baseline_rate;
};

/// Runs the production timekeeper, with no calibration, over `trace`, and reads the clock page at
/// each query. A query follows the exchanges received at the same counter.
void replay_trace(const Trace& trace, const ReplayOptions& options,
                  const std::function<void(const ReplayAnswer&)>& handle_answer);

}  // namespace curlew
