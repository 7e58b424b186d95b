#include "bench/emulation/request_timer.h"

#include <utility>

namespace curlew {
namespace {

/// A request that comes this soon after the daemon has read a reply is its reaction to that reply.
constexpr std::uint64_t kMaxReactionTicks = 2'000'000;
/// A reply that is read later has waited for a paused daemon, and not for the bench.
constexpr std::uint64_t kMaxBenchLagTicks = 100'000'000;

}  // namespace

TunnelHeader RequestTimer::make_header(std::uint64_t now) {
  TunnelHeader header{.wire_time = static_cast<std::int64_t>(now)};
  if (const std::optional<ReplyCounters> reply = std::exchange(last_reply_, std::nullopt)) {
    const std::uint64_t lag = reply->read - reply->arrival;
    const bool is_reaction = now - reply->read < kMaxReactionTicks && lag < kMaxBenchLagTicks;
    const std::uint64_t departure = is_reaction ? reply->arrival : now;
    header.wire_time = static_cast<std::int64_t>(departure);
    header.context = {static_cast<std::int64_t>(lag),
                      static_cast<std::int64_t>(departure - reply->arrival)};
  }
  header.request_time = header.wire_time;
  return header;
}

}  // namespace curlew
