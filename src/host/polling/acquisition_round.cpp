#include "host/polling/acquisition_round.h"

#include <algorithm>

#include "curlew/reading.h"
#include "estimator/estimator.h"

namespace curlew {
namespace {

constexpr Duration kMaxAnswerWidth{2 * kMaxBoundNs};
/// Rate limits that are this far apart have not converged: the default envelope alone keeps those
/// of a calibrated host within 30 ppm.
constexpr double kMaxCalibratedWidthPpb = 40'000;
/// An exchange in interleaved mode is a round old when it arrives, and a quorum takes half a round.
constexpr double kExchangeAgeRoundCount = 1.5;
constexpr Duration kMinAcquisitionRound = std::chrono::milliseconds{320};
/// With a `poll_interval` up to this, regular polls calibrate the rate within seconds, so
/// `min_poll_interval` can apply.
constexpr Duration kMaxUnassistedPollInterval = std::chrono::seconds{1};

}  // namespace

std::optional<Duration> AcquisitionPolicy::find_round(const std::optional<Estimate>& estimate,
                                                      const Exchange& exchange,
                                                      const VoteTable& votes,
                                                      Duration poll_interval,
                                                      Duration min_poll_interval) {
  Duration width = estimate ? estimate->bound.latest - estimate->bound.earliest : Duration::max();
  if (width < kMaxAnswerWidth) {
    tried_servers_.reset();
  } else {
    width = std::max(exchange.get_round_trip(), Duration{}) + 2 * exchange.root_distance;
    if (width >= kMaxAnswerWidth || (tried_servers_[exchange.server_index] &&
                                     votes.count_votes(tried_servers_) <= votes.liar_count)) {
      return std::nullopt;
    }
    tried_servers_[exchange.server_index] = true;
  }
  const double rate_width_ppb = estimate
                                    ? estimate->bound.max_rate.ppb - estimate->bound.min_rate.ppb
                                    : 2 * OscillatorEnvelope{}.max_nominal_error.ppb;
  if (rate_width_ppb <= kMaxCalibratedWidthPpb) {
    return std::nullopt;
  }
  const Duration round_duration = round_to_duration(1e9 * to_nanoseconds(kMaxAnswerWidth - width) /
                                                    (kExchangeAgeRoundCount * rate_width_ppb));
  return std::max({round_duration, kMinAcquisitionRound,
                   poll_interval <= kMaxUnassistedPollInterval ? min_poll_interval : Duration{}});
}

}  // namespace curlew
