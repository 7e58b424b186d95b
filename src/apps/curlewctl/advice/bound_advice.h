#pragma once

#include <cstddef>
#include <string>
#include <string_view>
#include <vector>

#include "apps/curlewctl/advice/path_description.h"

namespace curlew {

/// A second source on one antenna is no second vote; see docs/proving-50us.md.
inline constexpr std::string_view kNearbySourceKinds =
    "a relay, or an NTP or PTP source that shares no antenna with another";

/// The slack of a declaration, 6% of a path's delay by default, is about that delay over this.
inline constexpr std::int64_t kDeclarationSlackDivisor = 16;

/// Returns one sentence on the settings that would bring a host with `paths` within kTargetBound,
/// or an empty string if they suffice while their queues are empty.
[[nodiscard]] std::string advise_on_bound(std::vector<PathDescription> paths,
                                          std::size_t tolerated_liar_count);

}  // namespace curlew
