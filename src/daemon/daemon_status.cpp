#include "daemon/daemon_status.h"

#include <tuple>

#include "common/field_codec.h"
#include "estimator/exchange.h"

namespace curlew {
namespace {

// Each overload lists a structure's fields in stored order, for both the encoder and the decoder.

void visit_fields(MaybeConst<Bound> auto& bound, auto& visitor) {
  visitor(bound.counter, bound.earliest, bound.latest, bound.min_rate, bound.max_rate,
          bound.rate_change_limit_ppb_per_s, bound.fresh_until, bound.route_compensated);
}
void visit_fields(MaybeConst<Estimate> auto& estimate, auto& visitor) {
  visitor(estimate.time, estimate.rate, estimate.bound);
}
void visit_fields(MaybeConst<CalibrationSummary> auto& summary, auto& visitor) {
  visitor(summary.sequence, summary.rate);
}
void visit_fields(MaybeConst<HostProgress> auto& progress, auto& visitor) {
  visitor(progress.request_count, progress.exchange_count, progress.dropped_packet_count,
          progress.failed_save_count, progress.loaded_calibration, progress.saved_calibration,
          progress.first_published_rate);
}
void visit_fields(MaybeConst<Alarm> auto& alarm, auto& visitor) {
  visitor(alarm.kind, alarm.is_active, alarm.message);
}
void visit_fields(MaybeConst<SourceDiagnostics> auto& source, auto& visitor) {
  visitor(source.verdict, source.earliest, source.latest, source.min_round_trip,
          source.route_compensated);
}
void visit_fields(MaybeConst<ReplyCounts> auto& counts, auto& visitor) {
  std::apply(visitor, counts);
}
void visit_fields(MaybeConst<GrandmasterStatus> auto& grandmaster, auto& visitor) {
  visitor(grandmaster.identity, grandmaster.clock_class);
}
void visit_fields(MaybeConst<ServerStatus> auto& server, auto& visitor) {
  visitor(server.name, server.verdict, server.reason, server.diagnostics, server.offset,
          server.last_exchange_age, server.poll_interval, server.request_count,
          server.exchange_count, server.dropped_packet_count, server.reply_counts, server.stratum);
}
void visit_fields(MaybeConst<HostStatus> auto& host, auto& visitor) {
  visitor(host.limit, host.estimate, host.local_rate, host.baseline_rate, host.baseline_span,
          host.tolerated_liar_count, host.contradiction_count, host.pending_leap_time,
          host.pending_leap_direction, host.last_save_age, host.progress, host.active_alarms,
          host.servers);
}
void visit_fields(MaybeConst<BoundTerms> auto& terms, auto& visitor) {
  visitor(terms.path, terms.root_distance, terms.rate_uncertainty);
}
void visit_fields(MaybeConst<LinkStatus> auto& link, auto& visitor) {
  visitor(link.address, link.error);
}
void visit_fields(MaybeConst<DaemonStatus> auto& status, auto& visitor) {
  visitor(status.process_id, status.start_time, status.update_time, status.counter_name,
          status.ticks_per_second, status.has_synchronized, status.host, status.links,
          status.output_errors);
}

void visit_extension(MaybeConst<DaemonStatus> auto& status, std::uint32_t version, auto& visitor) {
  visitor(status.program_version, status.reload_count, status.reload_error,
          status.host.bound_terms);
  if (version == 2) {
    std::string ignored_advice;
    visitor(ignored_advice);
  } else {
    visitor(status.tolerance);
  }
  for (auto& server : status.host.servers) {
    visitor(server.reference_id, server.root_distance, server.min_delays.forward,
            server.min_delays.reverse, server.declaration_state);
    if (version > 2) {
      visitor(server.vote_index, server.diagnostics.forward_queueing,
              server.diagnostics.reverse_queueing, server.diagnostics.route_increase);
    }
  }
  if (version > 2) {
    for (auto& link : status.links) {
      auto& use = link.hardware_timestamps;
      visitor(use.has_send, use.has_receive, use.reply_count, use.send_count, use.receive_count);
    }
  }
  if (version > 3) {
    visitor(status.freeze_detection);
  }
  if (version > 4) {
    for (auto& server : status.host.servers) {
      visitor(server.kind, server.grandmaster);
    }
  }
  if (version > 5) {
    visitor(status.site, status.min_delay_increase);
    for (auto& link : status.links) {
      visitor(link.faults);
    }
  }
}

struct StatusFormat : PathFaultFormat {
  // With these limits, every payload fits in a slot of the status file.
  static constexpr std::size_t kMaxStringSize = 320;
  static constexpr std::size_t kMaxElementCount = kMaxServerCount;
  static_assert(kAlarmKindCount <= kMaxElementCount);

  using PathFaultFormat::is_defined;
  static bool is_defined(AlarmKind kind) {
    return static_cast<std::size_t>(kind) < kAlarmKindCount;
  }
  static bool is_defined(ServiceLimit limit) {
    return static_cast<std::size_t>(limit) < kServiceLimitCount;
  }
  static bool is_defined(ServerVerdict verdict) {
    return static_cast<std::size_t>(verdict) < kServerVerdictCount;
  }
  static bool is_defined(FreezeDetection detection) { return detection <= FreezeDetection::kNone; }
  static bool is_defined(SourceKind kind) { return kind <= SourceKind::kPhc; }
  static bool is_defined(DeclarationState state) { return curlew::is_defined(state); }
  static bool is_defined(SourceVerdict verdict) {
    return verdict <= SourceVerdict::kSelfContradictory;
  }
};

struct ExtensionFormat : StatusFormat {
  /// A reload error names a file, a key and a cause.
  static constexpr std::size_t kMaxStringSize = 1024;
};

}  // namespace

void encode_status(const DaemonStatus& status, ByteWriter& writer) {
  FieldEncoder<StatusFormat>{writer}(status);
  FieldEncoder<ExtensionFormat> encoder(writer);
  visit_extension(status, kStatusVersion, encoder);
}

std::optional<DaemonStatus> decode_status(ByteReader& reader, std::uint32_t version) {
  DaemonStatus status;
  FieldDecoder<StatusFormat> decoder(reader);
  decoder(status);
  visit_extension(status, version, decoder);
  for (std::size_t index = 0; version == 2 && index < status.host.servers.size(); ++index) {
    status.host.servers[index].vote_index = index;
  }
  if (reader.has_failed() || status.ticks_per_second == 0 ||
      status.links.size() != status.host.servers.size()) {
    return std::nullopt;
  }
  return status;
}

}  // namespace curlew
