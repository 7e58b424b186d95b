// Seeded random tests of what a reload, a change of one server and a restart must keep.

#include <fmt/core.h>

#include <array>
#include <random>
#include <tuple>

#include "host/world/host_fixture.h"

namespace curlew {
namespace {

/// A host in a world that a seed determines. Two worlds with one seed get the same faults.
class RandomWorld : public HostFixture {
 public:
  explicit RandomWorld(std::uint64_t seed) : random_engine_(seed) {
    settings.seed = seed;
    settings.route_floors = make_route_floors(draw_index(2) == 0);
    const bool is_declared = draw_index(2) == 0;
    for (std::size_t index = 0; index < servers.size(); ++index) {
      TestServer& server = servers[index];
      server.forward_delay = server.reverse_delay = draw_duration(30us, 250us);
      server.queue_mean = draw_duration(0us, 10us);
      server.modify_reading = [](ReferenceReading& reading) {
        reading.reference_id = make_reference_id("GPS");
      };
      declare_max_error(index, 5us);
      if (is_declared) {
        settings.servers[index].min_delays = {server.forward_delay - 10us,
                                              server.reverse_delay - 10us};
      }
    }
    healthy_servers_ = servers;
  }

  std::size_t draw_index(std::size_t count) { return random_engine_() % count; }

  Duration draw_duration(Duration low, Duration high) {
    return low + Duration{draw_index(static_cast<std::size_t>((high - low).count()))};
  }

  /// Ends the previous fault and starts another, which may exceed the fault model.
  void draw_fault() {
    expected_error.reset();
    servers = healthy_servers_;
    const std::size_t kind = draw_index(6);
    const std::size_t first_index = draw_index(servers.size());
    const std::size_t count = 1 + draw_index(servers.size());
    for (std::size_t step = 0; step < count; ++step) {
      TestServer& server = servers[(first_index + step) % servers.size()];
      server.forward_delay += kind == 0 ? 3ms : 0ms;
      server.is_reachable = kind != 1 && (kind != 2 || step != 3);
      server.server_error = kind == 2 && step < 3 ? 200ms : (kind == 3 ? 150us : 0us);
      server.reverse_delay /= kind == 4 ? 2 : 1;
    }
  }

  void reload_or_restart() {
    if (draw_index(2) == 0) {
      host->reconfigure(settings, read_counter());
    } else {
      kill_host();
      start_host();
    }
  }

  void handle_probe(const Reading& reading) override {
    answers.emplace_back(reading.status, reading.time_ns, reading.earliest_ns, reading.latest_ns);
  }

  std::vector<std::tuple<ClockStatus, std::int64_t, std::int64_t, std::int64_t>> answers;

 private:
  void TestBody() override {}

