#pragma once

#include <gtest/gtest.h>

#include <functional>
#include <random>
#include <vector>

#include "apps/curlewctl/survey/delay_proposal.h"

namespace curlew {

using namespace std::chrono_literals;

/// Returns the delay above the path's minimum at a time since the start, on a source port.
using ExtraDelay = std::function<Duration(Duration time, std::uint32_t port_index)>;

struct TestPath {
  MinDelays delays;
  Duration server_error{};
  Duration root_distance = 1us;
  /// By default, half of the packets meet a queue.
  ExtraDelay forward_extra_delay;
  ExtraDelay reverse_extra_delay;
  bool is_relay = false;
};

class SurveyFixture : public testing::Test {
 protected:
  Duration draw_duration(Duration max) { return Duration(generator() % (max.count() + 1)); }

  /// Returns one exchange for each train of a minute, with a counter that is 100 ppm fast.
  std::vector<SurveyExchange> measure_test_paths(const std::vector<TestPath>& paths) {
    const auto read_counter = [](Duration time) { return CounterTime{24h + time + time / 10'000}; };
    std::vector<SurveyExchange> exchanges;
    for (std::uint32_t train_index = 0; train_index < 480; ++train_index) {
      const Duration time = train_index * 125ms;
      const std::uint32_t port_index = train_index / 40 * 8 + train_index % 8;
      const auto draw_extra_delay = [&](const ExtraDelay& extra_delay) -> Duration {
        if (extra_delay) {
          return extra_delay(time, port_index);
        }
        return generator() % 2 == 0 ? 0us : draw_duration(500us);
      };
      for (std::size_t index = 0; index < paths.size(); ++index) {
        const TestPath& path = paths[index];
        const Duration arrival =
            time + path.delays.forward + draw_extra_delay(path.forward_extra_delay);
        const UnixTime server_time{1'800'000'000s + arrival + path.server_error};
        const Duration reply_delay =
            path.delays.reverse + draw_extra_delay(path.reverse_extra_delay);
        exchanges.push_back({{index, read_counter(time), server_time, server_time + 10us,
                              read_counter(arrival + 10us + reply_delay), path.root_distance},
                             train_index,
                             port_index});
        if (path.is_relay) {
          exchanges.back().advertised_error = AdvertisedError{.is_relay = true};
        }
      }
    }
    return exchanges;
  }

  std::mt19937_64 generator{1};
  SurveySettings settings;
};

}  // namespace curlew
