#pragma once

#include <cstdint>
#include <optional>

#include "bench/emulation/tunnel_packet.h"
#include "common/units.h"

namespace curlew {

/// Times a daemon's requests to one source, in ticks of the emulated 1 GHz counter.
///
/// A daemon reads a reply milliseconds after its modelled arrival. The follow-up to the reply
/// leaves at that arrival, or the second request of a pair would never find the host awake.
class RequestTimer {
 public:
  /// `max_read_delay` is that of the transport.
  explicit RequestTimer(Duration max_read_delay);

  void record_reply(std::uint64_t arrival_counter, std::uint64_t now);

  /// Makes the next request the follow-up to the last recorded reply.
  void prepare_follow_up() { follow_up_counter_ = last_arrival_counter_; }

  /// Returns the times and the context of a request that the daemon sends at `now`.
  [[nodiscard]] TunnelHeader make_header(std::uint64_t now);

 private:
  struct ReadLag {
    std::uint64_t arrival_counter;
    std::uint64_t tick_count;
  };

  std::uint64_t max_follow_up_lag_ticks_;
  std::uint64_t last_arrival_counter_ = 0;
  std::optional<std::uint64_t> follow_up_counter_;
  /// Of the replies since the last request.
  std::optional<ReadLag> max_read_lag_;
};

}  // namespace curlew
