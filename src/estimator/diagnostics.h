#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "common/units.h"

namespace curlew {

enum class SourceVerdict : std::uint8_t {
  kSilent,             ///< No exchange is recent enough to vote.
  kAccepted,           ///< Consistent with the bound and used by the estimate.
  kOutlier,            ///< Consistent with the bound, but rejected by the vote on likely intervals.
  kFalseticker,        ///< Its interval excludes the voted bound.
  kSelfContradictory,  ///< A recent exchange contradicted the same server's earlier exchanges.
};

struct SourceDiagnostics {
  SourceVerdict verdict = SourceVerdict::kSilent;
  /// The server's interval for true time at the requested counter value; unset when silent.
  std::optional<UnixTime> earliest;
  std::optional<UnixTime> latest;
  /// How much wider that interval votes, because the server's timestamps have shifted recently.
  Duration shift_margin{};
  /// Lowest round-trip time of the current route.
  std::optional<Duration> min_round_trip;
  /// The latest block's median delay above the usual lowest one of the route, in each direction.
  Duration forward_queueing{};
  Duration reverse_queueing{};
  /// How much longer the current route's round trip is than the shortest of the last day.
  Duration route_increase{};
  /// The host's bound is route_compensated, and this server supports it.
  bool route_compensated = false;
};

/// Why an estimator has no estimate.
enum class AcquisitionState : std::uint8_t {
  kAcquired,
  kNoQuorum,       ///< Too few servers have answered consistently.
  kContradiction,  ///< The vote left no point, so an assumption of the fault model is broken.
};

/// The parts of half of the causal bound's width. Each is the mean over the bound's two ends.
struct BoundTerms {
  /// One-way delay beyond the declared minimum, queueing included.
  Duration path{};
  Duration root_distance{};
  /// Growth at the rate limits since the exchanges that decide the ends.
  Duration rate_uncertainty{};
};

/// State for operators. No answer depends on it.
struct EstimatorDiagnostics {
  AcquisitionState acquisition_state = AcquisitionState::kNoQuorum;
  /// Number of detected violations of the fault model since construction.
  std::uint64_t contradiction_count = 0;
  /// Mean rate over `baseline_span`; unset before the first rate is learned or restored.
  std::optional<Rate> baseline_rate;
  Duration baseline_span{};
  /// Current rate, also while there is no estimate; unset before it is learned or restored.
  std::optional<Rate> local_rate;
  /// Unset while there is no bound.
  std::optional<BoundTerms> bound_terms;
  /// One entry for each configured server, by server index.
  std::vector<SourceDiagnostics> sources;
};

}  // namespace curlew
