// Runs one world twice: with adversarial liars, and with those servers silent while they would lie.

#include <algorithm>
#include <cmath>
#include <deque>
#include <random>

#include "client/recorded_span.h"
#include "host/world/host_fixture.h"

namespace curlew {
namespace {

using Lie = std::function<void(ReferenceReading&)>;

class LiarWorld : public HostFixture {
 public:
  /// Returns the largest width of the last `kComparedSecondCount` seconds, or Duration::max() if
  /// one had no interval. Call it once a second.
  Duration record_width() {
    widths_.push_back(find_width());
    if (widths_.size() > kComparedSecondCount) {
      widths_.pop_front();
    }
    return std::ranges::max(widths_);
  }

  Duration find_width() {
    if (const Reading reading = read_clock(); reading.has_time()) {
      return Duration{reading.latest_ns - reading.earliest_ns};
    }
    const RecordedTime time = find_recorded_time(*page, read_counter());
    return time.has_interval() ? Duration{time.latest_ns - time.earliest_ns} : Duration::max();
  }

  /// The server answers one request in `interval`, and the others with a RATE code.
  void limit_rate(std::size_t index, Duration interval) {
    servers[index].modify_reading = [this, interval,
                                     next = UnixTime{}](ReferenceReading& reading) mutable {
      if (true_time >= next) {
        next = true_time + interval;
      } else {
        reading.stratum = 0;
        reading.reference_id = make_reference_id("RATE");
      }
    };
  }

  [[nodiscard]] std::size_t count_declarations(DeclarationState state,
                                               const std::vector<std::size_t>& indexes) const {
    const HostStatus status = get_status();
    return std::ranges::count(
        indexes, state, [&](std::size_t index) { return status.servers[index].declaration_state; });
  }

 private:
  /// The two hosts poll at different instants, up to 64 s apart.
  static constexpr std::size_t kComparedSecondCount = 70;

  void TestBody() override {}

  std::deque<Duration> widths_;
};

/// The parameter is the seed.
class LiarSilenceTest : public testing::TestWithParam<int> {
 protected:
  enum class Fault : std::uint8_t { kNone, kOutage, kSlowServers, kFreeze, kReroute, kRestart };
  static constexpr int kFaultCount = 6;

  LiarSilenceTest() {
    std::ranges::shuffle(indexes, random);
    const bool is_declared = fault == Fault::kReroute || random() % 2 == 0;
    for (std::size_t index = 0; index < indexes.size(); ++index) {
      const bool is_near = is_declared && (index == indexes[0] || index == indexes[1]);
      const Duration delay =
          is_near ? 10us : draw_duration(fault == Fault::kReroute ? 350us : 20us, 400us);
      change_worlds([&](LiarWorld& world) {
        world.servers[index].forward_delay = world.servers[index].reverse_delay = delay;
        if (is_declared && !is_near) {
          world.settings.servers[index].min_delays = {delay - 5us, delay - 5us};
        }
      });
    }
    // A limit from before a server's silence would still vote.
    for (const std::size_t index : std::span(indexes).first(2)) {
      silent.servers[index].is_reachable = fault == Fault::kReroute;
    }
    change_worlds([](LiarWorld& world) { world.synchronize_host(); });
  }

  void change_worlds(const std::function<void(LiarWorld&)>& change) {
    change(lying);
    change(silent);
  }

  Duration draw_duration(Duration low, Duration high) {
    return Duration{std::uniform_int_distribution(low.count(), high.count())(random)};
  }

  Lie draw_lie() {
    const int sign = random() % 2 == 0 ? 1 : -1;
    // A lie of kRerouteShift agrees with the declarations that the reroute makes false.
    const std::array<Duration, 4> offsets{sign * draw_duration(50us, 600us), -kRerouteShift,
                                          sign * 200ms, sign * 10s};
    const Duration offset = offsets.at(random() % offsets.size());
    switch (random() % 5) {
      case 0:  // A root distance that ends just before true time.
        return [=](ReferenceReading& reading) {
          reading.transmit = reading.receive += offset;
          reading.root_dispersion = std::max<Duration>(abs(offset) - 100us, 1us);
        };
      case 1:  // A false residence time, which may exceed the round trip.
        return [=, residence = draw_duration(0us, random() % 2 == 0 ? 20us : 1ms)](
                   ReferenceReading& reading) {
          reading.receive += offset - residence / 2;
          reading.transmit = reading.receive + residence;
        };
      case 2:  // Single bad replies.
        return [=, count = 0](ReferenceReading& reading) mutable {
          if (++count % 10 == 0) {
            reading.transmit = reading.receive += offset;
          }
        };
      default:
        return [=](ReferenceReading& reading) { reading.transmit = reading.receive += offset; };
    }
  }

