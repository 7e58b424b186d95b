#pragma once

#include <cstdint>

namespace curlew {

/// Of `curlewctl metrics --serve`.
inline constexpr std::uint16_t kDefaultExporterPort = 9823;

}  // namespace curlew
