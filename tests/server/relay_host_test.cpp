// A Host as a relay's daemon, and as a client of relays.

#include <random>

#include "host/world/host_fixture.h"
#include "ntp/relay_identity.h"
#include "server/relay_reading.h"

namespace curlew {
namespace {

constexpr UnixTime kMonthEnd = std::chrono::sys_days{2027y / 7 / 1};

/// Fails the test on any reply whose distance does not reach true time.
class RelayHostTest : public HostFixture {
 protected:
  RelayHostTest() { settings.is_relay = true; }

  void handle_probe(const Reading& /*reading*/) override { std::ignore = read_relay(); }

  ReferenceReading read_relay() {
    const ReferenceReading reading = make_relay_reading(*page, {read_counter(), read_counter()});
    if (reading.leap != LeapIndicator::kUnsynchronized) {
      EXPECT_LE(std::chrono::abs(reading.transmit - get_utc()), reading.root_dispersion);
    }
    return reading;
  }

  bool is_declared() {
    const ReferenceReading reading = read_relay();
    return decode_relay_identity(reading.stratum, reading.reference_id)
        .value()
        .rests_on_declaration;
  }

  /// Ends 1 minute before midnight.
  void start_before_month_end(int leap_direction) {
    reboot_machine(kMonthEnd - 3min - true_time);
    leap_second = {.leap_time = kMonthEnd, .direction = leap_direction};
    synchronize_host();
  }
};

TEST_F(RelayHostTest, AnswersInHoldoverUntilTheBoundReachesTheLimit) {
  settings.guards.requires_durable_ceiling = false;
  synchronize_host();
  const Duration fresh_distance = read_relay().root_dispersion;
  EXPECT_LT(fresh_distance, 130us);
  kill_host();
  run_for(30s);
  EXPECT_GT(read_relay().root_dispersion, fresh_distance + 30us);
  run_for(3min);
  EXPECT_EQ(read_relay().leap, LeapIndicator::kUnsynchronized);
}

TEST_F(RelayHostTest, PassesOnNoCarriedBound) {
  settings.route_floors = kCarriedRouteFloors;
  synchronize_host();
  for (TestServer& server : servers) {
    server.forward_delay += 3ms;
  }
  run_for(5min);
  ASSERT_TRUE(read_clock().route_compensated);
  EXPECT_EQ(read_relay().leap, LeapIndicator::kUnsynchronized);
}

TEST_F(RelayHostTest, IgnoresRelaysAndTheirFollowers) {
  synchronize_host();
  for (std::size_t index = 0; index < servers.size(); ++index) {
    servers[index].modify_reading = [index](ReferenceReading& reading) {
      reading.stratum = static_cast<std::uint8_t>(index == 0 ? 1 : kRelayStratum + index - 1);
      reading.reference_id = index == 0 ? make_reference_id("CRLW") : encode_relay_identity({});
    };
  }
  const std::uint64_t exchange_count = host->get_progress().exchange_count + servers.size();
  run_for(4min);
  EXPECT_LE(host->get_progress().exchange_count, exchange_count);
  EXPECT_EQ(read_relay().leap, LeapIndicator::kUnsynchronized);
  EXPECT_NE(get_status().servers[1].reason.find("relay = true"), std::string::npos);
}

TEST_F(RelayHostTest, LiarsThatClaimToBeRelaysCostNoAnswer) {
  for (std::size_t index = 0; index < 2; ++index) {
    servers[index].modify_reading = [](ReferenceReading& reading) {
      reading.stratum = kRelayStratum;
    };
  }
  synchronize_host();
  EXPECT_EQ(read_relay().leap, LeapIndicator::kNone);
}

TEST_F(RelayHostTest, ReloadStartsAndEndsTheService) {
  synchronize_host();
  for (const bool is_relay : {false, true}) {
    settings.is_relay = is_relay;
    host->reconfigure(settings, read_counter());
    run_for(3s);
    EXPECT_EQ(read_relay().leap == LeapIndicator::kNone, is_relay);
  }
}

TEST_F(RelayHostTest, SaysWhenItsBoundRestsOnDeclarations) {
  synchronize_host();
  EXPECT_FALSE(is_declared());
  for (const Duration min_delay : {90us, 0us}) {
    for (ServerSettings& server : settings.servers) {
      server.min_delays = {min_delay, min_delay};
    }
    host->reconfigure(settings, read_counter());
    for (int count = 0; count < 3000; ++count) {
      run_for(20ms);
      // Without declarations, the paths prove no less than their one-way delay.
      ASSERT_TRUE(is_declared() || read_relay().root_dispersion >= 100us);
    }
    EXPECT_EQ(is_declared(), min_delay != 0us);
  }
}

TEST_F(RelayHostTest, AnnouncesAnInsertedSecondAndIsUnsynchronizedDuringIt) {
  start_before_month_end(1);
  EXPECT_EQ(read_relay().leap, LeapIndicator::kInsertSecond);
  run_for(1min + 500ms);
  EXPECT_EQ(read_relay().leap, LeapIndicator::kUnsynchronized);
  run_for(1s);
  EXPECT_EQ(read_relay().leap, LeapIndicator::kNone);
}

TEST_F(RelayHostTest, AnnouncesADeletedSecond) {
  start_before_month_end(-1);
  EXPECT_EQ(read_relay().leap, LeapIndicator::kDeleteSecond);
  run_for(1min);
  EXPECT_EQ(read_relay().leap, LeapIndicator::kNone);
}

TEST_F(RelayHostTest, DeniesALeapSecondOnceItsServersHave) {
  start_before_month_end(0);
  run_for(25s);
  for (int second = 0; second < 60; ++second) {
    ASSERT_EQ(read_relay().leap, LeapIndicator::kNone) << second;
    run_for(1s);
  }
}

// Its servers may have announced one since.
TEST_F(RelayHostTest, DeniesNoLeapSecondWhileItIsCutOff) {
  for (const Duration cut_delay : {0s, 30s}) {
    servers = std::vector<TestServer>(6);
    true_time = kMonthEnd - 1h;
    disk = {};
    last_served_time_ns = 0;
    start_before_month_end(0);
    run_for(cut_delay);
    stop_servers(6);
    run_for(55s - cut_delay);
    ASSERT_TRUE(read_clock().has_time());
    EXPECT_EQ(read_relay().leap, LeapIndicator::kUnsynchronized);
  }
}

class RelayClientTest : public HostFixture {
 protected:
  void serve_from_relays(bool rests_on_declaration) {
    for (TestServer& server : servers) {
      server.root_distance = 200us;
      server.modify_reading = [=](ReferenceReading& reading) {
        reading.stratum = kRelayStratum;
        reading.reference_id =
            encode_relay_identity({.rests_on_declaration = rests_on_declaration});
      };
    }
  }

