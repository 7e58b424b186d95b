#pragma once

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <functional>

#include "bound/bound_driver.h"
#include "support/saved_sources.h"

namespace curlew {

using namespace std::chrono_literals;

/// Six servers in three sites, with scripted lies and queues.
class AlternatingLiarTest : public testing::TestWithParam<int>, public BoundDriver {
 protected:
  AlternatingLiarTest() : BoundDriver({.server_count = 6}) {
    constexpr std::array kDelays{8us, 12us, 169us, 173us, 224us, 228us};
    for (std::size_t index = 0; index < paths.size(); ++index) {
      paths[index].forward_delay = paths[index].reverse_delay = kDelays.at(index);
      paths[index].queue_mean = 1us;
    }
  }

  Duration draw_duration(Duration low, Duration high) {
    return Duration{std::uniform_int_distribution(low.count(), high.count())(random)};
  }

  /// Two of the four distant servers lie at a time, in turns whose length GetParam() selects.
  /// `prepare_turn` precedes each turn.
  void run_alternating_lies(const std::function<void(int)>& prepare_turn = [](int) {});

  void run_lies_with_reloads(const std::function<void()>& reload_settings) {
    random.seed(GetParam());
    run_for(2min);
    run_alternating_lies([&](int turn) {
      if (turn >= 10 && turn % 3 == 0) {
        reload_settings();
      }
    });
  }

  void apply_settings() {
    StateIndexes state_indexes{0, 1, 2, 3, 4, 5};
    state_indexes.resize(settings.server_count);
    EXPECT_TRUE(estimator->reconfigure(settings, state_indexes));
  }

  /// Polls with a scheduling latency in `delayed_packet_share` of the packets, as under CPU load.
  void poll_loaded_server(std::size_t server_index) {
    ScriptedPath& path = paths[server_index];
    const ScriptedPath unloaded_path = path;
    for (Duration* delay : {&path.forward_delay, &path.reverse_delay}) {
      if (delayed_packet_share > 0 && std::bernoulli_distribution(delayed_packet_share)(random)) {
        *delay += draw_duration(20us, random() % 8 == 0 ? 3ms : 200us);
      }
    }
    poll_server(server_index);
    path = unloaded_path;
  }

  void start_load(double share) {
    random.seed(GetParam());
    delayed_packet_share = share;
    for (std::size_t poll_count = 0; poll_count < 720; ++poll_count) {
      poll_loaded_server(poll_count % paths.size());
      update_bound();
      advance_time(160ms);
    }
  }

  /// Steps the error of server 2, and delays only the first exchange after that.
  void step_with_queues(Duration server_error, Duration forward_queue, Duration reverse_queue) {
    paths[2].server_error = server_error;
    add_delay_to_all_paths(forward_queue, reverse_queue);
    poll_server(2);
    add_delay_to_all_paths(-forward_queue, -reverse_queue);
    run_for(5s);
  }

  [[nodiscard]] double get_margin_us(std::size_t server_index) const {
    return to_microseconds(decode_saved_sources(save_state()).at(server_index).shifts.margin);
  }

  double delayed_packet_share = 0;
};

inline void AlternatingLiarTest::run_alternating_lies(
    const std::function<void(int)>& prepare_turn) {
  const Duration error = (GetParam() % 2 == 0 ? 1 : -1) * draw_duration(250us, 600us);
  const Duration max_turn = std::array<Duration, 3>{1s, 20s, 400s}.at(GetParam() % 3);
  std::array<std::size_t, 4> indexes{2, 3, 4, 5};
  for (int turn = 0; turn < 20 && !HasFailure(); ++turn) {
    prepare_turn(turn);
    std::ranges::shuffle(indexes, random);
    for (std::size_t rank = 0; rank < indexes.size(); ++rank) {
      paths[indexes.at(rank)].server_error = rank < 2 ? error : 0s;
    }
    for (Duration remaining = draw_duration(100ms, max_turn); remaining > 0s; remaining -= 160ms) {
      poll_loaded_server(random() % paths.size());
      update_bound();
      advance_time(160ms);
    }
  }
}

}  // namespace curlew