  std::mt19937_64 random_engine_;
  std::vector<TestServer> healthy_servers_;
};

constexpr std::uint64_t kInvariantSeedCount = 30;

TEST(ReloadInvariantTest, UnchangedReloadChangesNoAnswer) {
  for (std::uint64_t seed = 0; seed < kInvariantSeedCount; ++seed) {
    RandomWorld control(seed);
    RandomWorld reloaded(seed);
    std::mt19937_64 random(seed);
    control.start_host();
    reloaded.start_host();
    for (int step = 0; step < 200; ++step) {
      const Duration duration{random() % (Duration{8s}.count() >> (random() % 16))};
      for (RandomWorld* world : {&control, &reloaded}) {
        world->run_for(duration);
        if (step % 25 == 24) {
          world->draw_fault();
        }
      }
      reloaded.host->reconfigure(reloaded.settings, reloaded.read_counter());
    }
    ASSERT_TRUE(reloaded.answers == control.answers) << "seed " << seed;
  }
}

/// Its changes come faster than a block closes, from the start and through a detour.
TEST(ReloadInvariantTest, ChangesOfOneServerResetNoOther) {
  for (std::uint64_t seed = 0; seed < kInvariantSeedCount; ++seed) {
    RandomWorld world(seed);
    world.settings.route_floors = kCarriedRouteFloors;
    const std::size_t index = world.draw_index(world.servers.size());
    ServerSettings& server = world.settings.servers[index];
    const auto make_lookup = [](int machine) {
      return LookupResult{
          {fmt::format("192.0.2.{}:123", machine), fmt::format("[2001:db8::{}]:123", machine)}};
    };
    server.address = "changing.invalid:123";
    server.lookup = make_lookup(0);
    world.start_host();
    world.run_for(1s);
    const bool moves_to_other_machines = seed % 3 == 0;
    const auto run_with_changes = [&](int change_count) {
      for (int change = 1; change <= change_count; ++change) {
        world.run_for(world.draw_duration(2s, 5s));
        if (const std::size_t kind = world.draw_index(3); kind == 0) {
          world.host->select_next_address(index, world.read_counter());
          continue;
        } else if (kind == 1 || !moves_to_other_machines) {
          server.name += "+";
        } else {
          server.lookup = make_lookup(change);
        }
        world.host->reconfigure(world.settings, world.read_counter());
      }
    };
    // A replacement during the acquisition starts it again, because no block supports the bound.
    world.run_for(moves_to_other_machines ? 30s : 0s);
    run_with_changes(30);
    ASSERT_NEAR(world.get_status().local_rate.value_or(Rate{}).ppb, HostFixture::kTrueRatePpb, 500)
        << "seed " << seed;

    world.unanswered_probe_count = 0;
    for (TestServer& path : world.servers) {
      path.forward_delay += 3ms;
    }
    run_with_changes(60);
    ASSERT_EQ(world.unanswered_probe_count, 0) << "seed " << seed;
    const Duration error = UnixTime{Duration{world.read_clock().time_ns}} - world.get_utc();
    ASSERT_LT(abs(error), 50us) << "seed " << seed;
  }
}

/// The first two machines lie inside their round trips, and every path has the same detour at
/// times.
TEST(ReloadInvariantTest, AnswersHoldTrueTimeThroughAnySequenceOfChanges) {
  for (std::uint64_t seed = 0; seed < kInvariantSeedCount && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    RandomWorld world(seed);
    std::vector<ServerSettings>& entries = world.settings.servers;
    world.set_server_errors(2, world.draw_duration(-300us, 300us));
    world.start_host();
    Duration detour{};
    for (int step = 0; step < 60; ++step) {
      world.run_for(world.draw_duration(1ms, step % 2 == 0 ? 40s : 1s));
      const std::size_t index = world.draw_index(entries.size());
      switch (world.draw_index(6)) {
        case 0:
          entries[index].name += "+";
          break;
        case 1:
          std::swap(entries[index], entries[0]);
          std::swap(world.servers[index], world.servers[0]);
          break;
        case 2:
          entries[index].min_delays = {world.draw_duration(0us, 30us), 0us};
          break;
        case 3:
          world.settings.envelope.max_baseline_deviation.ppb += world.draw_index(2) == 0 ? 1 : -1;
          break;
        case 4:
          world.servers[index].is_reachable = world.draw_index(3) != 0;
          break;
        default:
          for (TestServer& server : world.servers) {
            server.forward_delay += 3ms - 2 * detour;
          }
          detour = 3ms - detour;
      }
      world.reload_or_restart();
    }
  }
}

TEST(ReloadInvariantTest, ReplacementOfAnHonestServerKeepsTheAnswersInAnyDetour) {
  for (std::uint64_t seed = 0; seed < 4 * kInvariantSeedCount; ++seed) {
    RandomWorld world(seed);
    world.synchronize_host();
    const Duration detour = world.draw_duration(0us, 2500us);
    const auto direction = seed % 2 == 0 ? &TestServer::forward_delay : &TestServer::reverse_delay;
    for (TestServer& server : world.servers) {
      server.*direction += detour;
    }
    world.run_for(world.draw_duration(1ms, 10s));
    world.settings.servers[world.draw_index(world.servers.size())].name += "+";
    for (int step = 0; step < 3; ++step) {
      world.reload_or_restart();
      world.run_for(world.draw_duration(1ms, 3s));
    }
    world.run_for(world.settings.route_floors.is_enabled() ? 4min : 0min);
    ASSERT_EQ(world.unanswered_probe_count, 0) << "seed " << seed;
  }
}

/// All servers exceed their `max_error`, and some then lose their reference.
TEST(ReloadInvariantTest, RaisedMaxErrorAppliesInEveryStateOfAServer) {
  for (std::uint64_t seed = 0; seed < 4 * kInvariantSeedCount && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    RandomWorld world(seed);
    world.expected_error.reset();
    const Duration error = world.draw_duration(-350us, 350us);
    for (std::size_t index = 0; index < world.servers.size(); ++index) {
      world.servers[index].server_error = error;
      world.servers[index].root_distance = 400us;
      world.declare_max_error(index, 5us);
    }
    world.synchronize_host();
    for (TestServer& server : world.servers) {
      const std::size_t state = world.draw_index(4);
      server.is_reachable = state != 0;
      if (state >= 2) {
        server.root_distance = 0us;
        server.modify_reading = [state](ReferenceReading& reading) {
          reading.stratum = 10;
          reading.reference_id = state == 2 ? 0x7f7f'0101 : 0xc000'0201;
        };
      }
    }
    for (std::size_t index = 0; index < world.servers.size();) {
      world.run_for(world.draw_duration(1ms, 2s));
      for (const std::size_t end = std::min(index + 1 + world.draw_index(6), world.servers.size());
           index < end; ++index) {
        world.settings.servers[index].max_error = 350us;
      }
      world.reload_or_restart();
    }
    world.run_for(1500ms);
    world.expected_error = 0s;
    for (int step = 0; step < 3; ++step) {
      world.run_for(world.draw_duration(1ms, 10s));
      world.reload_or_restart();
    }
  }
}

/// Each fault makes the host distrust something, without which its answers would be wrong.
class DistrustWorld : public RandomWorld {
 public:
  using RandomWorld::RandomWorld;

