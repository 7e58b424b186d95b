#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "audit/failure_cause.h"
#include "audit/period_set.h"
#include "history/history_block.h"

// Follows a relay's contradictions to the hosts that polled it. A host's time is in doubt where
// more than f of its votes were faulty within kLiarWindow, and a contradicted relay is one of them.

namespace curlew {

struct HostEvidence;

/// A period in which a host that has relays polled one source.
struct SourceUse {
  /// Equal for the sources of one group.
  std::string vote;
  std::string address;
  /// Unset if the source is not a relay.
  std::optional<std::uint32_t> relay_tag;
  /// Whether the host found its time to be wrong.
  bool is_falseticker = false;
  /// The declared round trip, or zero if the host has disproved it.
  Duration trusted_round_trip{};
  /// Whether any host has disproved that, as FleetEvidence finds.
  bool has_false_declaration = false;
  std::uint32_t liar_count = 0;
  Period period;
};

/// What one history shows about its host as a relay, and as a client of relays.
class RelayTracker {
 public:
  /// `period` is that of `block`.
  void add_block(const HistoryBlock& block, const Period& period);

  /// The tags of the boots in which the host was a relay.
  [[nodiscard]] const std::set<std::uint32_t>& get_own_tags() const { return own_tags_; }
  [[nodiscard]] const std::vector<SourceUse>& get_uses() const { return uses_; }

 private:
  void add_own_tags(const CounterIdentity& identity);

  std::set<std::uint32_t> own_tags_;
  std::vector<SourceUse> uses_;
  /// By server index in the last block: the index of its use.
  std::vector<std::size_t> use_indexes_;
};

using PeriodsByCause = std::map<FailureCause, PeriodSet>;

/// When the relays of a fleet, and the servers that they polled, may have been wrong.
class RelayEvidence {
 public:
  /// `relay` has the contradictions that the other hosts' evidence causes too.
  void add_relay(const HostEvidence& relay);

  /// Returns the served times of a host that are in doubt. Those with the cause kFalseDeclarations
  /// still have the bound without declarations, in which such relays are silent. Thread-safe.
  [[nodiscard]] PeriodsByCause find_doubted_periods(std::span<const SourceUse> uses) const;

 private:
  [[nodiscard]] PeriodSet find_excess_faults(std::span<const SourceUse> uses,
                                             bool includes_declarations) const;

  std::map<std::uint32_t, PeriodsByCause> contradictions_by_tag_;
  std::map<std::string, PeriodSet> steps_by_address_;
};

}  // namespace curlew
