#pragma once

#include <cstddef>
#include <cstdint>

namespace curlew {

/// Selects the source port of a request. For one server, equal IDs use the same port and a new ID
/// uses a new one.
using FlowId = std::uint64_t;

/// A driver keeps the ports of this many most recently used flows of each server.
inline constexpr std::size_t kMaxFlowCount = 8;

}  // namespace curlew
