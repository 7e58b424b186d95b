#include "ntp/timing_loop.h"

#include "host/world/host_fixture.h"

namespace curlew {
namespace {

constexpr std::uint32_t kOwnAddress = 0xC000'0201;
constexpr std::uint32_t kOtherAddress = 0xC000'0202;

struct ServerSource {
  std::uint8_t stratum;
  std::uint32_t reference_id;
};

// The default printer would put the padding bytes into the names of the CTest tests.
void PrintTo(const ServerSource& source, std::ostream* stream) {
  *stream << "stratum " << int{source.stratum};
}

class TimingLoopTest : public HostFixture, public testing::WithParamInterface<ServerSource> {
 protected:
  /// Applies to all servers but the first.
  void set_source(ServerSource source, Duration error) {
    for (std::size_t index = 1; index < servers.size(); ++index) {
      host->set_fed_reference_id(index, kOwnAddress);
      servers[index].server_error = error;
      servers[index].modify_reading = [source](ReferenceReading& reading) {
        reading.stratum = source.stratum;
        reading.reference_id = source.reference_id;
      };
    }
  }
};

TEST_P(TimingLoopTest, FedServersAloneGiveNoFreshQuorum) {
  synchronize_host();
  set_source(GetParam(), 0s);
  run_for(20s);
  EXPECT_EQ(read_clock().status, ClockStatus::kSynchronized);
  servers[0].is_reachable = false;
  run_for(20s);
  EXPECT_EQ(read_clock().status, ClockStatus::kHoldover);
  EXPECT_NE(get_status().servers[1].reason.find("chrony feed"), std::string::npos);
}

TEST_P(TimingLoopTest, BoundIncludesTheErrorThatAFedServerOmits) {
  synchronize_host();
  set_source(GetParam(), 900us);
  run_for(20min);
  EXPECT_FALSE(was_alarm_raised(AlarmKind::kContradiction));
  EXPECT_FALSE(read_clock().has_time());
}

// read_clock() checks that each answer's bound holds true time.
TEST_P(TimingLoopTest, OnlyACarriedBoundOutlastsTheErrorOfFedServers) {
  settings.route_floors = kCarriedRouteFloors;
  synchronize_host();
  set_source(GetParam(), 900us);
  run_for(2min);
  for (int minute = 2; minute < 30; ++minute) {
    const std::optional<Estimate> estimate = get_status().estimate;
    EXPECT_TRUE(!estimate || estimate->bound.route_compensated) << minute;
    run_for(1min);
  }
  EXPECT_FALSE(was_alarm_raised(AlarmKind::kContradiction));
}

TEST_F(TimingLoopTest, BoundHoldsWhileFedServersCreep) {
  settings.route_floors = kCarriedRouteFloors;
  synchronize_host();
  for (Duration error{}; error <= 900us; error += 1us) {
    set_source({2, kOwnAddress}, error);
    run_for(2s);
  }
  run_for(20min);
  EXPECT_FALSE(was_alarm_raised(AlarmKind::kContradiction));
}

INSTANTIATE_TEST_SUITE_P(Markers, TimingLoopTest,
                         testing::Values(ServerSource{1, make_reference_id("CRLW")},
                                         ServerSource{2, kOwnAddress},
                                         ServerSource{kFedStratum + 2, kOtherAddress}));

TEST_F(TimingLoopTest, OrdinarySecondaryServersAreIndependent) {
  synchronize_host();
  set_source({kFedStratum - 1, kOtherAddress}, 0s);
  servers[0].is_reachable = false;
  run_for(10min);
  EXPECT_EQ(read_clock().status, ClockStatus::kSynchronized);
}

TEST(ReferenceIdTest, IsTheIpv4AddressOrTheStartOfTheIpv6Digest) {
  EXPECT_EQ(compute_reference_id(Bytes{192, 0, 2, 1}), kOwnAddress);
  Bytes loopback(16);
  loopback.back() = 1;
  EXPECT_EQ(compute_reference_id(loopback), 0xCF40'4DC8U);
}

}  // namespace
}  // namespace curlew