  /// Three servers step while another is silent.
  void start_contradiction() {
    servers[5].is_reachable = false;
    run_for(1s);
    set_server_errors(3, draw_duration(5ms, 500ms));
    run_until([this] { return is_alarm_active(AlarmKind::kContradiction); });
  }

  /// Four servers change to their own clocks, which drift at 10 ppm.
  void start_orphan_mode() {
    for (TestServer& server : std::span(servers).first(4)) {
      server.modify_reading = [this, start = true_time](ReferenceReading& reading) {
        const Duration error = (true_time - start) / 100'000;
        reading = {.receive = reading.receive + error, .transmit = reading.transmit + error};
        reading.stratum = 10;
        reading.reference_id = 0x7f7f'0101;
      };
    }
    run_for(draw_duration(1ms, 20s));
  }

  /// A circuit that all paths share moves 300 us from one direction to the other.
  void start_false_declarations() {
    for (TestServer& server : servers) {
      server.forward_delay -= 300us;
      server.reverse_delay += 300us;
    }
    run_until([this] { return was_alarm_raised(AlarmKind::kContradiction); });
  }

  void declare_distant_paths() {
    set_one_way_delay(400us);
    for (ServerSettings& server : settings.servers) {
      server.min_delays = {380us, 380us};
    }
  }

 private:
  void run_until(const auto& is_done) {
    for (int step = 0; step < 5'000 && !is_done(); ++step) {
      run_for(1ms);
    }
    ASSERT_TRUE(is_done());
  }
};

TEST(ReloadInvariantTest, RestartTrustsNothingThatWasDistrusted) {
  constexpr std::array kFaults{&DistrustWorld::start_contradiction,
                               &DistrustWorld::start_orphan_mode,
                               &DistrustWorld::start_false_declarations};
  for (std::uint64_t seed = 0; seed < 4 * kInvariantSeedCount && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    DistrustWorld world(seed);
    const auto start_fault = kFaults.at(seed % kFaults.size());
    if (start_fault == &DistrustWorld::start_false_declarations) {
      world.declare_distant_paths();
    }
    world.start_host();
    world.run_for(world.draw_duration(2s, 60s));
    // Either the disk or the runtime directory may be lost, but not both.
    const bool is_disk_lost = world.draw_index(2) == 0;
    const auto old_image = world.disk.get_image();
    (world.*start_fault)();
    world.run_for(is_disk_lost ? 0s : 11s);
    for (int restart_count = 0; restart_count < 5; ++restart_count) {
      world.kill_host();
      if (is_disk_lost) {
        world.disk.restore_image(world.draw_index(2) == 0 ? old_image : decltype(old_image){});
      } else if (world.draw_index(2) == 0) {
        world.delete_runtime_files();
      }
      world.run_for(world.draw_duration(3ms, 2s));
      world.start_host();
      world.run_for(world.draw_duration(1ms, 20s));
    }
  }
}

}  // namespace
}  // namespace curlew
