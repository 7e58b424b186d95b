#include "fleet/incident_grouping.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <random>
#include <set>

namespace curlew {
namespace {

using namespace std::chrono_literals;
using enum IncidentCause;
using testing::ElementsAre;
using testing::IsEmpty;
using Names = std::vector<std::string>;

constexpr UnixTime kNow{1'800'000'000s};

/// Each site has two servers, such as "a1" and "a2", and every host polls all servers.
class TestFleet {
 public:
  explicit TestFleet(const std::vector<std::size_t>& site_sizes) {
    for (std::size_t index = 0; index < site_sizes.size(); ++index) {
      const std::string& site = sites.emplace_back(1, static_cast<char>('a' + index));
      servers.insert(servers.end(), {site + "1", site + "2"});
      observation.hosts.insert(observation.hosts.end(), site_sizes[index], {"", site});
      observation.sites[site].host_count = site_sizes[index];
    }
    for (auto& [site, counts] : observation.sites) {
      for (const std::string& server : servers) {
        counts.poller_counts[server] = counts.host_count;
      }
    }
  }

  /// An empty `site` selects all hosts.
  [[nodiscard]] std::vector<std::size_t> list_hosts(const std::string& site = "") const {
    std::vector<std::size_t> indexes;
    for (std::size_t index = 0; index < observation.hosts.size(); ++index) {
      if (site.empty() || observation.hosts[index].site == site) {
        indexes.push_back(index);
      }
    }
    return indexes;
  }

  /// As in a daemon, a silent server has no other fault.
  void add_path_faults(const std::vector<std::size_t>& hosts, const Names& names,
                       const PathFault& fault) {
    for (const std::size_t host : hosts) {
      for (const std::string& server : names) {
        if (!silent_paths.contains({host, server})) {
          observation.path_faults.push_back(
              {host, server, fault.kind, fault.direction, fault.delay_increase, kNow - fault.age});
        }
        if (fault.kind == PathFaultKind::kSilence) {
          silent_paths.insert({host, server});
        }
      }
    }
  }

  void add_host_faults(const std::vector<std::size_t>& hosts, HostFaultKind kind,
                       Duration age = 0s) {
    for (const std::size_t host : hosts) {
      observation.host_faults.push_back({host, kind, kNow - age});
      SiteCounts& counts = observation.sites[observation.hosts[host].site];
      for (auto& [server, count] : counts.poller_counts) {
        count -= kind <= HostFaultKind::kDaemonDown ? 1 : 0;
      }
    }
  }

  void cut_site(const std::string& cut) {
    for (const std::string& site : sites) {
      for (const std::string& server : servers) {
        if ((site == cut) != server.starts_with(cut)) {
          add_path_faults(list_hosts(site), {server}, {PathFaultKind::kSilence});
        }
      }
    }
  }

  /// Returns one line for each incident.
  [[nodiscard]] Names describe_incidents() const {
    Names lines;
    for (const Incident& incident : group_incidents(observation).incidents) {
      lines.push_back(
          fmt::format("{}; {}", describe_incident(incident), incident.host_indexes.size()));
      for (const IncidentCause cause : incident.alternatives) {
        lines.back() += fmt::format("; or {}", get_name(cause));
      }
    }
    return lines;
  }

  FleetObservation observation{kNow};
  Names sites;
  Names servers;
  std::set<std::pair<std::size_t, std::string>> silent_paths;
};

constexpr PathFault kForwardDetour{PathFaultKind::kDetour, PathDirection::kForward, 3ms};

TEST(IncidentGroupingTest, SeparatesTheDirectionsAndSizesOfOneSite) {
  TestFleet fleet({6, 4});
  fleet.add_path_faults({0, 1}, {"b1", "b2"}, kForwardDetour);
  fleet.add_path_faults({2, 3}, {"b1", "b2"},
                        {PathFaultKind::kDetour, PathDirection::kReverse, 3ms});
  fleet.add_path_faults({4, 5}, {"b1"},
                        {PathFaultKind::kCongestion, PathDirection::kForward, 700us});
  EXPECT_THAT(fleet.describe_incidents(),
              ElementsAre("requests from site a to b1 and b2 take 3ms longer; 2",
                          "replies from b1 and b2 to site a take 3ms longer; 2",
                          "requests from site a to b1 wait about 700us longer in queues; 2"));
}

TEST(IncidentGroupingTest, JoinsTheSitesBehindOneServersLink) {
  TestFleet fleet({3, 3});
  fleet.add_path_faults(fleet.list_hosts(), {"b1"}, kForwardDetour);
  EXPECT_THAT(fleet.describe_incidents(),
              ElementsAre("requests from sites a and b to b1 take 3ms longer; 6"));
}

TEST(IncidentGroupingTest, BlamesNeitherOfTwoSitesForTheirCut) {
  TestFleet fleet({5, 3});
  fleet.cut_site("b");
  EXPECT_THAT(fleet.describe_incidents(),
              ElementsAre("sites a and b are cut off from one another; 8"));
}

TEST(IncidentGroupingTest, CannotTellADeadServerFromItsRouteWithOneSite) {
  TestFleet fleet({4});
  fleet.add_path_faults(fleet.list_hosts(), {"a1"}, {PathFaultKind::kSilence});
  EXPECT_THAT(fleet.describe_incidents(),
              ElementsAre("a1 gives no host a usable reply; 4; or unreachable_server"));
}

TEST(IncidentGroupingTest, ServerThatOthersReachIsNotDead) {
  TestFleet fleet({4, 4, 4});
  fleet.add_path_faults(fleet.list_hosts("a"), {"b1", "b2"}, {PathFaultKind::kSilence});
  EXPECT_THAT(
      fleet.describe_incidents(),
      ElementsAre("hosts of site a get no usable reply from b1 and b2, although others do; 4"));
}

TEST(IncidentGroupingTest, SiteThatVanishesWithItsServersIsCutOrWithoutPower) {
  TestFleet fleet({4, 3});
  fleet.add_host_faults(fleet.list_hosts("b"), HostFaultKind::kUnreachable, 40s);
  fleet.add_path_faults(fleet.list_hosts("a"), {"b1", "b2"},
                        {.kind = PathFaultKind::kSilence, .age = 45s});
  fleet.add_path_faults(fleet.list_hosts("a"), {"a1"},
                        {.kind = PathFaultKind::kSilence, .age = 1h});
  EXPECT_THAT(fleet.describe_incidents(),
              ElementsAre("site b is cut off, with b1 and b2; 3; or mass_reboot",
                          "a1 gives no host a usable reply; 4; or unreachable_server"));
}

TEST(IncidentGroupingTest, OutlierNeedsMostOfItsClientsAndMayBeAPath) {
  TestFleet fleet({3, 4});
  fleet.add_path_faults(fleet.list_hosts("a"), {"b1"}, {PathFaultKind::kOutlier});
  EXPECT_THAT(fleet.describe_incidents(), IsEmpty());
  fleet.add_path_faults(fleet.list_hosts("b"), {"b1"}, {PathFaultKind::kOutlier});
  EXPECT_THAT(fleet.describe_incidents(),
              ElementsAre("b1 gives a wrong time to sites a and b; 7; or detour"));
}

TEST(IncidentGroupingTest, OneLiarDoesNotExplainAHostWithoutTime) {
  TestFleet fleet({2, 2, 2});
  fleet.add_path_faults(fleet.list_hosts(), {"b1"}, {PathFaultKind::kWrongTime});
  fleet.add_path_faults({0}, fleet.servers, kForwardDetour);
  fleet.add_host_faults({0, 5}, HostFaultKind::kUnsynchronized);
  fleet.add_host_faults({3}, HostFaultKind::kDaemonDown);
  EXPECT_THAT(fleet.describe_incidents(),
              ElementsAre("requests from site a to a1, a2, b1, b2, c1 and c2 take 3ms longer; 1",
                          "b1 gives a wrong time to sites a, b and c; 6",
                          "curlewd does not run on hosts of site b; 1",
                          "hosts of site c are unsynchronized for no known cause; 1"));
}

TEST(IncidentGroupingTest, RoutineRebootsAndSinglePathsAreNoIncident) {
  TestFleet fleet({1000, 1000});
  fleet.add_host_faults({1, 2, 3, 4, 1500}, HostFaultKind::kRebooted);
  fleet.add_path_faults({7, 8, 9}, {"b1"}, kForwardDetour);
  EXPECT_THAT(fleet.describe_incidents(), IsEmpty());
  EXPECT_EQ(group_incidents(fleet.observation).isolated_fault_indexes.size(), 3U);
}

TEST(IncidentGroupingTest, SmallDelayTakesAQuarterOfTheSite) {
  TestFleet fleet({12});
  const PathFault queue{PathFaultKind::kCongestion, PathDirection::kForward, 600us};
  fleet.add_path_faults({0, 1}, fleet.servers, queue);
  EXPECT_THAT(fleet.describe_incidents(), IsEmpty());
  fleet.add_path_faults({2}, fleet.servers, queue);
  EXPECT_THAT(fleet.describe_incidents(), testing::SizeIs(1));
}

TEST(IncidentGroupingTest, ServerWithFewClientsIsWrongIfMostOfThemProveIt) {
  TestFleet fleet({1000});
  fleet.observation.sites["a"].poller_counts["rack7"] = 5;
  fleet.add_path_faults({0, 1}, {"rack7"}, {PathFaultKind::kWrongTime});
  EXPECT_THAT(fleet.describe_incidents(), IsEmpty());
  fleet.add_path_faults({2}, {"rack7"}, {PathFaultKind::kWrongTime});
  EXPECT_THAT(fleet.describe_incidents(), ElementsAre("rack7 gives a wrong time to site a; 3"));
}

TEST(IncidentGroupingTest, ContradictionOfOneHostWithTimeIsIsolated) {
  TestFleet fleet({3, 3});
  fleet.add_path_faults({0}, fleet.servers, {PathFaultKind::kContradiction});
  EXPECT_THAT(fleet.describe_incidents(), IsEmpty());
  fleet.add_path_faults({1, 3, 4}, fleet.servers, {PathFaultKind::kContradiction});
  fleet.add_host_faults({1}, HostFaultKind::kUnsynchronized);
  EXPECT_THAT(
      fleet.describe_incidents(),
      ElementsAre(
          "hosts of sites a and b have found their servers' time to contradict their own; 4"));
}

TEST(IncidentGroupingTest, ContradictionOfOtherHostsPutsAVerdictInDoubt) {
  TestFleet fleet({3, 3});
  fleet.add_path_faults(fleet.list_hosts("a"), fleet.servers, {PathFaultKind::kContradiction});
  fleet.add_path_faults(fleet.list_hosts("b"), {"b1"}, {PathFaultKind::kWrongTime});
  EXPECT_THAT(fleet.describe_incidents(),
              ElementsAre(testing::_, "b1 gives a wrong time to site b; 3; or contradiction"));
}

using ExpectedIncident = std::tuple<IncidentCause, PathDirection, Names, std::vector<std::size_t>>;

/// Some hosts of `site` each measure somewhat more than `least_fault`.
ExpectedIncident add_random_delay(TestFleet& fleet, const std::string& site, Names servers,
                                  const PathFault& least_fault, std::mt19937& random) {
  const bool is_detour = least_fault.kind == PathFaultKind::kDetour;
  std::vector<std::size_t> hosts = fleet.list_hosts(site);
  const std::size_t min_count = 2 + (is_detour ? 0 : hosts.size() / 4);
  hosts.resize(min_count + random() % (hosts.size() - min_count + 1));
  std::ranges::sort(servers);
  for (const std::size_t host : hosts) {
    PathFault fault = least_fault;
    fault.delay_increase += 1us * (random() % (is_detour ? 200 : 600));
    fault.age += 1s * (random() % 20);
    fleet.add_path_faults({host}, servers, fault);
  }
  return {is_detour ? kDetour : kCongestion, least_fault.direction, servers, hosts};
}

/// Adds a random subset of the kinds of fault, each on other servers, and returns their incidents.
std::set<ExpectedIncident> add_random_faults(TestFleet& fleet, std::mt19937& random) {
  std::set<ExpectedIncident> expected;
  const auto draw_flag = [&random] { return random() % 2 == 0; };
  const auto draw_age = [&random] { return Duration{1s} * (random() % 3000); };
  Names sites = fleet.sites;
  std::ranges::shuffle(sites, random);
  Names servers = fleet.servers;
  std::ranges::shuffle(servers, random);
  const std::string cut = draw_flag() ? sites.back() : "none";
  std::erase_if(servers, [&](const std::string& server) { return server.starts_with(cut); });
  std::vector<std::size_t> connected_hosts = fleet.list_hosts();
  std::erase_if(connected_hosts,
                [&](auto index) { return fleet.observation.hosts[index].site == cut; });
  if (cut != "none") {
    fleet.cut_site(cut);
    expected.insert({kCutSite, {}, {cut + "1", cut + "2"}, fleet.list_hosts(cut)});
  }
  for (const auto& [cause, kind, server] :
       {std::tuple{kDeadServer, PathFaultKind::kSilence, servers[0]},
        {kWrongServer, PathFaultKind::kWrongTime, servers[1]}}) {
    if (draw_flag()) {
      fleet.add_path_faults(fleet.list_hosts(), {server}, {.kind = kind, .age = draw_age()});
      expected.insert(
          {cause, {}, {server}, cause == kDeadServer ? fleet.list_hosts() : connected_hosts});
    }
  }
  // A detour may include the liar, and the two delays may share hosts and servers.
  std::array directions = {PathDirection::kForward, PathDirection::kReverse};
  std::ranges::shuffle(directions, random);
  for (const PathFault& fault :
       {PathFault{PathFaultKind::kDetour, directions[0], 2900us, draw_age()},
        PathFault{PathFaultKind::kCongestion, directions[1], 500us, draw_age()}}) {
    if (draw_flag()) {
      const Names names(servers.begin() + 1, servers.begin() + 2 + static_cast<int>(random() % 3));
      expected.insert(add_random_delay(fleet, sites[random() % 2], names, fault, random));
    }
  }
  if (draw_flag()) {
    std::vector<std::size_t> hosts = fleet.list_hosts(sites[random() % sites.size()]);
    hosts.resize(3 + random() % (hosts.size() - 2));
    fleet.add_host_faults(hosts, HostFaultKind::kRebooted, 2min);
    expected.insert({kMassReboot, {}, {}, hosts});
  }
  return expected;
}

TEST(IncidentGroupingTest, NamesEachOfRandomOverlappingFaultsAndItsHosts) {
  for (unsigned seed = 0; seed < 2000; ++seed) {
    std::mt19937 random(seed);
    std::vector<std::size_t> site_sizes(3 + random() % 3);
    std::ranges::generate(site_sizes, [&random] { return 3 + random() % 30; });
    TestFleet fleet(site_sizes);
    const std::set<ExpectedIncident> expected = add_random_faults(fleet, random);
    std::ranges::shuffle(fleet.observation.path_faults, random);
    std::set<ExpectedIncident> actual;
    for (const Incident& incident : group_incidents(fleet.observation).incidents) {
      actual.insert({incident.cause, incident.direction, incident.servers, incident.host_indexes});
    }
    ASSERT_EQ(actual, expected) << "seed " << seed;
  }
}

TEST(IncidentGroupingTest, LosesAndRepeatsNoFaultOfArbitraryEvidence) {
  for (unsigned seed = 0; seed < 2000; ++seed) {
    std::mt19937 random(seed);
    TestFleet fleet({1 + random() % 4, 1 + random() % 4, 1 + random() % 4, 1 + random() % 4});
    for (const std::size_t host : fleet.list_hosts()) {
      for (auto count = random() % (1 + seed % 16); count > 0; --count) {
        const auto kind = static_cast<PathFaultKind>(random() % 2 == 0 ? 4 : random() % 6);
        fleet.add_path_faults(
            {host}, {fleet.servers[random() % fleet.servers.size()]},
            {kind, static_cast<PathDirection>(is_delay(kind) ? random() % 3 : 0),
             1us * (is_delay(kind) ? 1 + random() % 5000 : 0), 1s * (random() % 200)});
      }
      if (random() % 3 == 0) {
        fleet.add_host_faults({host}, static_cast<HostFaultKind>(random() % 4),
                              1s * (random() % 200));
      }
    }
    const IncidentGrouping grouping = group_incidents(fleet.observation);
    std::multiset<std::size_t> faults(grouping.isolated_fault_indexes.begin(),
                                      grouping.isolated_fault_indexes.end());
    std::set<std::size_t> hosts;
    for (const Incident& incident : grouping.incidents) {
      faults.insert(incident.path_fault_indexes.begin(), incident.path_fault_indexes.end());
      hosts.insert(incident.host_indexes.begin(), incident.host_indexes.end());
      hosts.insert(incident.other_host_indexes.begin(), incident.other_host_indexes.end());
    }
    ASSERT_EQ(faults.size(), fleet.observation.path_faults.size()) << "seed " << seed;
    ASSERT_EQ(std::ranges::adjacent_find(faults), faults.end()) << "seed " << seed;
    for (const ObservedHostFault& fault : fleet.observation.host_faults) {
      ASSERT_TRUE(fault.kind == HostFaultKind::kRebooted || hosts.contains(fault.host_index))
          << "seed " << seed;
    }
  }
}

}  // namespace
}  // namespace curlew
