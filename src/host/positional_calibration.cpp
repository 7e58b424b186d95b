#include "host/positional_calibration.h"

#include "common/field_codec.h"
#include "estimator/exchange.h"

namespace curlew {
namespace {

constexpr std::uint8_t kHasReverseAliasesFlag = 16;
constexpr std::uint8_t kHasOmittedAddressesFlag = 64;
constexpr std::uint8_t kHasHeaderBaselinesFlag = 128;

struct SavedServerFormat : FixedWidthFormat {
  static bool is_defined(DeclarationState state) { return curlew::is_defined(state); }
};

/// Skips a value that only releases before 0.6.0 use.
template <typename Value>
void skip_field(ByteReader& reader) {
  Value value{};
  FieldDecoder{reader}(value);
}

void skip_header_baseline(ByteReader& reader) {
  if (reader.read_number<std::uint8_t>() != 0) {
    std::int64_t number = 0;
    std::optional<Duration> distance;
    std::uint32_t reference_ages = 0;
    FieldDecoder{reader}(number, number, distance, distance, number, reference_ages);
  }
}

void skip_referenced_reply(ByteReader& reader) {
  if (reader.read_number<std::uint8_t>() != 0) {
    std::int64_t number = 0;
    std::uint8_t stratum = 0;
    FieldDecoder{reader}(number, number, stratum, number);
  }
}

SavedServer read_server(ByteReader& reader, std::uint32_t version, std::size_t index) {
  SavedServer server;
  ServerIdentity& identity = server.identity;
  FieldDecoder<SavedServerFormat> decoder{reader};
  decoder(identity.name);
  if (version >= 2) {
    decoder(identity.path_address);
    skip_field<std::optional<Duration>>(reader);  // The learned healthy root distance.
    decoder(server.min_delays.forward, server.min_delays.reverse, server.max_error,
            server.declaration_state);
  }
  if (version >= 3) {
    decoder(identity.configured_address, identity.source_address, identity.group,
            identity.lookup.addresses);
    skip_field<std::optional<std::string>>(reader);  // The alias.
    decoder(identity.address, identity.vote_index, identity.is_duplicate);
  } else {
    identity.address = identity.path_address;
    identity.lookup.addresses.assign(identity.address.empty() ? 0 : 1, identity.address);
    identity.vote_index = static_cast<std::uint8_t>(index);
  }
  if (version >= 4) {
    skip_referenced_reply(reader);
    skip_field<bool>(reader);       // Whether the headers had varied.
    skip_field<Addresses>(reader);  // The former addresses.
    decoder(identity.lookup.redirect_addresses);
    skip_field<Addresses>(reader);  // The aliases in the other family.
  }
  return server;
}

}  // namespace

void read_positional_fields(ByteReader& reader, std::uint8_t flags, Calibration& calibration) {
  const std::uint32_t version = calibration.format_version;
  FieldDecoder decoder{reader};
  calibration.servers.resize(reader.read_number<std::uint8_t>());
  for (std::size_t index = 0; index < calibration.servers.size(); ++index) {
    calibration.servers[index] = read_server(reader, version, index);
  }
  if (version == 1) {
    calibration.tolerated_liar_count =
        static_cast<std::uint8_t>(get_tolerated_liar_count(calibration.servers.size()));
  } else {
    decoder(calibration.tolerated_liar_count, calibration.envelope);
  }
  decoder(calibration.counter_identity);
  if (version >= 4) {
    decoder(calibration.disputed_jump);
  }
  for (const std::uint8_t flag :
       {kHasReverseAliasesFlag, kHasOmittedAddressesFlag, kHasHeaderBaselinesFlag}) {
    for (std::size_t index = 0; (flags & flag) != 0 && index < calibration.servers.size();
         ++index) {
      flag == kHasHeaderBaselinesFlag ? skip_header_baseline(reader)
                                      : skip_field<Addresses>(reader);
    }
  }
}

}  // namespace curlew
