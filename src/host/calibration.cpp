#include "host/calibration.h"

#include <cstdlib>
#include <cstring>
#include <utility>

#include "common/checksum.h"
#include "common/field_codec.h"
#include "estimator/exchange.h"
#include "host/counter_scale.h"

namespace curlew {

void visit_fields(MaybeConst<OscillatorEnvelope> auto& envelope, auto& visitor) {
  visitor(envelope.max_nominal_error, envelope.max_baseline_deviation,
          envelope.rate_change_limit_ppb_per_s);
}

/// The fields of version 2.
void visit_declared_fields(MaybeConst<SavedServer> auto& server, auto& visitor) {
  visitor(server.identity.name, server.identity.path_address, server.healthy_root_distance,
          server.min_delays.forward, server.min_delays.reverse, server.max_error,
          server.declaration_state);
}

/// The fields of version 3.
void visit_identity_fields(MaybeConst<SavedServer> auto& server, auto& visitor) {
  visit_declared_fields(server, visitor);
  auto& identity = server.identity;
  visitor(identity.configured_address, identity.source_address, identity.group,
          identity.lookup.addresses, identity.lookup.alias, identity.address, identity.vote_index,
          identity.is_duplicate);
}

void visit_fields(MaybeConst<ReferencedReply> auto& reply, auto& visitor) {
  visitor(reply.time, reply.root_distance, reply.stratum, reply.excess_distance);
}

void visit_fields(MaybeConst<HeaderBaseline> auto& baseline, auto& visitor) {
  visitor(baseline.time, baseline.source, baseline.first_distances[0], baseline.first_distances[1],
          baseline.lowest_distance);
  for (auto& age_s : baseline.max_reference_ages_s) {
    visitor(age_s);
  }
}

void visit_fields(MaybeConst<SavedServer> auto& server, auto& visitor) {
  visit_identity_fields(server, visitor);
  visitor(server.holdover_evidence.referenced_reply, server.holdover_evidence.has_varied,
          server.identity.former_addresses, server.identity.lookup.possible_aliases,
          server.identity.lookup.other_family_aliases);
}

namespace {

constexpr std::uint64_t kMagic = 0x4c43'5745'4c52'5543;  // "CURLEWCL"
constexpr std::uint8_t kHasRateFlag = 1;
constexpr std::uint8_t kHasAnchorFlag = 2;
constexpr std::uint8_t kContradictedFlag = 4;
constexpr std::uint8_t kAccurateSystemClockFlag = 8;
constexpr std::uint8_t kHasReverseAliasesFlag = 16;
constexpr std::uint8_t kUntraceableBoundFlag = 32;
constexpr std::uint8_t kHasOmittedAddressesFlag = 64;
constexpr std::uint8_t kHasHeaderBaselinesFlag = 128;
/// Replaces a leap direction of 0 if `has_final_denial` is set.
constexpr std::int16_t kFinalDenialCode = 2;

struct SavedServerFormat : FixedWidthFormat {
  static bool is_defined(DeclarationState state) { return curlew::is_defined(state); }
};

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

SavedServer read_server(ByteReader& reader, std::uint32_t version, std::size_t index) {
  SavedServer server;
  ServerIdentity& identity = server.identity;
  FieldDecoder<SavedServerFormat> decoder{reader};
  if (version >= 4) {
    decoder(server);
  } else if (version == 3) {
    visit_identity_fields(server, decoder);
  } else {
    version == 1 ? decoder(identity.name) : visit_declared_fields(server, decoder);
    identity.address = identity.path_address;
    identity.lookup.addresses.assign(identity.address.empty() ? 0 : 1, identity.address);
    identity.vote_index = static_cast<std::uint8_t>(index);
  }
  reader.require_valid(server.healthy_root_distance.value_or(Duration{}) >= Duration{} &&
                       identity.vote_index < kMaxServerCount);
  const ReferencedReply reply =
      server.holdover_evidence.referenced_reply.value_or(ReferencedReply{});
  reader.require_valid(
      Exchange{.server_receive = reply.time, .root_distance = reply.root_distance}.is_in_range() &&
      reply.excess_distance >= Duration{} && reply.excess_distance <= reply.root_distance);
  return server;
}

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
  calibration.servers.resize(reader.read_number<std::uint8_t>());
  reader.require_valid(calibration.servers.size() <= kMaxServerCount);
  for (std::size_t index = 0; index < calibration.servers.size(); ++index) {
    calibration.servers[index] = read_server(reader, version, index);
  }
  if (version == 1) {
    calibration.tolerated_liar_count =
        static_cast<std::uint8_t>(get_tolerated_liar_count(calibration.servers.size()));
  } else {
    FieldDecoder{reader}(calibration.tolerated_liar_count, calibration.envelope);
  }
  FieldDecoder{reader}(calibration.counter_identity);
  if (version >= 4) {
    calibration.disputed_jump = read_time<Duration>(reader);
  }
  if ((flags & kHasReverseAliasesFlag) != 0) {
    for (SavedServer& server : calibration.servers) {
      FieldDecoder{reader}(server.identity.lookup.reverse_aliases);
    }
  }
  if ((flags & kHasOmittedAddressesFlag) != 0) {
    for (SavedServer& server : calibration.servers) {
      FieldDecoder{reader}(server.identity.omitted_addresses);
    }
  }
  if ((flags & kHasHeaderBaselinesFlag) != 0) {
    for (SavedServer& server : calibration.servers) {
      std::optional<HeaderBaseline>& baseline = server.holdover_evidence.baseline;
      FieldDecoder{reader}(baseline);
      reader.require_valid(!baseline || baseline->lowest_distance >= Duration{});
    }
  }
  const ByteView state = reader.read_sized_bytes();
  calibration.estimator_state.assign(state.begin(), state.end());
  return calibration;
}

}  // namespace

