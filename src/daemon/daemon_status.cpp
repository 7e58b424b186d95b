#include "daemon/daemon_status.h"

#include <concepts>
#include <tuple>

#include "estimator/exchange.h"

namespace curlew {
namespace {

// With these limits, every payload fits in a slot of the status file.
constexpr std::size_t kMaxStringSize = 320;
constexpr std::size_t kMaxElementCount = kMaxServerCount;
static_assert(kAlarmKindCount <= kMaxElementCount);

template <typename Value, typename Plain>
concept MaybeConst = std::same_as<std::remove_const_t<Value>, Plain>;

// Each overload lists a structure's fields in stored order, for both the encoder and the decoder.

void visit_fields(MaybeConst<Bound> auto& bound, auto& visitor) {
  visitor(bound.counter, bound.earliest, bound.latest, bound.min_rate, bound.max_rate,
          bound.rate_change_limit_ppb_per_s, bound.fresh_until, bound.route_compensated);
}
void visit_fields(MaybeConst<Rate> auto& rate, auto& visitor) { visitor(rate.ppb); }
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
void visit_fields(MaybeConst<LinkStatus> auto& link, auto& visitor) {
  visitor(link.address, link.error);
}
void visit_fields(MaybeConst<DaemonStatus> auto& status, auto& visitor) {
  visitor(status.process_id, status.start_time, status.update_time, status.counter_name,
          status.ticks_per_second, status.has_synchronized, status.host, status.links,
          status.output_errors);
}

bool is_defined(AlarmKind kind) { return static_cast<std::size_t>(kind) < kAlarmKindCount; }
bool is_defined(ServiceLimit limit) { return static_cast<std::size_t>(limit) < kServiceLimitCount; }
bool is_defined(ServerVerdict verdict) {
  return static_cast<std::size_t>(verdict) < kServerVerdictCount;
}
bool is_defined(SourceVerdict verdict) { return verdict <= SourceVerdict::kSelfContradictory; }

class Encoder {
 public:
  explicit Encoder(ByteWriter& writer) : writer_(writer) {}

  void operator()(const auto&... values) { (encode_value(values), ...); }

 private:
  void encode_value(Duration duration) { writer_.write_number(duration.count()); }
  void encode_value(UnixTime time) { encode_value(time.time_since_epoch()); }
  void encode_value(CounterTime time) { encode_value(time.time_since_epoch()); }
  void encode_value(const std::string& text) {
    writer_.write_string(std::string_view(text).substr(0, kMaxStringSize));
  }

  template <typename Value>
  void encode_value(const std::optional<Value>& value) {
    encode_value(value.has_value());
    if (value) {
      encode_value(*value);
    }
  }

  template <typename Value>
  void encode_value(const std::vector<Value>& values) {
    encode_value(static_cast<std::uint8_t>(values.size()));
    for (const Value& value : values) {
      encode_value(value);
    }
  }

  template <typename Value>
  void encode_value(const Value& value) {
    if constexpr (StoredNumber<Value>) {
      writer_.write_number(value);
    } else if constexpr (std::is_scalar_v<Value>) {
      writer_.write_number(static_cast<std::uint8_t>(value));
    } else {
      visit_fields(value, *this);
    }
  }

  ByteWriter& writer_;
};

class Decoder {
 public:
  explicit Decoder(ByteReader& reader) : reader_(reader) {}

  void operator()(auto&... values) { (decode_value(values), ...); }

 private:
  std::size_t read_count(std::size_t max_count) {
    const std::size_t count = reader_.read_number<std::uint8_t>();
    reader_.require_valid(count <= max_count);
    return std::min(count, max_count);
  }

  Duration read_duration() { return Duration{reader_.read_number<std::int64_t>()}; }

  void decode_value(Duration& duration) { duration = read_duration(); }
  void decode_value(UnixTime& time) { time = UnixTime{read_duration()}; }
  void decode_value(CounterTime& time) { time = CounterTime{read_duration()}; }
  void decode_value(std::string& text) { text = reader_.read_string(); }
  void decode_value(bool& flag) { flag = read_count(1) == 1; }

  template <typename Value>
  void decode_value(std::optional<Value>& value) {
    if (read_count(1) == 1) {
      decode_value(value.emplace());
    }
  }

  template <typename Value>
  void decode_value(std::vector<Value>& values) {
    values.resize(read_count(kMaxElementCount));
    for (Value& value : values) {
      decode_value(value);
    }
  }

  template <typename Value>
  void decode_value(Value& value) {
    if constexpr (StoredNumber<Value>) {
      value = reader_.read_number<Value>();
    } else if constexpr (std::is_enum_v<Value>) {
      value = static_cast<Value>(reader_.read_number<std::uint8_t>());
      reader_.require_valid(is_defined(value));
    } else {
      visit_fields(value, *this);
    }
  }

  ByteReader& reader_;
};

}  // namespace

void encode_status(const DaemonStatus& status, ByteWriter& writer) { Encoder{writer}(status); }

std::optional<DaemonStatus> decode_status(ByteReader& reader) {
  DaemonStatus status;
  Decoder{reader}(status);
  if (reader.has_failed() || status.ticks_per_second == 0 ||
      status.links.size() != status.host.servers.size()) {
    return std::nullopt;
  }
  return status;
}

}  // namespace curlew
