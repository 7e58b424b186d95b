#include <algorithm>

#include "fuzz/require_invariant.h"
#include "nts/nts_fixture.h"
#include "nts/packet_protector.h"

namespace curlew {
namespace {

// The minimum MTU of IPv6, without the IP and UDP headers.
constexpr std::size_t kMaxRequestSize = 1232;

/// `input` has pairs of plain and secret fields, each after a 16-bit size. A fuzzer cannot forge an
/// authenticator, so each pair also becomes an authentic reply.
void process_nts_replies(ByteView input) {
  static const NtsSession session = make_test_session();
  static const NtsCipher cipher(session.reply_key);
  PacketProtector protector(session);
  for (ByteReader reader(input); !reader.has_failed();) {
    const ByteView plain_fields = reader.read_bytes(read_network_uint16(reader));
    const ByteView secret_fields = reader.read_bytes(read_network_uint16(reader));
    const Bytes request = protector.protect_request(encode_test_packet({}));
    require_invariant(request.size() <= kMaxRequestSize);

    Bytes reply(kNtpHeaderSize);
    append_nts_field(NtsFieldType::kUniqueId, find_fields(request, NtsFieldType::kUniqueId).at(0),
                     reply);
    ByteWriter(reply).write_bytes(plain_fields);
    // A copy has no spare capacity, so ASan detects a read past the packet's end.
    require_invariant(protector.verify_reply(Bytes(reply)).plain_packet.empty());
    cipher.seal_packet({}, secret_fields, reply);
    if (const Bytes plain = protector.verify_reply(Bytes(reply)).plain_packet; !plain.empty()) {
      const std::optional<NtpTrailer> trailer = decode_trailer(plain);
      require_invariant(trailer && trailer->mac.empty());
      require_invariant(protector.verify_reply(reply).plain_packet.empty());
    }
    const std::vector<Bytes>& cookies = protector.get_session().cookies;
    require_invariant(!cookies.empty() && cookies.size() <= kNtsCookieCount);
    require_invariant(std::ranges::all_of(cookies, is_usable_cookie));
  }
  require_invariant(protector.verify_reply(input).plain_packet.empty());
}

}  // namespace
}  // namespace curlew

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  curlew::process_nts_replies({data, size});
  return 0;
}