void encode_calibration(const Calibration& calibration, Bytes& output, const Estimator* estimator) {
  output.clear();
  ByteWriter writer(output);
  const TimeAnchor anchor = calibration.anchor.value_or(TimeAnchor{});
  const bool has_reverse_aliases = std::ranges::any_of(
      calibration.servers,
      [](const SavedServer& server) { return !server.identity.lookup.reverse_aliases.empty(); });
  const bool has_omitted_addresses = std::ranges::any_of(
      calibration.servers,
      [](const SavedServer& server) { return !server.identity.omitted_addresses.empty(); });
  const bool has_header_baselines = std::ranges::any_of(
      calibration.servers,
      [](const SavedServer& server) { return server.holdover_evidence.baseline.has_value(); });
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
      (calibration.has_accurate_system_clock ? kAccurateSystemClockFlag : 0) |
      (has_reverse_aliases ? kHasReverseAliasesFlag : 0) |
      (has_omitted_addresses ? kHasOmittedAddressesFlag : 0) |
      (has_header_baselines ? kHasHeaderBaselinesFlag : 0)));
  FieldEncoder{writer}(calibration.servers, calibration.tolerated_liar_count, calibration.envelope,
                       calibration.counter_identity);
  writer.write_number(calibration.disputed_jump.count());
  if (has_reverse_aliases) {
    for (const SavedServer& server : calibration.servers) {
      FieldEncoder{writer}(server.identity.lookup.reverse_aliases);
    }
  }
  if (has_omitted_addresses) {
    for (const SavedServer& server : calibration.servers) {
      FieldEncoder{writer}(server.identity.omitted_addresses);
    }
  }
  if (has_header_baselines) {
    for (const SavedServer& server : calibration.servers) {
      FieldEncoder{writer}(server.holdover_evidence.baseline);
    }
  }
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
  if (version == 0 || version > kCalibrationVersion) {
    return make_input_error("unsupported format version {}; expected 1 to {}", version,
                            kCalibrationVersion);
  }
  Calibration calibration = read_fields(reader, version);
  if (reader.has_failed() || reader.get_remaining_size() != kChecksumSize) {
    return make_input_error("a field has an invalid value or size");
  }
  return calibration;
}

}  // namespace curlew
