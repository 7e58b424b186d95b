#include "audit/audit_incidents.h"

#include <gmock/gmock.h>

#include <random>

#include "audit/recorded_history_fixture.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;

constexpr UnixTime kIncidentEpoch{1'800'000'000s};

/// Returns hosts in three sites that poll s0 to s5 for 30 days.
std::vector<AuditedHost> make_polling_hosts(std::size_t host_count) {
  std::vector<AuditedHost> hosts(host_count);
  for (std::size_t index = 0; index < host_count; ++index) {
    hosts[index].site = std::string(1, "abc"[index % 3]);
    for (const char* name : {"s0", "s1", "s2", "s3", "s4", "s5"}) {
      hosts[index].servers.push_back(
          {.name = name, .period = {kIncidentEpoch, kIncidentEpoch + 30 * 24h}});
    }
  }
  return hosts;
}

// Hosts notice a fault and its end at different times, and each day has the same three faults.
TEST(AuditIncidentsTest, FindsEachOccurrenceOfOverlappingFaultsOnce) {
  constexpr std::size_t kHostCount = 60;
  constexpr int kDayCount = 20;
  for (unsigned seed = 0; seed < 20; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    const auto draw_seconds = [&random](unsigned limit) {
      return Duration{1ms} * (random() % (1000UL * limit));
    };
    const auto blur_period = [&](UnixTime begin, Duration duration) {
      return Period{begin + draw_seconds(10), begin + duration + draw_seconds(10)};
    };
    std::vector<AuditedHost> hosts = make_polling_hosts(kHostCount);
    for (int day = 0; day < kDayCount; ++day) {
      const UnixTime begin = kIncidentEpoch + day * 24h + draw_seconds(3600);
      const Duration duration = 2min + draw_seconds(3600);
      for (std::size_t index = 0; index < kHostCount; ++index) {
        AuditedHost& host = hosts[index];
        host.fault_periods.push_back(
            {blur_period(begin + 20s, duration), 0, PathFaultKind::kSilence});
        if (host.site == "a") {
          for (const std::size_t server_index : {2, 3}) {
            host.fault_periods.push_back({blur_period(begin, duration), server_index,
                                          PathFaultKind::kDetour, PathDirection::kReverse, 3ms});
          }
          host.failed_periods.push_back({blur_period(begin, 30s)});
        } else if (host.site == "b") {
          host.reboot_periods.push_back(blur_period(begin + 12h, 40s));
          host.failed_periods.push_back({blur_period(begin + 6h, 10s)});
        }
      }
    }
    const std::vector<AuditIncident> incidents = find_audit_incidents(hosts);
    ASSERT_EQ(incidents.size(), 3U * kDayCount);
    for (std::size_t index = 0; index < incidents.size(); ++index) {
      const AuditIncident& incident = incidents[index];
      const auto expected = std::to_array<std::tuple<std::string, std::size_t, std::size_t>>(
          {{"replies from s2 and s3 to site a take 3ms longer", 20, 20},
           {"s0 gives no host a usable reply", 60, 20},
           {"hosts of site b have rebooted together", 20, 0}});
      ASSERT_EQ(std::tuple(describe_incident(incident), incident.host_indexes.size(),
                           incident.failed_host_count),
                expected[index % 3]);
    }
    EXPECT_THAT(hosts[0].failed_periods[1].incident_indexes, testing::ElementsAre(3, 4));
    EXPECT_THAT(hosts[1].failed_periods[1].incident_indexes, testing::IsEmpty());
  }
}

TEST(AuditIncidentsTest, HostsThatAreOffDoNotVouchForADeadServer) {
  std::vector<AuditedHost> hosts = make_polling_hosts(6);
  const Period outage{kIncidentEpoch + 1h, kIncidentEpoch + 2h};
  for (AuditedHost& host : hosts) {
    if (host.site == "c") {
      host.reboot_periods.push_back(outage);
    } else {
      host.fault_periods.push_back({outage, 0, PathFaultKind::kSilence});
    }
  }
  EXPECT_THAT(find_audit_incidents(hosts), testing::ElementsAre(testing::Field(
                                               &AuditIncident::cause, IncidentCause::kDeadServer)));
}

/// Returns the description and the number of hosts of each incident.
std::vector<std::string> describe_audit_incidents(std::vector<AuditedHost>& hosts) {
  std::vector<std::string> lines;
  for (const AuditIncident& incident : find_audit_incidents(hosts)) {
    lines.push_back(describe_incident(incident) + "; " +
                    std::to_string(incident.host_indexes.size()));
  }
  return lines;
}

Period make_fault_period(Duration begin, Duration end) {
  return {kIncidentEpoch + 1h + begin, kIncidentEpoch + 1h + end};
}

TEST(AuditIncidentsTest, HostWhoseFaultEndsLastStaysInItsIncident) {
  std::vector<AuditedHost> hosts = make_polling_hosts(9);
  for (const std::size_t index : {0, 3, 6}) {
    hosts[index].fault_periods.push_back({make_fault_period(0s, index == 6 ? 1h : 2min), 0,
                                          PathFaultKind::kDetour, PathDirection::kForward, 3ms});
  }
  EXPECT_THAT(describe_audit_incidents(hosts),
              testing::ElementsAre("requests from site a to s0 take 3ms longer; 3"));
}

TEST(AuditIncidentsTest, LieThatOtherSitesSeeBrieflyIsOneIncident) {
  std::vector<AuditedHost> hosts = make_polling_hosts(9);
  for (const std::size_t index : {0, 3, 6}) {
    hosts[index].fault_periods.push_back({make_fault_period(0s, 1h), 0, PathFaultKind::kWrongTime});
  }
  for (const std::size_t index : {1, 2}) {
    hosts[index].fault_periods.push_back(
        {make_fault_period(5min, 6min), 0, PathFaultKind::kOutlier});
  }
  EXPECT_THAT(describe_audit_incidents(hosts),
              testing::ElementsAre("s0 gives a wrong time to sites a, b and c; 5"));
}

TEST(AuditIncidentsTest, FaultsOfOneHostAreAnIncidentIfItLosesItsTime) {
  std::vector<AuditedHost> hosts = make_polling_hosts(9);
  for (const std::size_t server_index : {0, 1, 2, 3}) {
    hosts[0].fault_periods.push_back(
        {make_fault_period(0s, 10min), server_index, PathFaultKind::kSilence});
  }
  EXPECT_THAT(describe_audit_incidents(hosts), testing::IsEmpty());
  hosts[0].failed_periods.push_back({make_fault_period(9min, 10min)});
  hosts[0].failed_periods[0].grades.set(static_cast<std::size_t>(Grade::kUnsynchronized));
  EXPECT_THAT(describe_audit_incidents(hosts),
              testing::ElementsAre("hosts of site a get no usable reply from s0, s1, s2 and s3, "
                                   "although others do; 1"));
}

TEST(AuditIncidentsTest, UnknownDirectionAtTheStartOfADetourIsNoIncident) {
  std::vector<AuditedHost> hosts = make_polling_hosts(9);
  for (const std::size_t index : {0, 3}) {
    hosts[index].fault_periods = {
        {make_fault_period(0s, 15s), 0, PathFaultKind::kCongestion, PathDirection::kUnknown, 2ms},
        {make_fault_period(15s, 5min), 0, PathFaultKind::kDetour, PathDirection::kReverse, 3ms}};
  }
  EXPECT_THAT(describe_audit_incidents(hosts),
              testing::ElementsAre("replies from s0 to site a take 3ms longer; 2"));
}

using ContradictionFaultTest = RecordedHistoryTest;

TEST_F(ContradictionFaultTest, BlamesNoServerIfMoreLieThanTolerated) {
  expected_error.reset();
  for (const std::size_t liar_count : {3, 4}) {
    set_server_errors(liar_count, 200ms);
    run_for(2min);
    EXPECT_THAT(audit_history({.tolerance = 1ms}).host.fault_periods, testing::IsEmpty());
  }
  set_server_errors(6, 200ms);
  run_for(5min);
  servers[0].server_error = 1s;
  run_for(2min);
  EXPECT_THAT(audit_history({.tolerance = 1ms}).host.fault_periods,
              testing::Contains(testing::FieldsAre(testing::_, 0, PathFaultKind::kWrongTime,
                                                   testing::_, testing::_)));
}

}  // namespace
}  // namespace curlew