  /// The first two of `indexes` lie.
  void start_lies(const Lie& lie) {
    for (const std::size_t index : std::span(indexes).first(2)) {
      lying.servers[index].modify_reading = lie;
      silent.servers[index].is_reachable = false;
    }
  }

  void start_fault(LiarWorld& world) {
    for (const std::size_t index : std::span(indexes).subspan(2)) {
      TestServer& server = world.servers[index];
      if (fault == Fault::kOutage) {
        server.is_reachable = index == indexes[2] || index == indexes[3];
      } else if (fault == Fault::kSlowServers && index != indexes[2]) {
        world.limit_rate(index, 60s);
      } else if (fault == Fault::kReroute) {
        server.forward_delay -= kRerouteShift;
        server.reverse_delay += kRerouteShift;
      }
    }
    if (fault == Fault::kRestart) {
      world.kill_host();
      world.start_host();
    } else if (fault == Fault::kFreeze) {
      world.freeze_machine(freeze);
    }
    // These two faults are outside the fault model until the host has seen them.
    if (fault == Fault::kFreeze || fault == Fault::kReroute) {
      world.expected_error.reset();
      world.run_for(1s);
      world.record_width();
      world.run_for(4s);
      world.expected_error = 0s;
    }
  }

  /// Each world also checks that its intervals hold true time.
  void compare_for(std::chrono::seconds duration) {
    for (auto elapsed = 0s; elapsed < duration && !HasFailure(); ++elapsed) {
      change_worlds([](LiarWorld& world) { world.run_for(1s); });
      if (const Duration silent_width = silent.record_width(); silent_width != Duration::max()) {
        ASSERT_LE(to_microseconds(lying.find_width()), 1.1 * to_microseconds(silent_width) + 1)
            << "second " << elapsed.count();
      }
    }
  }

  static constexpr Duration kRerouteShift = 300us;

  std::mt19937 random{static_cast<unsigned>(GetParam())};
  Fault fault = static_cast<Fault>(GetParam() % kFaultCount);
  Duration freeze = draw_duration(1ms, 3s);
  std::vector<std::size_t> indexes{0, 1, 2, 3, 4, 5};
  LiarWorld lying;
  LiarWorld silent;
};

TEST_P(LiarSilenceTest, LiarsDoNoMoreThanBySilence) {
  const std::vector honest_indexes(indexes.begin() + 2, indexes.end());
  for (int phase = 0; phase < 5 && !HasFailure(); ++phase) {
    SCOPED_TRACE(phase);
    // Liars that agree with a reroute from its start on are four faults too many.
    if (phase > 1 || fault != Fault::kReroute) {
      start_lies(draw_lie());
    }
    if (phase == 1) {
      change_worlds([this](LiarWorld& world) { start_fault(world); });
      silent.servers[indexes[0]].is_reachable = silent.servers[indexes[1]].is_reachable = false;
    }
    compare_for(200s);
    EXPECT_EQ(lying.count_declarations(DeclarationState::kDisproved, honest_indexes), 0U);
  }
  EXPECT_LE(lying.get_status().contradiction_count, silent.get_status().contradiction_count);
  if (fault == Fault::kReroute) {
    EXPECT_EQ(lying.count_declarations(DeclarationState::kTrusted, honest_indexes), 0U);
  }
}

// Turns can cause contradictions, which silence does not, so only true time is checked.
TEST_P(LiarSilenceTest, VisibleLiesInShortTurnsNeverMoveTheBound) {
  const Duration error =
      (random() % 2 == 0 ? 1 : -1) * draw_duration(250us, random() % 4 == 0 ? 200ms : 900us);
  const Duration max_turn = random() % 2 == 0 ? 500ms : 5s;
  const std::size_t liar_count = random() % 2 == 0 ? 4 : 6;
  // A start is visible only if the host has polled the server since its last lie.
  std::array<int, 6> lying_request_counts{};
  const auto is_visible = [&](std::size_t index) {
    return lying.servers[index].request_count > lying_request_counts.at(index);
  };
  for (int turn = 0; turn < 200 && !HasFailure(); ++turn) {
    std::shuffle(indexes.begin(), indexes.begin() + static_cast<int>(liar_count), random);
    std::vector<std::size_t> liars;
    std::ranges::copy_if(std::span(indexes).first(liar_count), std::back_inserter(liars),
                         [&](std::size_t index) { return liars.size() < 2 && is_visible(index); });
    for (const std::size_t index : liars) {
      lying.servers[index].server_error = error;
    }
    lying.run_for(draw_duration(100ms, max_turn));
    for (const std::size_t index : liars) {
      lying.servers[index].server_error = 0s;
      lying_request_counts.at(index) = lying.servers[index].request_count;
    }
    if (fault == Fault::kRestart && turn % 20 == 19) {
      start_fault(lying);
    }
  }
  lying.run_for(7min);
  EXPECT_TRUE(lying.read_clock().has_time());
}

// The turns are shorter than the polls, and the lies are about as large as the bound is wide.
class FastTurnTest : public HostFixture, public testing::WithParamInterface<int> {
 protected:
  static constexpr std::array kDelays{10us, 10us, 179us, 183us, 234us, 238us};

