#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "audit/span_dater.h"

namespace curlew {

/// How long an error may exceed the bound while a fresh quorum still agrees with it. See
/// journal/fleet-audit.md.
inline constexpr Duration kDetectionDelay = std::chrono::seconds{30};

/// A host's servers, and how many of them may lie.
struct PolledServers {
  std::set<std::string> addresses;
  std::uint32_t liar_count = 0;

  bool operator==(const PolledServers&) const = default;
};

/// The name of the vote of each address. The servers of one group have one vote.
using VotesByAddress = std::map<std::string, std::string>;

/// A change of a host's time that no oscillator explains, and that its servers may have made.
struct ServerStep {
  double size_ns = 0;
  /// Of `size_ns`. Unset if the size is only a lower limit.
  std::optional<double> uncertainty_ns;
  /// From the last quorum's exchanges before the step to the first proof after it, on the time
  /// scale before the step.
  Period interval;
  /// The end of the host's answers before the step.
  UnixTime previous_end;
  /// The first time after the step.
  UnixTime next_time;
  /// The served times that were wrong, on any host, if the servers stepped. The later step of a
  /// pair has the period of both. StepLog sets it.
  Period doubted_period;
  /// Those on which the time before the step may rest.
  PolledServers servers;
  /// Those that the host accepted on both sides of the step.
  VotesByAddress accepted_votes;
  /// Those that it left for other servers at the step. They may still have the earlier time.
  VotesByAddress abandoned_votes;
  /// Whether the machine would have reported a freeze.
  bool is_freeze_detectable = false;
  /// Of the block with the first proof after the step, as TenureTracker counts.
  std::uint64_t block_number = 0;
  /// Of that block's servers.
  std::size_t tenure_index = 0;
  /// The index of the step that undoes this one, or that this one undoes.
  std::optional<std::size_t> partner_index;

  /// Returns `interval` on the time scale after the step.
  [[nodiscard]] Period get_shifted_interval() const {
    return {add_to_time(interval.begin.time_since_epoch().count(), size_ns), next_time};
  }
};

/// The steps of one host, in pairs where one undoes another.
class StepLog {
 public:
  /// Two steps cancel only if their uncertainties add up to at most `max_uncertainty_ns`.
  explicit StepLog(double max_uncertainty_ns) : max_uncertainty_ns_(max_uncertainty_ns) {}

  /// Pairs `step` with the last unpaired step since end_pairing() if their sizes cancel.
  void add_step(ServerStep step);
  /// Call where a step could go unnoticed. No later step then undoes an earlier one.
  void end_pairing() { open_indexes_.clear(); }

  /// Adds the pairs of `other`, and passes its other steps to add_step() if `includes_unpaired`.
  void append_steps(const StepLog& other, bool includes_unpaired);

  [[nodiscard]] const std::vector<ServerStep>& get_steps() const { return steps_; }

 private:
  double max_uncertainty_ns_;
  std::vector<ServerStep> steps_;
  std::vector<std::size_t> open_indexes_;
};

}  // namespace curlew
