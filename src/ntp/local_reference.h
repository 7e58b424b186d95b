#pragma once

#include <cstdint>

#include "ntp/packet.h"
#include "ntp/relay_identity.h"

namespace curlew {

/// Returns whether a reply names the server's own free-running clock as its source: the `local`
/// directive of chrony, the local clock driver and the orphan mode of ntpd, `curlew-server
/// --local`, or a relay of those. Such time is not traceable to UTC.
[[nodiscard]] constexpr bool is_local_reference(std::uint8_t stratum, std::uint32_t reference_id) {
  constexpr std::uint32_t kLocalClockPrefix = 0x7f'7f01;  // 127.127.1.0/24
  constexpr std::uint32_t kOrphanAddress = 0x7f00'0001;   // 127.0.0.1
  return reference_id == make_reference_id("LOCL") || reference_id == make_reference_id("LOOP") ||
         reference_id == make_reference_id("LCL") || reference_id >> 8 == kLocalClockPrefix ||
         (stratum > 1 && reference_id == kOrphanAddress) ||
         decode_relay_identity(stratum, reference_id).value_or(RelayIdentity{}).is_untraceable;
}

}  // namespace curlew
