#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "estimator/detour_bound.h"
#include "estimator/quiet/quiet_path.h"
#include "estimator/vote_map.h"

namespace curlew::quiet {

/// The quiet-direction bound of docs/reference/detours.md. It sorts exchanges into blocks, votes on
/// the paths' limits, and serves them where the proved bound is too wide.
///
/// Invariant: a path that meets the assumption has limits that hold true time and its rate.
///
/// All state is relative to the counter, so it outlasts a restart of the local clock. The estimate
/// only places the blocks, and gives the rate at which the delays inside one block are compared.
class QuietBound final : public DetourBound {
 public:
  explicit QuietBound(const EstimatorSettings& settings);

  void add_exchange(const Exchange& exchange) override;
  [[nodiscard]] Bound select_bound(const Estimate& estimate,
                                   const point::ClockView& clock) override;
  void handle_lost_bound() override;
  void reconfigure(const EstimatorSettings& settings, const StateIndexes& state_indexes,
                   const point::ClockView& clock) override;
  [[nodiscard]] std::optional<point::OffsetLimits> apply_correction(
      std::span<const std::optional<MinDelays>> min_delays, CounterTime now,
      const point::ClockView& clock) override;
  void retract_proofs(std::size_t server_index, CounterTime start,
                      const point::OffsetLimits& margins_us,
                      const point::ClockView& clock) override;

  [[nodiscard]] std::unique_ptr<ClockListener> clone_listener() const override;
  void save_state(ByteWriter& writer) const override;
  void restore_state(ByteView state, const RestoreContext& context,
                     const point::ClockView& clock) override;

 private:
  /// One exchange, by direction.
  struct Sample {
    Pair times_s{};
    Pair delays_us{};
    double server_error_us = 0;

    friend void visit_fields(MaybeConst<Sample> auto& sample, auto& visitor) {
      visitor(sample.times_s[kForward], sample.times_s[kReverse], sample.delays_us[kForward],
              sample.delays_us[kReverse], sample.server_error_us);
    }
  };

  struct Server {
    QuietPath path;
    /// No proof of the path rests on larger ones.
    MinDelays min_delays;
    /// The largest of the last block.
    double error_us = 0;
    /// Of the open block, or else of the next possible one.
    std::int64_t block_index = 0;
    std::vector<Sample> samples;
    /// From the path; not saved.
    SlopeLimits slopes;

    friend void visit_tagged_fields(MaybeConst<Server> auto& server, auto&& visitor) {
      visitor(1, server.path);
      visitor(2, server.min_delays.forward);
      visitor(3, server.min_delays.reverse);
      visitor(4, server.error_us);
      visitor(5, server.block_index);
      visitor(6, server.samples);
    }
  };

  struct State {
    /// Time and offset are zero here. `origin_time` is at the start of a block.
    std::optional<CounterTime> origin_counter;
    UnixTime origin_time;
    /// Since when every answer has been proved, or since the last promotion of the successors.
    double successor_start_s = 0;
    std::vector<Server> servers;
    /// It decided which directions of `servers` were quiet.
    Duration margin{};

    friend void visit_tagged_fields(MaybeConst<State> auto& state, auto&& visitor) {
      visitor(1, state.origin_counter);
      visitor(2, state.origin_time);
      visitor(3, state.successor_start_s);
      visitor(4, state.servers);
      visitor(5, state.margin);
    }
  };

  [[nodiscard]] double get_time_s(CounterTime counter) const;
  [[nodiscard]] double get_offset_us(UnixTime time, CounterTime counter) const;
  [[nodiscard]] std::int64_t get_block_index(double time_s) const;
  [[nodiscard]] double get_margin_us() const;

  void add_estimate(const Estimate& estimate);
  void close_block(Server& server);
  void refresh_server(Server& server) const;
  void require_own_proofs(Server& server, const MinDelays& min_delays) const;
  /// Returns the paths' vote, with the margin, intersected with `proved`.
  [[nodiscard]] OffsetLimits vote_on_limits(const OffsetLimits& proved) const;
  void expire_proofs(bool is_proved_answer);

  EstimatorSettings settings_;
  VoteMap votes_;
  State state_;
  /// The proved bounds of the last seconds, oldest first.
  std::deque<OffsetLimits> proofs_;
  /// Of the last estimate. Exchanges before the first one are ignored.
  std::optional<OffsetLimits> limits_;
  double offset_us_ = 0;
  double slope_ppm_ = 0;
};

}  // namespace curlew::quiet
