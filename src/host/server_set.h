#pragma once

#include <algorithm>
#include <cstddef>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "host/calibration.h"
#include "host/host_settings.h"
#include "host/host_status.h"
#include "host/identity/vote_table.h"
#include "host/polling/path_poller.h"
#include "host/polling/request_backoff.h"
#include "ntp/client_association.h"
#include "ntp/relay_identity.h"

namespace curlew {

/// The protocol state of one configured server.
struct ServerState {
  ServerState(const HostSettings& host_settings, std::size_t server_index)
      : backoff(host_settings.poll_interval, server_index),
        poller(host_settings.get_max_request_count(host_settings.servers[server_index])),
        ptp_source(make_ptp_source(host_settings.servers[server_index].kind,
                                   host_settings.servers[server_index].ptp)),
        association(host_settings.servers[server_index].association),
        settings(host_settings.servers[server_index]) {}

  [[nodiscard]] PollPlan get_poll_plan() const {
    return backoff.has_rate_limit() || is_duplicate ||
                   (ptp_source && !ptp_source->allows_fast_polls())
               ? PollPlan{}
               : poller.get_plan();
  }

  void discard_requests() {
    association.discard_requests();
    if (ptp_source) {
      ptp_source->discard_requests();
    }
  }

  [[nodiscard]] bool has_fresh_exchange(CounterTime now) const;

  RequestBackoff backoff;
  PathPoller poller;
  std::optional<CounterTime> last_exchange;
  /// The poll interval at `last_exchange`. A later kiss code does not prolong that exchange.
  Duration exchange_poll_interval{};
  std::uint64_t exchange_count = 0;
  std::uint8_t stratum = 0;
  std::uint32_t reference_id = 0;
  /// is_local_reference() of the two fields above.
  bool has_local_reference = false;
  bool is_duplicate = false;
  /// Of the last measurement.
  bool is_fed_by_curlew = false;
  /// Whether reject_derived_source() dropped the last valid reply.
  bool is_derived_source = false;
  /// Of `settings.min_delays`. It is a copy of the timekeeper's, which outlasts reloads and
  /// restarts.
  DeclarationState declaration_state = DeclarationState::kTrusted;
  /// A copy of DeclarationMonitor::is_residence_suspicion(), which outlasts a change of the path.
  bool is_residence_suspicion = false;
  /// If it is set, `association` and `backoff` are unused.
  std::unique_ptr<PtpSource> ptp_source;
  ClientAssociation association;
  ServerSettings settings;
  /// Of the last measurement, after `max_error`.
  std::optional<Duration> root_distance;
  /// Set if the last reply was outside `settings.healthy_state`.
  std::optional<AdvertisedError> unhealthy_reply;
  /// Set if the last measurement of `ptp_source` was dropped for being this far ahead.
  std::optional<std::chrono::seconds> time_scale_error;
  /// The start of its measurements that no served time has checked for such an error.
  std::optional<CounterTime> unchecked_since;
  /// The earliest time at which those measurements may be invalidated.
  CounterTime next_retraction_time = CounterTime::min();
  std::uint64_t dropped_packet_count = 0;
  std::optional<CounterTime> last_drop;
  ReplyStatus last_drop_reason{};
  /// Set while every review has found the server to be an outlier.
  std::optional<CounterTime> outlier_since;
  /// The last verdict on its exchanges. It outlasts a reload until the next exchange, or 30 s of
  /// silence.
  SourceVerdict reviewed_verdict = SourceVerdict::kSilent;
  std::optional<std::uint64_t> exchange_count_at_reload;
  /// In use; empty until the name resolves.
  std::string address;
  /// The rate limits of the name's former addresses, to which a rotating lookup may return.
  std::map<std::string, RequestBackoff> former_backoffs;
};

/// Tracks which servers may be polled, and why the others may not.
class ServerSet {
 public:
  ServerSet(const HostSettings& settings, std::vector<SavedServer> saved_servers);

  /// A server keeps its state if its name or address, its source address and its association stay
  /// the same. Returns whether any server is new or has moved. Call set_identities() next.
  bool reconfigure(const HostSettings& settings, std::vector<SavedServer> saved_servers);

  [[nodiscard]] ServerState& get_server(std::size_t server_index) { return servers_[server_index]; }
  [[nodiscard]] std::size_t get_server_count() const { return servers_.size(); }

