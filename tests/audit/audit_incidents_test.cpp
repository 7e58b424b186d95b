#include "audit/audit_incidents.h"

#include <gmock/gmock.h>

#include <random>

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
      return Duration{1ms} * (random() % (1000 * limit));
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

}  // namespace
}  // namespace curlew
