#include "host/calibration.h"

#include <cstdlib>
#include <cstring>
#include <utility>

#include "common/checksum.h"
#include "common/tagged_codec.h"
#include "estimator/exchange.h"
#include "host/positional_calibration.h"

namespace curlew {

void visit_tagged_fields(MaybeConst<Destination> auto& destination, auto&& visitor) {
  visitor(1, destination.address);
  visitor(2, destination.is_redirect);
  visitor(3, destination.last_exchange);
  visitor(4, destination.is_in_state);
}

void visit_tagged_fields(MaybeConst<ExchangeTerm> auto& term, auto&& visitor) {
  visitor(1, term.name);
  visitor(2, term.max_value);
}

void visit_tagged_fields(MaybeConst<ExchangeTerms> auto& terms, auto&& visitor) {
  visitor(1, terms.checks);
  visitor(2, terms.assumptions);
}

/// A later release's mode must not cost the ceiling, and equals no current one.
constexpr bool is_defined(RouteFloorsMode /*mode*/) { return true; }

void visit_tagged_fields(MaybeConst<RouteFloors> auto& route_floors, auto&& visitor) {
  visitor(1, route_floors.mode);
  visitor(2, route_floors.quiet_margin);
}

void visit_tagged_fields(MaybeConst<StateEpochs> auto& epochs, auto&& visitor) {
  visitor(1, epochs.bound);
  visitor(2, epochs.rate);
}

void visit_tagged_fields(MaybeConst<SavedServer> auto& server, auto&& visitor) {
  auto& identity = server.identity;
  visitor(1, identity.name);
  visitor(2, identity.configured_address);
  visitor(3, identity.source_address);
  visitor(4, identity.group);
  visitor(5, identity.address);
  visitor(6, identity.path_address);
  visitor(7, identity.vote_index);
  visitor(8, identity.is_duplicate);
  visitor(9, server.min_delays.forward);
  visitor(10, server.min_delays.reverse);
  visitor(11, server.max_error);
  visitor(12, server.declaration_state);
  visitor(13, identity.lookup.addresses);
  visitor(14, identity.lookup.redirect_addresses);
  visitor(15, identity.destinations);
  visitor(16, server.healthy_state.root_distance);
  visitor(17, server.healthy_state.stratum);
  visitor(18, server.healthy_state.max_reference_age);
  visitor(19, server.healthy_state.reference_id);
  visitor(20, server.terms);
  visitor(21, server.is_accepted);
}

/// The fields that the header lacks.
void visit_tagged_fields(MaybeConst<Calibration> auto& calibration, auto&& visitor) {
  visitor(1, calibration.counter_identity);
  visitor(2, calibration.estimator_rate);
  visitor(3, calibration.servers);
  visitor(4, calibration.tolerated_liar_count);
  visitor(5, calibration.envelope);
  visitor(6, calibration.disputed_jump);
  visitor(7, calibration.route_floors);
  visitor(8, calibration.epochs);
  visitor(9, calibration.distrusted_servers);
}

namespace {

constexpr std::uint64_t kMagic = 0x4c43'5745'4c52'5543;  // "CURLEWCL"
constexpr std::uint8_t kHasRateFlag = 1;
constexpr std::uint8_t kHasAnchorFlag = 2;
constexpr std::uint8_t kContradictedFlag = 4;
constexpr std::uint8_t kAccurateSystemClockFlag = 8;
constexpr std::uint8_t kUntraceableBoundFlag = 32;
/// Replaces a leap direction of 0 if `has_final_denial` is set.
constexpr std::int16_t kFinalDenialCode = 2;

void write_time(ByteWriter& writer, auto time) {
  writer.write_number(time.time_since_epoch().count());
}

/// Has the encoding of ByteWriter::write_sized_bytes().
void append_sized_state(const Estimator& estimator, Bytes& output) {
  ByteWriter writer(output);
  writer.write_number(std::uint32_t{0});
  const std::size_t state_offset = output.size();
  estimator.save_state(writer);
  const auto state_size = static_cast<std::uint32_t>(output.size() - state_offset);
  std::memcpy(&output[state_offset - sizeof state_size], &state_size, sizeof state_size);
}

template <typename Time>
Time read_time(ByteReader& reader) {
  const auto nanoseconds = reader.read_number<std::uint64_t>();
  reader.require_valid(std::cmp_less(nanoseconds, kTimestampLimit.count()));
  return Time{Duration{nanoseconds}};
}

bool is_valid_server(const SavedServer& server) {
  return server.identity.vote_index < kMaxServerCount &&
         std::ranges::all_of(server.identity.destinations, [](const Destination& destination) {
           const Duration counter = destination.last_exchange.time_since_epoch();
           return counter >= Duration{} && counter < kTimestampLimit;
         });
}

/// The header has the same layout in every version.
Calibration read_fields(ByteReader& reader, std::uint32_t version) {
  Calibration calibration{.format_version = version};
  calibration.sequence = reader.read_number<std::uint64_t>();
  calibration.saved_counter = read_time<CounterTime>(reader);
  calibration.ceiling = read_time<UnixTime>(reader);
  calibration.inherited_ceiling = read_time<UnixTime>(reader);
  const Rate rate{reader.read_number<double>()};
  const TimeAnchor anchor{read_time<CounterTime>(reader), read_time<UnixTime>(reader)};
  calibration.leap_state.leap_time = read_time<UnixTime>(reader);
  calibration.leap_state.offset = std::chrono::seconds{reader.read_number<std::int16_t>()};
  const auto leap_code = reader.read_number<std::int16_t>();
  calibration.has_final_denial = leap_code == kFinalDenialCode;
  calibration.leap_state.direction = calibration.has_final_denial ? 0 : leap_code;
  reader.require_valid(std::abs(calibration.leap_state.direction) <= 1);
  const auto flags = reader.read_number<std::uint8_t>();
  if ((flags & kHasRateFlag) != 0) {
    calibration.rate = rate;
  }
  if ((flags & kHasAnchorFlag) != 0) {
    calibration.anchor = anchor;
  }
  calibration.is_contradicted = (flags & kContradictedFlag) != 0;
  calibration.is_untraceable = (flags & kUntraceableBoundFlag) != 0;
  calibration.has_accurate_system_clock = (flags & kAccurateSystemClockFlag) != 0;
  if (version <= kLastPositionalCalibrationVersion) {
    read_positional_fields(reader, flags, calibration);
  } else {
    reader.require_valid(TaggedDecoder::decode_message(reader.read_sized_bytes(), calibration));
  }
  // A later release may permit more servers, which must not cost the ceiling.
  if (version > kCalibrationVersion && calibration.servers.size() > kMaxServerCount) {
    calibration.servers.clear();
  }
  reader.require_valid(calibration.disputed_jump >= Duration{} &&
                       calibration.disputed_jump < kTimestampLimit &&
                       calibration.servers.size() <= kMaxServerCount &&
                       std::ranges::all_of(calibration.servers, is_valid_server));
  const ByteView state = reader.read_sized_bytes();
  calibration.estimator_state.assign(state.begin(), state.end());
  return calibration;
}

}  // namespace

std::vector<SavedServer> select_distrusted_servers(const std::vector<SavedServer>& servers) {
  std::vector<SavedServer> distrusted_servers;
  for (const SavedServer& server : servers) {
    if (server.declaration_state != DeclarationState::kTrusted) {
      distrusted_servers.push_back(
          {.identity = {.name = server.identity.name,
                        .configured_address = server.identity.configured_address,
                        .source_address = server.identity.source_address,
                        .address = server.identity.address},
           .min_delays = server.min_delays,
           .declaration_state = server.declaration_state});
    }
  }
  return distrusted_servers;
}

void encode_calibration(const Calibration& calibration, Bytes& output, const Estimator* estimator) {
  output.clear();
  ByteWriter writer(output);
  const TimeAnchor anchor = calibration.anchor.value_or(TimeAnchor{});
  writer.write_number(kMagic);
  writer.write_number(kCalibrationVersion);
  writer.write_number(calibration.sequence);
  write_time(writer, calibration.saved_counter);
  write_time(writer, calibration.ceiling);
  write_time(writer, calibration.inherited_ceiling);
  writer.write_number(calibration.rate.value_or(Rate{}).ppb);
  write_time(writer, anchor.counter);
  write_time(writer, anchor.time);
  write_time(writer, calibration.leap_state.leap_time);
  writer.write_number(
      static_cast<std::int16_t>(calibration.leap_state.offset / std::chrono::seconds{1}));
  writer.write_number(calibration.has_final_denial
                          ? kFinalDenialCode
                          : static_cast<std::int16_t>(calibration.leap_state.direction));
  writer.write_number(static_cast<std::uint8_t>(
      (calibration.rate ? kHasRateFlag : 0) | (calibration.anchor ? kHasAnchorFlag : 0) |
      (calibration.is_contradicted ? kContradictedFlag : 0) |
      (calibration.is_untraceable ? kUntraceableBoundFlag : 0) |
      (calibration.has_accurate_system_clock ? kAccurateSystemClockFlag : 0)));
  writer.write_string(TaggedEncoder::encode_message(calibration));
  if (estimator != nullptr) {
    append_sized_state(*estimator, output);
  } else {
    writer.write_sized_bytes(calibration.estimator_state);
  }
  writer.write_number(compute_crc32(output));
}

Result<Calibration> decode_calibration(ByteView bytes) {
  ByteReader reader(bytes);
  if (reader.read_number<std::uint64_t>() != kMagic) {
    return make_input_error("not a calibration file ({} bytes)", bytes.size());
  }
  constexpr std::size_t kChecksumSize = sizeof(std::uint32_t);
  if (ByteReader(bytes.last(kChecksumSize)).read_number<std::uint32_t>() !=
      compute_crc32(bytes.first(bytes.size() - kChecksumSize))) {
    return make_input_error("checksum mismatch: the file is corrupt or truncated");
  }
  const auto version = reader.read_number<std::uint32_t>();
  if (version == 0) {
    return make_input_error("the format version must be at least 1, got 0");
  }
  Calibration calibration = read_fields(reader, version);
  if (reader.has_failed() || reader.get_remaining_size() != kChecksumSize) {
    return make_input_error("a field has an invalid value or size");
  }
  return calibration;
}

}  // namespace curlew
