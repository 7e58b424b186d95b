#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "audit/declaration_tracker.h"
#include "audit/relay_evidence.h"
#include "audit/step_log.h"

namespace curlew {

/// A period in which the host would have noticed any step larger than `max_hidden_step_ns`, and
/// noticed none.
struct StablePeriod {
  Period period;
  double max_hidden_step_ns = 0;
};

/// One server of a tenure.
struct PolledPath {
  std::string address;
  std::string group;
  /// The longest of its routes. The host may not notice a smaller step of this server.
  Duration round_trip{};
  /// When the host did not accept the server, as if it was silent or outvoted.
  PeriodSet rejected_periods;

  [[nodiscard]] std::string get_vote_name() const {
    return group.empty() ? address : "group " + group;
  }
};

/// A period in which a host had one set of servers.
struct ServerTenure {
  PolledServers servers;
  Period period;
  std::vector<StablePeriod> stable_periods;
  std::vector<PolledPath> paths;
  /// The longest that a segment had a fresh quorum.
  double max_fresh_ns = 0;

  /// Returns the age up to which an exchange counts for a fresh quorum. That is four polls, of
  /// which up to one has passed when a segment starts.
  [[nodiscard]] double get_max_exchange_age_ns() const { return max_fresh_ns * 4 / 3; }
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
  /// The ServerStep::next_time of the host's steps forward that its servers did not make.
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

  /// Returns `uses` with SourceUse::has_false_declaration.
  [[nodiscard]] std::vector<SourceUse> mark_false_declarations(std::vector<SourceUse> uses) const;

 private:
  struct RecordedStep {
    const HostEvidence* host;
    const ServerStep* step;
    /// That of the step, unless its partner is refuted or its pair is invalid.
    Period doubted_period;
    /// Until when its abandoned servers are in doubt. Is the start of kAllTime if they have at most
    /// f votes.
    UnixTime abandonment_end = kAllTime.begin;
  };

  void add_steps(const HostEvidence& host, std::span<const HostEvidence> hosts);
  /// Adds the freezes and the invalid pairs among the steps of `host` to `evidence`.
  void regrade_own_steps(const HostEvidence& host, ExternalEvidence& evidence) const;
  /// Returns the record that `host` has of `step`, or null.
  [[nodiscard]] const ServerStep* find_recorded_step(const HostEvidence& host,
                                                     const ServerStep& step) const;
  /// Returns whether `other` pairs `step` of `host` with a step that `host` has not recorded.
  [[nodiscard]] bool has_unrecorded_partner(const HostEvidence& host, const ServerStep& step,
                                            const HostEvidence& other) const;
  /// Returns whether more than f abandoned votes of `step` may have made `later`.
  [[nodiscard]] bool has_abandoned_servers(const ServerStep& later, const ServerStep& step) const;
  /// Returns the first time at which a record shows that the abandoned servers of `step` have
  /// stepped, or at which `host` accepts them again.
  [[nodiscard]] UnixTime find_abandonment_end(const HostEvidence& host, const ServerStep& step,
                                              std::span<const HostEvidence> hosts) const;

  /// The steps that no other host refutes, by their servers' addresses.
  std::map<std::set<std::string>, std::vector<RecordedStep>> steps_by_addresses_;
  std::set<const ServerStep*> refuted_steps_;
  /// Both steps of each pair that has_unrecorded_partner(). Its host may have begun on the wrong
  /// time, and taken the correction for the error.
  std::set<const ServerStep*> invalid_pair_steps_;
  /// The address and the declared round trip of each.
  std::set<std::pair<std::string, Duration>> disproved_declarations_;
};

}  // namespace curlew
