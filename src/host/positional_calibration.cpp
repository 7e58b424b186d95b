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

SavedServer read_server(ByteReader& reader, std::uint32_t version, std::size_t index) {
  SavedServer server;
  ServerIdentity& identity = server.identity;
  FieldDecoder<SavedServerFormat> decoder{reader};
  decoder(identity.name);
  if (version >= 2) {
    decoder(identity.path_address, server.healthy_root_distance, server.min_delays.forward,
            server.min_delays.reverse, server.max_error, server.declaration_state);
  }
  if (version >= 3) {
    decoder(identity.configured_address, identity.source_address, identity.group,
            identity.lookup.addresses, identity.lookup.alias, identity.address, identity.vote_index,
            identity.is_duplicate);
  } else {
    identity.address = identity.path_address;
    identity.lookup.addresses.assign(identity.address.empty() ? 0 : 1, identity.address);
    identity.vote_index = static_cast<std::uint8_t>(index);
  }
  if (version >= 4) {
    decoder(server.holdover_evidence.referenced_reply, server.holdover_evidence.has_varied,
            identity.former_addresses, identity.lookup.possible_aliases,
            identity.lookup.other_family_aliases);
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
  if ((flags & kHasReverseAliasesFlag) != 0) {
    for (SavedServer& server : calibration.servers) {
      decoder(server.identity.lookup.reverse_aliases);
    }
  }
  if ((flags & kHasOmittedAddressesFlag) != 0) {
    for (SavedServer& server : calibration.servers) {
      decoder(server.identity.omitted_addresses);
    }
  }
  if ((flags & kHasHeaderBaselinesFlag) != 0) {
    for (SavedServer& server : calibration.servers) {
      decoder(server.holdover_evidence.baseline);
    }
  }
}

}  // namespace curlew