  /// Returns whether a request may be sent at `now`, and if so counts it as sent.
  [[nodiscard]] bool admit_request(std::size_t server_index, RequestKind kind, CounterTime now) {
    ServerState& server = servers_[server_index];
    if (kind == RequestKind::kConfirmation || kind == RequestKind::kLeapVote) {
      return !server.is_duplicate && server.backoff.get_min_interval() == Duration::zero() &&
             (kind == RequestKind::kLeapVote || !server.poller.is_reply_outstanding());
    }
    if (kind != RequestKind::kRegular) {
      return server.get_poll_plan() != PollPlan{} && !server.poller.is_reply_outstanding();
    }
    return !server.is_duplicate && !server.poller.skip_regular_poll() &&
           (server.ptp_source || server.backoff.admit_request(now));
  }

  /// Drops a measurement of a server that a Curlew host feeds, unless an independent server answers
  /// too. Hosts that feed each other would otherwise keep a fresh quorum without any reference.
  void reject_timing_loop(std::size_t server_index, ReplyResult& reply, CounterTime now) {
    if (reply.status == ReplyStatus::kMeasured) {
      servers_[server_index].is_fed_by_curlew = reply.measurement.is_fed_by_curlew;
      if (reply.measurement.is_fed_by_curlew && !has_independent_server(now)) [[unlikely]] {
        reply.status = ReplyStatus::kUnsynchronized;
      }
    }
  }

  /// For a relay: drops a reply whose time may come from a relay or from another Curlew host.
  void reject_derived_source(std::size_t server_index, ReplyResult& reply) {
    if (is_drop_reason(reply.status)) {
      return;
    }
    servers_[server_index].is_derived_source =
        reply.measurement.stratum >= kRelayStratum || reply.measurement.is_fed_by_curlew;
    if (servers_[server_index].is_derived_source) {
      reply.status = ReplyStatus::kUnsynchronized;
    }
  }

  /// Drops a reply for which the server's `max_error` does not hold. Otherwise sets
  /// `root_distance` of a measurement's server.
  void apply_max_error(std::size_t server_index, ReplyResult& reply);

  /// Returns the configured poll interval, or the longer one that the server demands.
  [[nodiscard]] Duration get_poll_interval(const ServerState& server) const {
    return std::max(poll_interval_, server.backoff.get_min_interval());
  }

  /// Returns get_poll_interval(), or the longer time for which the server's exchanges may wait.
  [[nodiscard]] Duration get_exchange_interval(const ServerState& server) const {
    return std::max(
        get_poll_interval(server),
        server.ptp_source ? server.ptp_source->get_min_measurement_interval() : Duration{});
  }

  /// Returns whether more of `votes` than may lie have a fresh exchange with a local reference,
  /// given that the server `local_index` has one.
  [[nodiscard]] bool has_local_quorum(const VoteTable& votes, std::size_t local_index,
                                      CounterTime now) const;

  /// Counts a packet, and adapts that server's backoff only.
  void record_reply(std::size_t server_index, const ReplyResult& reply, CounterTime now);

  /// A server with a new address forgets what the old one told it.
  void set_identities(std::span<const ServerIdentity> identities);

  [[nodiscard]] std::vector<SavedServer> save_servers(
      std::span<const ServerIdentity> identities) const;
  /// Returns the distrusted declarations of the paths that were removed last.
  [[nodiscard]] std::vector<SavedServer> list_former_distrust() const;

  /// Call every few seconds with the estimator's `sources`.
  void review_verdicts(std::span<const SourceDiagnostics> sources, CounterTime now);

  /// Rejects the replies to all earlier requests, and forgets their counter values.
  void handle_counter_discontinuity();

  /// Completes `status`, whose `diagnostics` are already set.
  void fill_status(std::size_t server_index, CounterTime now, ServerStatus& status) const;

 private:
  [[nodiscard]] bool has_independent_server(CounterTime now) const;
  void restore_disproof(ServerState& server) const;
  void replace_backoff(std::size_t server_index, const ServerIdentity& identity);
  void set_address(std::size_t server_index, const ServerIdentity& identity);

  std::vector<ServerState> servers_;
  Duration poll_interval_{};
  /// Of the previous configuration.
  std::vector<SavedServer> saved_servers_;
};

}  // namespace curlew
