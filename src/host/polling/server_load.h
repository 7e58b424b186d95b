#pragma once

#include <cstdint>
#include <limits>
#include <optional>

#include "host/polling/delay_change.h"

namespace curlew {

/// What a path's samples show of a server's load, whatever its service time.
enum class ServerLoad : std::uint8_t {
  kUnknown,
  kIdle,  ///< Many samples show a load of under about 0.2.
  kBusy,  ///< At least a few samples suggest more.
};

/// Estimates how much faster all clients of one server could poll without saturating it.
///
/// A server that timestamps a request when it dequeues it adds its queue to the forward delay only.
/// At load r, two requests both find it idle with probability (1 - r)^2. So consecutive forward
/// delays match less often than reverse delays do. See journal/faster-polls.md.
class ServerLoadEstimator {
 public:
  /// `rate` is that of the counter. `is_polled_faster` says that the path gets extra requests.
  void add_exchange(const Exchange& exchange, Rate rate, bool is_polled_faster);

  /// `bound_us` is the host's current bound.
  void record_bound(double bound_us);

  /// Returns the highest safe number of polls per poll interval, at least 1.
  [[nodiscard]] int get_max_poll_count() const;

  [[nodiscard]] ServerLoad get_load() const {
    if (is_load_suspected()) {
      return ServerLoad::kBusy;
    }
    return is_measured_ ? ServerLoad::kIdle : ServerLoad::kUnknown;
  }

  /// Returns the service time if the server's queue can widen a bound: the server is slow, and its
  /// steady residence times show that it does not report its waits.
  [[nodiscard]] std::optional<Duration> find_slow_service_time() const;

 private:
  [[nodiscard]] bool is_slow_and_steady() const;
  [[nodiscard]] bool is_load_suspected() const;
  void update_late_share(double round_trip_ns);
  void update_measured_limit();
  void update_assumed_limit();

  ExchangeTimes previous_;
  /// The lowest so far.
  double service_time_ns_ = std::numeric_limits<double>::infinity();
  double lowest_round_trip_ns_ = std::numeric_limits<double>::infinity();
  /// Moving average of the share of round trips that a server's queue cannot explain.
  double late_share_ = 0;
  /// Moving average of the share of residence times well above the lowest.
  double wakeup_share_ = 0;
  double load_ = 1;
  int exchange_count_ = 0;
  int sample_count_ = 0;
  int forward_match_count_ = 0;
  int reverse_match_count_ = 0;
  int max_poll_count_ = 1;
  bool is_measured_ = false;
  /// Whether the bound has been wide since the start-up burst of a fleet drained.
  bool has_had_wide_bound_ = false;
};

}  // namespace curlew
