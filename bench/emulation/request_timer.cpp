#include "bench/emulation/request_timer.h"

#include <utility>

namespace curlew {
namespace {

/// A follow-up that exceeds the read delay by more has waited for a paused daemon, and not for the
/// bench.
constexpr Duration kMaxBenchLag = std::chrono::milliseconds{100};

}  // namespace

RequestTimer::RequestTimer(Duration max_read_delay)
    : max_follow_up_lag_ticks_((max_read_delay + kMaxBenchLag).count()) {}

void RequestTimer::record_reply(std::uint64_t arrival_counter, std::uint64_t now) {
  last_arrival_counter_ = arrival_counter;
  if (!max_read_lag_ || now - arrival_counter > max_read_lag_->tick_count) {
    max_read_lag_ = {arrival_counter, now - arrival_counter};
  }
}

TunnelHeader RequestTimer::make_header(std::uint64_t now) {
  const std::uint64_t follow_up = std::exchange(follow_up_counter_, std::nullopt).value_or(now);
  const std::uint64_t departure = now - follow_up < max_follow_up_lag_ticks_ ? follow_up : now;
  TunnelHeader header{.request_time = static_cast<std::int64_t>(departure),
                      .wire_time = static_cast<std::int64_t>(departure)};
  if (const std::optional<ReadLag> lag = std::exchange(max_read_lag_, std::nullopt)) {
    header.context = {static_cast<std::int64_t>(lag->tick_count),
                      static_cast<std::int64_t>(departure - lag->arrival_counter)};
  }
  return header;
}

}  // namespace curlew
