#pragma once

#include <cstdint>
#include <map>
#include <span>

#include "ntp/authenticator.h"
#include "ntp/packet.h"

namespace curlew {

class InterleavedTable;

/// What a server's reference clock says about one request. Times must not be before 1970.
struct ReferenceReading {
  /// Not before the request's arrival.
  UnixTime receive;
  /// Not after the reply's departure.
  UnixTime transmit;
  Duration root_dispersion{};
  LeapIndicator leap = LeapIndicator::kNone;
  /// Zero makes the reply a kiss code, named by `reference_id`.
  std::uint8_t stratum = 1;
  /// The default is the 1 ns resolution of the two times.
  std::int8_t precision_log2 = -30;
  /// Whether the server answers the extension field 0xF323. Otherwise it ignores the field.
  bool has_fine_root_distance = false;
  std::uint32_t reference_id = make_reference_id("LOCL");
};

enum class RequestStatus : std::uint8_t {
  kAnswered,
  /// Answered and stored in the InterleavedTable, which accepts a better transmit timestamp.
  kAnsweredAndStored,
  kMalformed,             ///< Dropped: invalid length, version or mode.
  kAuthenticationFailed,  ///< Dropped: unknown key or wrong MAC.
};

[[nodiscard]] constexpr bool is_answered(RequestStatus status) {
  return status <= RequestStatus::kAnsweredAndStored;
}

/// The server side of the on-wire protocol. Does no I/O, does not allocate after construction, and
/// is not thread-safe.
class ServerResponder {
 public:
  /// A signed request gets a reply signed with the same one of `keys`. `interleaved_table` enables
  /// interleaved mode and must outlive the responder.
  explicit ServerResponder(std::span<const SymmetricKey> keys = {},
                           InterleavedTable* interleaved_table = nullptr);

  /// Validates any received bytes. Writes `reply`, which is never longer than `request`, if the
  /// result is_answered().
  [[nodiscard]] RequestStatus answer_request(ByteView request, const ReferenceReading& reading,
                                             NtpPacket& reply);

 private:
  [[nodiscard]] Authenticator* authenticate_request(ByteView request, ByteView mac);

  std::map<std::uint32_t, Authenticator> authenticators_;
  InterleavedTable* interleaved_table_;
};

}  // namespace curlew
