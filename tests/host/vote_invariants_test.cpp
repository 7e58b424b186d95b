// The invariants of ServerIdentities hold for any sequence of events.

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <map>
#include <random>
#include <set>

#include "host/identity/server_identities.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;

/// Applies random events to the identities and to a model of the estimator's exchanges. The
/// parameter is the seed.
class VoteInvariantsTest : public testing::TestWithParam<unsigned> {
 protected:
  static constexpr Duration kWindow = 12min;

  /// What the estimator holds at one server index.
  struct PathState {
    std::string path;
    /// By destination.
    std::map<std::string, CounterTime> last_exchanges;
  };

  std::size_t draw_index(std::size_t count) { return random() % count; }

  Addresses draw_addresses() {
    std::set<std::string> addresses;
    for (std::size_t count = draw_index(4) == 0 ? 2 + draw_index(2) : 1; count > 0; --count) {
      const std::size_t number = draw_index(24);
      addresses.insert(number < 2 ? fmt::format("[{}]", number) : std::to_string(number));
    }
    return {addresses.begin(), addresses.end()};
  }

  LookupResult draw_lookup() {
    return {draw_addresses(), draw_index(4) == 0 ? draw_addresses() : Addresses{}};
  }

  void reload_configuration() {
    configuration.resize(1 + draw_index(9));
    for (ServerIdentity& server : configuration) {
      if (server.name.empty() || draw_index(3) == 0) {
        server = {.name = std::to_string(draw_index(100)),
                  .configured_address = std::to_string(draw_index(20)),
                  .source_address = draw_index(5) == 0 ? "second" : "",
                  .group = draw_index(4) == 0 ? std::to_string(draw_index(2)) : "",
                  .lookup = draw_index(2) == 0 ? draw_lookup() : LookupResult{}};
      }
    }
    std::ranges::shuffle(configuration, random);
    const std::size_t vote_count = std::ranges::max(find_configured_votes(configuration)) + 1;
    expected_liar_count = get_tolerated_liar_count(vote_count);
    tolerated_liars.reset();
    if (draw_index(3) == 0) {
      tolerated_liars = expected_liar_count = draw_index(expected_liar_count + 1);
    }
    move_states(identities.assign_servers(configuration, tolerated_liars));
  }

  void restart_with_unresolved_names() {
    const ServerIdentities previous = identities;
    std::set<std::string> configured_addresses;
    for (ServerIdentity& server : configuration) {
      server.lookup = {.is_redirect_pending = true};
      configured_addresses.insert(server.configured_address);
    }
    identities = ServerIdentities(previous.get_servers());
    move_states(identities.assign_servers(configuration, tolerated_liars));
    if (configured_addresses.size() == configuration.size()) {
      EXPECT_EQ(identities.get_votes(), previous.get_votes());
    }
  }

  void move_states(const StateIndexes& state_indexes) {
    states = select_states(states, state_indexes, configuration.size());
  }

  void apply_random_event() {
    const std::size_t index = draw_index(configuration.size());
    const ServerIdentity server = identities.get_servers()[index];
    now += 1s * draw_index(20);
    if (const std::size_t kind = draw_index(40); kind == 0) {
      reload_configuration();
    } else if (kind == 1) {
      restart_with_unresolved_names();
    } else if (kind < 6) {
      std::vector<LookupResult> lookups(configuration.size());
      lookups[index] = draw_lookup();
      if (draw_index(2) == 0 && !server.address.empty()) {
        lookups[index].addresses = server.lookup.addresses;
      }
      move_states(identities.set_lookups(lookups));
    } else if (kind < 9) {
      move_states(identities.select_next_address(index));
    } else if (kind < 12) {
      move_states(identities.expire_destinations(now, kWindow));
    } else if (!server.is_duplicate && !server.address.empty()) {
      identities.record_exchange(index, now);
      states[index].path = server.source_address + ">" + server.address;
      states[index].last_exchanges[server.get_destination()] = now;
    }
  }

  void check_states() {
    for (std::size_t index = 0; index < configuration.size(); ++index) {
      const ServerIdentity& server = identities.get_servers()[index];
      const std::string& path = states[index].path;
      EXPECT_EQ(path, server.path_address.empty()
                          ? ""
                          : server.source_address + ">" + server.path_address);
      EXPECT_TRUE(path.empty() ||
                  (!server.is_duplicate && server.lookup.has_address(server.path_address) &&
                   std::ranges::count(states, path, &PathState::path) == 1));
    }
  }

  /// No group, and no address that is polled or has an exchange in the window, has two votes.
  void check_votes() {
    const VoteTable& votes = identities.get_votes();
    EXPECT_EQ(votes.liar_count, expected_liar_count);
    std::map<std::string, std::size_t> domain_votes;
    for (std::size_t index = 0; index < configuration.size(); ++index) {
      const ServerIdentity& server = identities.get_servers()[index];
      Addresses domains{"name " + server.configured_address};
      if (!server.group.empty()) {
        domains.push_back("group " + server.group);
      }
      if (!server.is_duplicate && !server.address.empty()) {
        domains.push_back(server.get_destination());
      }
      for (const auto& [destination, time] : states[index].last_exchanges) {
        if (now - time <= kWindow) {
          domains.push_back(destination);
        }
      }
      for (const std::string& domain : domains) {
        const std::size_t vote = votes.vote_indexes[index];
        EXPECT_EQ(domain_votes.try_emplace(domain, vote).first->second, vote) << domain;
      }
    }
  }

  /// One window after all names are distinct, the votes are those of the configuration.
  void check_recovery() {
    ServerIdentities recovered = identities;
    std::vector<LookupResult> lookups;
    for (std::size_t index = 0; index < configuration.size(); ++index) {
      lookups.push_back({{std::to_string(index)}});
    }
    std::ignore = recovered.set_lookups(lookups);
    std::ignore = recovered.expire_destinations(now + kWindow + 1s, kWindow);
    EXPECT_EQ(recovered.get_votes().vote_indexes, find_configured_votes(configuration));
    EXPECT_EQ(recovered.describe_overlap(), "");
  }

  std::mt19937 random{GetParam()};
  std::vector<ServerIdentity> configuration;
  std::optional<std::size_t> tolerated_liars;
  std::size_t expected_liar_count = 0;
  ServerIdentities identities;
  std::vector<PathState> states;
  CounterTime now;
};

INSTANTIATE_TEST_SUITE_P(Seeds, VoteInvariantsTest, testing::Range(0U, 8U));

TEST_P(VoteInvariantsTest, HoldAfterEveryEvent) {
  reload_configuration();
  for (int step = 0; step < 20'000 && !HasFailure(); ++step) {
    SCOPED_TRACE(step);
    apply_random_event();
    check_states();
    check_votes();
    if (step % 16 == 0) {
      check_recovery();
    }
  }
}

}  // namespace
}  // namespace curlew
