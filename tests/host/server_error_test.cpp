// A server's error depends only on its current reply and the configuration.

#include <gmock/gmock.h>

#include <random>

#include "host/advertised_error.h"
#include "host/world/host_fixture.h"
#include "support/open_bug.h"

namespace curlew {
namespace {

using testing::HasSubstr;

constexpr HealthyState kHealthyGpsState{.root_distance = 400us,
                                        .stratum = 1,
                                        .max_reference_age = 32s,
                                        .reference_id = make_reference_id("GPS")};

class ServerErrorTest : public testing::Test {
 protected:
  [[nodiscard]] std::optional<Duration> get_error() const {
    return get_server_error(get_advertised_error(reply), max_error, healthy_state);
  }

  [[nodiscard]] std::string describe_reply() const {
    return describe_unhealthy_reply(get_advertised_error(reply), healthy_state);
  }

  Measurement reply{.root_distance = 400us, .reference_id = make_reference_id("GPS"), .stratum = 1};
  std::optional<Duration> max_error = 5us;
  HealthyState healthy_state = kHealthyGpsState;
};

TEST_F(ServerErrorTest, OnlyACoarseRootDistanceHasAMinimum) {
  max_error.reset();
  reply.root_distance = 1us;
  EXPECT_EQ(get_error(), 15'259ns);
  reply.has_fine_root_distance = true;
  EXPECT_EQ(get_error(), 1us);
}

TEST_F(ServerErrorTest, ExcessOverTheHealthyDistanceCounts) {
  for (const auto& [distance, expected] : std::vector<std::pair<Duration, Duration>>{
           {0us, 5us}, {400us, 5us}, {400'001ns, 5'001ns}, {5ms, 4'605us}}) {
    reply.root_distance = distance;
    EXPECT_EQ(get_error(), expected);
  }
  max_error = 1s;
  reply.root_distance = kRootDistanceLimit - 1ns;
  EXPECT_EQ(get_error(), kRootDistanceLimit - 1ns);
}

TEST_F(ServerErrorTest, AnotherStratumIsSilent) {
  reply.stratum = 10;
  EXPECT_EQ(get_error(), std::nullopt);
  EXPECT_THAT(describe_reply(), HasSubstr("stratum is 10, and healthy_stratum is 1"));
}

TEST_F(ServerErrorTest, AnotherReferenceIsSilentIfOneIsDeclared) {
  reply.reference_id = make_reference_id("OCXO");
  EXPECT_EQ(get_error(), std::nullopt);
  EXPECT_THAT(describe_reply(), HasSubstr("OCXO, and healthy_reference_id is GPS"));
  healthy_state.reference_id.reset();
  EXPECT_EQ(get_error(), 5us);
}

TEST_F(ServerErrorTest, OrphanAtTheHealthyStratumIsSilent) {
  healthy_state.reference_id.reset();
  reply.reference_id = 0x7f7f'0101;
  EXPECT_EQ(get_error(), std::nullopt);
  EXPECT_THAT(describe_reply(), HasSubstr("127.127.1.1, its own clock"));
}

TEST_F(ServerErrorTest, OldOrMissingReferenceTimestampIsSilent) {
  reply.reference_age_s = 32;
  EXPECT_EQ(get_error(), 5us);
  reply.reference_age_s = 33;
  EXPECT_EQ(get_error(), std::nullopt);
  EXPECT_THAT(describe_reply(), HasSubstr("33s old, and max_reference_age is 32s"));
  reply.reference_age_s = 0;
  reply.has_reference_timestamp = false;
  EXPECT_EQ(get_error(), std::nullopt);
  EXPECT_THAT(describe_reply(), HasSubstr("no reference timestamp"));
}

// The server's root distance has grown with its age, and the host could use that in its place.
TEST_F(ServerErrorTest, HealthyServerThatLengthensItsPollsKeepsItsVote) {
  reply.stratum = healthy_state.stratum = 2;
  reply.reference_age_s = 1024;
  reply.root_distance = 900us;
  EXPECT_OPEN_BUG(get_error().has_value(), testing::IsTrue(), testing::IsFalse(),
                  "journal/declared-healthy-state.md");
}

TEST_F(ServerErrorTest, DistanceOfAChronyFeedIsNeverReplaced) {
  reply.is_fed_by_curlew = true;
  EXPECT_EQ(get_error(), 405us);
}

/// Six appliances advertise 400 us, and are declared to be within 5 us.
class DeclaredErrorTest : public HostFixture {
 protected:
  DeclaredErrorTest() {
    for (std::size_t index = 0; index < servers.size(); ++index) {
      settings.servers[index].max_error = 5us;
      settings.servers[index].healthy_state = kHealthyGpsState;
      // The header rounds 400 us up to 412 us.
      settings.servers[index].healthy_state.root_distance = 413us;
      set_header(index, 400us, 1, "GPS");
    }
  }

  void set_header(std::size_t server_index, Duration distance, std::uint8_t stratum,
                  std::string_view reference) {
    servers[server_index].root_distance = distance;
    servers[server_index].modify_reading =
        [stratum, reference_id = make_reference_id(reference)](ReferenceReading& reading) {
          reading.stratum = stratum;
          reading.reference_id = reference_id;
        };
  }

  /// Four servers drift ahead at 1 ppm, up to 600 us.
  void drift_servers() {
    for (Duration error = 1us; error <= 600us; error += 1us) {
      set_server_errors(4, error);
      run_for(1s);
    }
  }
};

TEST_F(DeclaredErrorTest, FirstAnswerUsesMaxError) {
  start_host();
  run_until_answer();
  run_for(100ms);
  EXPECT_LT(read_clock().get_bound_ns(), 200'000);
}

TEST_F(DeclaredErrorTest, OrphansAreSilentUntilTheirReferenceReturns) {
  synchronize_host();
  for (std::size_t index = 0; index < 4; ++index) {
    set_header(index, 0us, 10, "LOCL");
  }
  drift_servers();
  EXPECT_FALSE(read_clock().has_time());
  EXPECT_EQ(get_status().servers[0].verdict, ServerVerdict::kSilent);
  EXPECT_THAT(get_status().servers[0].reason, HasSubstr("healthy_stratum"));

  set_server_errors(4, 0us);
  set_header(0, 400us, 1, "GPS");
  EXPECT_LT(run_until_answer(), 5s);
  EXPECT_EQ(get_status().servers[0].root_distance, 5us);
}

// The limit in docs/guarantees.md: these packets equal those of a slower oscillator.
TEST_F(DeclaredErrorTest, HoldoverWithAHealthyHeaderGivesWrongAnswersUntilItEnds) {
  synchronize_host();
  expected_error.reset();
  drift_servers();
  const Reading reading = read_clock();
  ASSERT_TRUE(reading.has_time());
  const Duration earliest_error = UnixTime{Duration{reading.earliest_ns}} - get_utc();
  EXPECT_GT(earliest_error, 0us);
  EXPECT_LE(earliest_error, 600us);

  set_server_errors(4, 0us);
  run_for(5s);
  expected_error = 0s;
  run_for(5min);
  EXPECT_TRUE(read_clock().has_time());
}

/// The parameter is the seed.
class RandomHeaderTest : public DeclaredErrorTest, public testing::WithParamInterface<unsigned> {};

INSTANTIATE_TEST_SUITE_P(Seeds, RandomHeaderTest, testing::Range(0U, 4U));

TEST_P(RandomHeaderTest, ErrorIsIndependentOfEarlierRepliesRestartsAndAddresses) {
  std::mt19937 random(GetParam());
  settings.servers[0].address = "dual.invalid:123";
  settings.servers[0].lookup = {{"192.0.2.1:123", "192.0.2.2:123"}};
  start_host();
  for (int step = 0; step < 150 && !HasFailure(); ++step) {
    SCOPED_TRACE(step);
    const Duration distance = 200us * (random() % 5);
    const std::uint8_t stratum = random() % 4 == 0 ? 10 : 1;
    const std::string_view reference = random() % 4 == 0 ? "OCXO" : "GPS";
    set_header(0, distance, stratum, reference);
    if (const auto event = random() % 8; event < 2) {
      event == 0 ? reboot_machine(10s) : kill_host();
      start_host();
    } else if (event == 2) {
      host->select_next_address(0, read_counter());
    } else if (event == 3) {
      host->reconfigure(settings, read_counter());
    }
    run_for(5s);
    const ServerStatus status = get_status().servers[0];
    if (stratum == 1 && reference == "GPS") {
      const Duration expected = 5us + std::max<Duration>(distance - 413us, 0us);
      EXPECT_GE(status.root_distance, expected);
      EXPECT_LE(status.root_distance, expected + kRootDistanceResolution);
      EXPECT_LT(status.last_exchange_age.value(), 4s);
    } else {
      EXPECT_EQ(status.verdict, ServerVerdict::kSilent);
      EXPECT_GT(status.last_exchange_age.value_or(5s), 4900ms);
    }
  }
}

}  // namespace
}  // namespace curlew
