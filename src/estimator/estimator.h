#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "common/byte_stream.h"
#include "estimator/block_summary.h"
#include "estimator/diagnostics.h"
#include "estimator/estimate.h"
#include "estimator/exchange.h"
#include "estimator/route_floors.h"
#include "estimator/server_error.h"
#include "estimator/state_indexes.h"

namespace curlew {

/// Limits that the bound assumes of the oscillator.
struct OscillatorEnvelope {
  Rate max_nominal_error{500'000};
  Rate max_baseline_deviation{15'000};
  double rate_change_limit_ppb_per_s = 100;

  /// Whether it permits anything that `other` does not.
  [[nodiscard]] bool exceeds(const OscillatorEnvelope& other) const {
    return max_nominal_error > other.max_nominal_error ||
           max_baseline_deviation > other.max_baseline_deviation ||
           rate_change_limit_ppb_per_s > other.rate_change_limit_ppb_per_s;
  }

  bool operator==(const OscillatorEnvelope&) const = default;
};

struct EstimatorSettings {
  /// Number of configured servers, from 1 to kMaxServerCount.
  std::size_t server_count = 0;
  OscillatorEnvelope envelope;
  RouteFloors route_floors;
  /// At most get_tolerated_liar_count(server_count). The default follows from the votes.
  std::optional<std::size_t> tolerated_liars;
  /// For each server, the index of its vote, numbered from 0 without gaps. Servers with one vote
  /// are one fault domain, and their limits intersect. If empty, each server has its own vote.
  std::vector<std::size_t> vote_indexes;

  [[nodiscard]] std::size_t get_vote_index(std::size_t server_index) const {
    return vote_indexes.empty() ? server_index : vote_indexes[server_index];
  }

  /// Votes that `tolerated_liars` requires and no server has are silent.
  [[nodiscard]] std::size_t get_vote_count() const {
    return vote_indexes.empty()
               ? server_count
               : std::max(std::ranges::max(vote_indexes), 2 * tolerated_liars.value_or(0)) + 1;
  }

  [[nodiscard]] std::size_t get_liar_count() const {
    return tolerated_liars.value_or(get_tolerated_liar_count(get_vote_count()));
  }
};

/// What the operator states about one server, as far as the host uses it.
struct Declarations {
  MinDelays min_delays;
  std::optional<Duration> max_error;
  HealthyState healthy_state;

  bool operator==(const Declarations&) const = default;
};

/// The settings after a change that the earlier ones do not follow from.
struct Correction {
  /// By server index. Each applies to earlier exchanges too, if it is weaker than theirs.
  std::vector<Declarations> declarations;
  bool is_envelope_wider = false;
};

/// The format version of the calibration file. Only a new layout of the estimator's state needs a
/// new version, because the other fields have tags.
inline constexpr std::uint32_t kCalibrationVersion = 6;

/// How saved state relates to the running host.
struct RestoreContext {
  /// Whether the counter has run without interruption since the save.
  bool is_same_boot = false;
  CounterTime now;
  /// Refer to the saved state.
  StateIndexes saved_server_indexes;
  /// The version of the calibration file that held the state.
  std::uint32_t format_version = kCalibrationVersion;
  /// The declared delays on which the saved state may rest, by saved server index.
  std::vector<MinDelays> min_delays;
};

/// Exchanges in, estimates out. Deterministic, free of I/O, and not thread-safe.
class Estimator {
 public:
  virtual ~Estimator() = default;

  /// One server's exchanges arrive in counter_receive order. Across servers they may be out of
  /// order by a few seconds, because interleaved mode completes an exchange one poll late.
  virtual void add_exchange(const Exchange& exchange) = 0;

  /// Processes the exchanges added so far and returns the estimate at `now`, or std::nullopt if
  /// time is not bounded. `now` never decreases and is not before any added counter_receive. The
  /// bound may be wider than the limit for answers; the page reader applies that limit.
  [[nodiscard]] virtual std::optional<Estimate> update_estimate(CounterTime now) = 0;

  /// Returns the proved bound of the last update_estimate() as it is without any `min_delay` or
  /// `max_error`, or std::nullopt if time is not bounded then.
  [[nodiscard]] virtual std::optional<Bound> find_undeclared_bound() { return std::nullopt; }

  /// Whether the exchanges since the last update_estimate() move an end of the proved bound inward
  /// by more than that end's margin. Cheap enough for the packet path.
  [[nodiscard]] virtual bool can_narrow_bound(Duration /*earliest_margin*/,
                                              Duration /*latest_margin*/) const {
    return false;
  }

  /// Discards everything tied to the counter's origin and keeps the rate, as after a reboot. The
  /// next `now` may have any value.
  virtual void handle_counter_discontinuity() = 0;

  /// Starts a new bound on a counter that may have run on. What the estimator knows about liars
  /// stays, unless the next exchanges show a jump.
  virtual void discard_bound() { handle_counter_discontinuity(); }

  /// Starts a new bound after a possible leap second. What the estimator knows about liars stays,
  /// but no earlier time does.
  virtual void handle_time_scale_step() { handle_counter_discontinuity(); }

  /// Applies `settings`, and keeps everything about the servers in `state_indexes`, which has an
  /// element for each server. Returns false, with no effect, if the estimator must be replaced.
  [[nodiscard]] virtual bool reconfigure(const EstimatorSettings& /*settings*/,
                                         const StateIndexes& /*state_indexes*/) {
    return false;
  }

  /// Call after reconfigure() or restore_state() if an earlier setting no longer holds.
  virtual void apply_correction(const Correction& /*correction*/, CounterTime /*now*/) {
    handle_counter_discontinuity();
  }

  /// Undoes the effect on the bound of the server's exchanges that were sent from `counter` on.
  virtual void retract_exchanges(std::size_t /*server_index*/, CounterTime /*counter*/) {
    handle_counter_discontinuity();
  }

  /// Unless there is a bound, the next one needs as many votes as after a contradiction.
  virtual void require_full_quorum() {}

  virtual void save_state(ByteWriter& writer) const = 0;

  /// Loads the output of save_state() into a new estimator. Returns false, with the estimator
  /// unchanged, if the state is malformed. A malformed bound is only omitted.
  [[nodiscard]] virtual bool restore_state(ByteReader& reader, const RestoreContext& context) = 0;

  /// Resumes a new estimator from `rate` alone. Returns false, with no effect, if it cannot.
  [[nodiscard]] virtual bool restore_rate(Rate /*rate*/) { return false; }

  [[nodiscard]] virtual EstimatorDiagnostics get_diagnostics(CounterTime now) const = 0;

  /// Cheap enough for the packet path. An estimator that keeps no blocks returns an empty summary.
  [[nodiscard]] virtual BlockSummary get_path_summary(std::size_t /*server_index*/) const {
    return {};
  }
};

using EstimatorFactory = std::function<std::unique_ptr<Estimator>(const EstimatorSettings&)>;

/// Returns the production estimator.
[[nodiscard]] std::unique_ptr<Estimator> make_feed_forward_estimator(
    const EstimatorSettings& settings);

}  // namespace curlew
