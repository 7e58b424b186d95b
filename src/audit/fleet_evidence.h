#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "audit/declaration_tracker.h"
#include "audit/relay_evidence.h"

namespace curlew {

/// A host's servers, and how many of them may lie.
struct PolledServers {
  std::set<std::string> addresses;
  std::uint32_t liar_count = 0;

  bool operator==(const PolledServers&) const = default;
};

/// A change of a host's time that no oscillator explains, and that its servers may have made.
struct ServerStep {
  double size_ns = 0;
  /// Covers the last answer before the step and the first after it.
  Period interval;
  /// The served times that were wrong if the servers stepped.
  Period doubted_period;
  /// Those that the host had on both sides.
  PolledServers servers;
};

/// A period in which the host would have noticed any step larger than `max_hidden_step_ns`, and
/// noticed none.
struct StablePeriod {
  Period period;
  double max_hidden_step_ns = 0;
};

/// A period in which a host had one set of servers.
struct ServerTenure {
  PolledServers servers;
  Period period;
  std::vector<StablePeriod> stable_periods;
};

/// What one history shows that concerns other hosts, and what their evidence can apply to.
struct HostEvidence {
  std::vector<ServerStep> steps;
  std::vector<ServerTenure> tenures;
  /// Only those that the host measured.
  std::vector<DeclarationDisproof> disproofs;
  /// Only those that it has not disproved.
  std::vector<RecordedUse> uses;
  /// See RelayTracker. Only a relay has `contradicted_periods`.
  std::set<std::uint32_t> relay_tags;
  PeriodsByCause contradicted_periods;
  std::vector<SourceUse> source_uses;
};

/// What other histories show about one host.
struct ExternalEvidence {
  /// The ServerStep::interval ends of the host's steps forward that its servers did not make.
  std::set<UnixTime> freeze_times;
  /// Its served times that the steps of other hosts put in doubt.
  PeriodSet stepped_periods;
  std::vector<DeclarationDisproof> disproofs;
  /// See RelayEvidence::find_doubted_periods().
  PeriodsByCause relayed_periods;

  [[nodiscard]] bool is_empty() const {
    return freeze_times.empty() && stepped_periods.is_empty() && disproofs.empty() &&
           relayed_periods.empty();
  }
};

/// Compares the evidence of a fleet's hosts. Thread-safe.
class FleetEvidence {
 public:
  /// Keeps `hosts`.
  explicit FleetEvidence(std::span<const HostEvidence> hosts);

  /// `host` is an element of the constructor's `hosts`.
  [[nodiscard]] ExternalEvidence find_external_evidence(const HostEvidence& host) const;

 private:
  struct RecordedStep {
    const HostEvidence* host;
    const ServerStep* step;
  };

  /// The steps that no other host refutes, by their servers' addresses.
  std::map<std::set<std::string>, std::vector<RecordedStep>> steps_by_addresses_;
  std::set<const ServerStep*> refuted_steps_;
  /// The latest disproof of each address and declared round trip.
  std::map<std::pair<std::string, Duration>, UnixTime> disproof_times_;
};

}  // namespace curlew