  [[nodiscard]] bool needs_undeclared_bound() const override { return true; }
  void handle_undeclared_bound(const std::optional<UndeclaredBound>& bound) override {
    undeclared_bound = bound;
  }

  std::optional<UndeclaredBound> undeclared_bound;
};

TEST_F(RelayClientTest, MaxErrorDoesNotApplyToARelay) {
  serve_from_relays(false);
  for (std::size_t index = 0; index < servers.size(); ++index) {
    declare_max_error(index, 1us);
  }
  set_server_errors(6, 190us);
  synchronize_host();
  EXPECT_GE(read_clock().get_bound_ns(), 300'000);
  EXPECT_TRUE(undeclared_bound);
}

// A relay's time moves inside its interval, and jumps back when a new proof narrows that.
TEST_F(RelayClientTest, MovingIntervalsOfHonestRelaysWidenNoLaterInterval) {
  serve_from_relays(false);
  const auto set_intervals = [this](const auto& draw_error) {
    for (TestServer& server : servers) {
      server.server_error = draw_error();
      server.root_distance = std::chrono::abs(server.server_error) + 20us;
    }
  };
  set_intervals([] { return 0us; });
  synchronize_host();
  run_for(5min);
  const auto read_width_ns = [this] {
    const Reading reading = read_clock();
    return reading.latest_ns - reading.earliest_ns;
  };
  const std::int64_t steady_width_ns = read_width_ns();
  std::mt19937 random(1);
  for (int round = 0; round < 20; ++round) {
    set_intervals([&] { return 1us * std::uniform_int_distribution(-300, 300)(random); });
    run_for(1s * (1 + random() % 20));
    set_intervals([] { return 0us; });
    run_for(5s);
    ASSERT_LT(read_width_ns(), steady_width_ns + 15'000) << round;
  }
  EXPECT_EQ(unanswered_probe_count, 0);
  EXPECT_TRUE(alarms.empty()) << alarms.front().message;
}

TEST_F(RelayClientTest, DeclaredRelaysAreSilentInTheUndeclaredBoundAlsoAfterARestart) {
  serve_from_relays(true);
  synchronize_host();
  EXPECT_FALSE(undeclared_bound);
  kill_host();
  stop_servers(5);
  start_host();
  run_for(10s);
  EXPECT_FALSE(undeclared_bound);
  servers = std::vector<TestServer>(6);
  serve_from_relays(false);
  run_for(10s);
  EXPECT_TRUE(undeclared_bound);
}

}  // namespace
}  // namespace curlew
