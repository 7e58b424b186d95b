#include "daemon/path_monitor.h"

#include <gmock/gmock.h>

namespace curlew {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::FieldsAre;
using testing::IsEmpty;

/// The counter is 300 ppm fast, and the page's nominal frequency is 150 ppm above the host's.
class PathMonitorTest : public testing::Test {
 protected:
  PathMonitorTest() {
    status.host.local_rate = Rate{150'000};
    status.host.servers = {{"a1", ServerVerdict::kAccepted}, {"b1", ServerVerdict::kAccepted}};
    status.links = {{"192.0.2.1:123"}, {"192.0.2.2:123"}};
  }

  /// Only the requests to the server "b1" take `detour` longer.
  void run_polls(Duration duration, Duration detour = {}) {
    for (const Duration end = elapsed + duration; elapsed < end; elapsed += 1s) {
      const CounterTime counter{1h + elapsed + elapsed / 10'000 * 3};
      monitor.update_faults(status, 500us, counter.time_since_epoch().count());
      for (std::size_t index = 0; index < status.links.size(); ++index) {
        const Duration forward = 100us + (status.host.servers[index].name == "b1" ? detour : 0us);
        const UnixTime server_time{1'800'000'000s + elapsed + forward};
        monitor.add_exchange({index, counter, server_time, server_time, counter + forward + 100us});
      }
    }
  }

  DaemonStatus status;
  PathMonitor monitor{CounterScale(1'000'000'000), 1'000'150'000};
  Duration elapsed{};
};

TEST_F(PathMonitorTest, DetourFollowsItsServerThroughAReloadButNotToANewAddress) {
  run_polls(100s);
  run_polls(30s, 600us);
  std::swap(status.host.servers[0], status.host.servers[1]);
  std::swap(status.links[0], status.links[1]);
  run_polls(1s, 600us);
  EXPECT_THAT(status.links[0].faults,
              ElementsAre(FieldsAre(PathFaultKind::kDetour, PathDirection::kForward,
                                    testing::Gt(550us), testing::Gt(20s))));
  EXPECT_THAT(status.links[1].faults, IsEmpty());
  status.links[0].address = "192.0.2.3:123";
  run_polls(30s, 600us);
  EXPECT_THAT(status.links[0].faults, IsEmpty());
}

TEST_F(PathMonitorTest, SilenceCountsFromTheLastExchangeAndNotDuringAStart) {
  status.host.servers[0].verdict = status.host.servers[1].verdict = ServerVerdict::kSilent;
  status.host.servers[1].last_exchange_age = 15s;
  run_polls(1s);
  EXPECT_THAT(status.links[0].faults, IsEmpty());
  EXPECT_THAT(status.links[1].faults,
              ElementsAre(PathFault{.kind = PathFaultKind::kSilence, .age = 15s}));
}

TEST_F(PathMonitorTest, ContradictionReplacesTheVerdictsThatFollowFromIt) {
  const auto has_kind = [](PathFaultKind kind) { return testing::Field(&PathFault::kind, kind); };
  const auto is_contradiction = has_kind(PathFaultKind::kContradiction);
  // An earlier daemon counted these.
  status.host.contradiction_count = 2;
  run_polls(10s);
  EXPECT_THAT(status.links[0].faults, IsEmpty());

  ++status.host.contradiction_count;
  run_polls(3s);
  status.host.servers[0].verdict = ServerVerdict::kFalseticker;
  run_polls(2min);
  status.host.servers[1].verdict = ServerVerdict::kFalseticker;
  run_polls(1h);
  EXPECT_THAT(status.links[0].faults, ElementsAre(is_contradiction));
  EXPECT_THAT(status.links[1].faults,
              ElementsAre(has_kind(PathFaultKind::kWrongTime), is_contradiction));

  status.host.servers[0].verdict = ServerVerdict::kAccepted;
  run_polls(1s);
  EXPECT_THAT(status.links[0].faults, IsEmpty());
  EXPECT_THAT(status.links[1].faults, ElementsAre(has_kind(PathFaultKind::kWrongTime)));
}

TEST_F(PathMonitorTest, StepOfAllServersIsAFaultForTenMinutes) {
  run_polls(10s);
  ++status.host.contradiction_count;
  run_polls(9min + 1s);
  EXPECT_THAT(status.links[0].faults,
              ElementsAre(FieldsAre(PathFaultKind::kContradiction, testing::_, testing::_,
                                    testing::Ge(9min))));
  run_polls(2min);
  EXPECT_THAT(status.links[0].faults, IsEmpty());
}

}  // namespace
}  // namespace curlew
