#pragma once

#include <algorithm>
#include <functional>
#include <optional>
#include <random>
#include <type_traits>
#include <vector>

#include "estimator/exchange.h"

namespace curlew {

struct ScriptedPath {
  Duration forward_delay = std::chrono::microseconds{150};
  Duration reverse_delay = std::chrono::microseconds{150};
  /// Mean of an exponential wait that every packet adds.
  Duration queue_mean = std::chrono::microseconds{5};
  Duration server_error{};
  /// One step of NTP's resolution.
  Duration root_distance{15'259};
  MinDelays min_delays;
  bool is_reachable = true;
  bool is_relay = false;

  [[nodiscard]] Duration draw_forward_delay(std::mt19937& random) const {
    return forward_delay + draw_wait(random);
  }
  [[nodiscard]] Duration draw_reverse_delay(std::mt19937& random) const {
    return reverse_delay + draw_wait(random);
  }
  [[nodiscard]] Duration draw_wait(std::mt19937& random) const {
    return round_to_duration(to_nanoseconds(queue_mean) * std::exponential_distribution{}(random));
  }
};

/// Generates exchanges from a ground truth that the test sets through the public members.
class ScriptedNetwork {
 public:
  explicit ScriptedNetwork(std::size_t server_count = 6) : paths(server_count) {}

  /// Advances true time by `duration`, and the counter at `rate`.
  void advance_time(Duration duration) {
    true_time += duration;
    counter += duration + round_to_duration(to_seconds(duration) * rate.ppb);
  }

  /// Advances time by one round trip. Returns std::nullopt if the server is unreachable.
  [[nodiscard]] std::optional<Exchange> make_exchange(std::size_t server_index) {
    const ScriptedPath& path = paths[server_index];
    Exchange exchange{.server_index = server_index,
                      .counter_send = counter,
                      .root_distance = path.root_distance,
                      .min_delays = path.min_delays};
    if (path.is_relay) {
      exchange.advertised_error = {.root_distance = path.root_distance, .is_relay = true};
    }
    advance_time(path.draw_forward_delay(random));
    exchange.server_receive = exchange.server_transmit = true_time + path.server_error;
    advance_time(path.draw_reverse_delay(random));
    exchange.counter_receive = counter;
    return path.is_reachable ? std::optional(exchange) : std::nullopt;
  }

  /// Runs one second: passes the exchanges that are due to `add_exchange`, calls `update` right
  /// after the last one, and advances to the next second.
  void run_second(const std::function<void(const Exchange&)>& add_exchange,
                  const std::function<void()>& update) {
    constexpr Duration kSecond = std::chrono::seconds{1};
    const UnixTime start = true_time;
    for (Duration offset{}; offset < kSecond && elapsed % poll_interval == Duration{};
         offset += poll_interval) {
      advance_time(std::max(start + offset - true_time, Duration{}));
      for (std::size_t index = 0; index < paths.size(); ++index) {
        if (const std::optional<Exchange> exchange = make_exchange(index)) {
          add_exchange(*exchange);
        }
        const Duration slot_end = offset + static_cast<int>(index + 1) * poll_slot_duration;
        advance_time(std::max(start + slot_end - true_time, Duration{}));
      }
    }
    update();
    advance_time(std::max(start + kSecond - true_time, Duration{}));
    ++elapsed;
  }

  void add_delay_to_all_paths(Duration forward, Duration reverse) {
    for (ScriptedPath& path : paths) {
      path.forward_delay += forward;
      path.reverse_delay += reverse;
    }
  }

  template <typename Value>
  void set_on_all_paths(Value ScriptedPath::*field, std::type_identity_t<Value> value) {
    for (ScriptedPath& path : paths) {
      path.*field = value;
    }
  }

  std::vector<ScriptedPath> paths;
  /// A divisor or a multiple of one second.
  Duration poll_interval = std::chrono::seconds{1};
  /// The shortest time from one server's request to the next request or update.
  Duration poll_slot_duration{};
  UnixTime true_time{std::chrono::seconds{1'800'000'000}};
  CounterTime counter{std::chrono::seconds{5'000}};
  Rate rate{40'000};
  /// Number of completed calls of run_second().
  std::chrono::seconds elapsed{};
  std::mt19937 random{1};
};

}  // namespace curlew