  explicit FastTurnTest(unsigned max_queue_mean_us = 20) {
    const Duration queue_mean = 1us * static_cast<int>(1 + random() % max_queue_mean_us);
    for (std::size_t index = 0; index < servers.size(); ++index) {
      servers[index].forward_delay = servers[index].reverse_delay = kDelays.at(index);
      servers[index].queue_mean = queue_mean;
    }
    settings.seed = random();
  }

  void run_turns(bool has_reloads) {
    true_time = std::chrono::sys_days{std::chrono::year{2027} / 2 / 1} - 50s;
    const Duration error = 1us * static_cast<int>(360 + random() % 100);
    start_host();
    run_for(20s);
    for (std::size_t turn = 0; turn < 150 && !HasFailure(); ++turn) {
      servers[2 + turn % 2 * 2].server_error = servers[3 + turn % 2 * 2].server_error = error;
      run_for(300ms);
      set_server_errors(6, 0s);
      run_for(100ms);
      // The outage includes midnight.
      for (TestServer& server : servers) {
        server.is_reachable = turn < 59 || turn > 76;
      }
      if (has_reloads && turn > 30 && turn % 14 == 0) {
        host->reconfigure(settings, read_counter());
      }
    }
  }

  std::mt19937 random{static_cast<unsigned>(GetParam())};
};

TEST_P(FastTurnTest, PairsInTurnsNeverMoveTheBoundAcrossReloadsAndAMonthEnd) { run_turns(true); }

INSTANTIATE_TEST_SUITE_P(Seeds, FastTurnTest, testing::Range(0, 60));

class LoadedServerTurnTest : public FastTurnTest {
 protected:
  LoadedServerTurnTest() : FastTurnTest(40) {}
};

// As on an overloaded machine, 70% of the requests wait for 30 us to 9 ms.
TEST_P(LoadedServerTurnTest, PairsInTurnsNeverMoveTheBoundWhileMostRequestsWait) {
  for (std::size_t index = 0; index < servers.size(); ++index) {
    servers[index].select_route = [this, index](FlowId) {
      const double exponent = std::uniform_real_distribution{}(random);
      servers[index].forward_delay =
          kDelays.at(index) +
          (random() % 10 < 7 ? round_to_duration(30e3 * std::pow(300, exponent)) : 0us);
    };
  }
  run_turns(false);
}

INSTANTIATE_TEST_SUITE_P(Seeds, LoadedServerTurnTest, testing::Range(0, 60));

using MonthEndLiarTest = HostFixture;

TEST_F(MonthEndLiarTest, OutageAtAMonthEndKeepsTheShiftMargins) {
  true_time = std::chrono::sys_days{std::chrono::year{2027} / 2 / 1} - 140s;
  synchronize_host();
  set_server_errors(2, 150us);
  run_for(10s);
  const auto set_reachable = [this](std::size_t server_count) {
    for (std::size_t index = 0; index < servers.size(); ++index) {
      servers[index].is_reachable = index < server_count;
    }
  };
  set_reachable(0);
  run_for(20s);
  ASSERT_FALSE(read_clock().has_time());
  set_reachable(3);
  run_for(3s);
  // The first two fall silent, and a third one starts to lie during a gap in its replies.
  set_server_errors(6, 0s);
  set_reachable(6);
  servers[0].is_reachable = servers[1].is_reachable = false;
  servers[3].server_error = 150us;
  run_for(10s);
  EXPECT_TRUE(read_clock().has_time());
}

INSTANTIATE_TEST_SUITE_P(Seeds, LiarSilenceTest, testing::Range(0, 120));
// With these seeds, the liars reach the window's compaction and the check for a jump.
INSTANTIATE_TEST_SUITE_P(RareCases, LiarSilenceTest, testing::Values(277, 352, 715, 1069, 1359));

}  // namespace
}  // namespace curlew
