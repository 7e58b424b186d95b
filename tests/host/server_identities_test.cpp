#include "host/identity/server_identities.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <map>
#include <random>
#include <set>

#include "support/known_failure.h"

namespace curlew {
namespace {

using Addresses = std::vector<std::string>;
using VoteIndexes = std::vector<std::size_t>;

/// Returns one server for each element, with a name of its own that resolves to the element.
std::vector<ServerIdentity> make_resolved_servers(const std::vector<Addresses>& lookups) {
  std::vector<ServerIdentity> servers;
  servers.reserve(lookups.size());
  for (const Addresses& addresses : lookups) {
    servers.push_back(
        {.configured_address = std::to_string(servers.size()), .lookup = {addresses}});
  }
  return servers;
}

/// The same, and each name with more than two addresses is a declared pool.
std::vector<ServerIdentity> make_pool_servers(const std::vector<Addresses>& lookups) {
  std::vector<ServerIdentity> servers = make_resolved_servers(lookups);
  for (ServerIdentity& server : servers) {
    server.is_pool_name = server.lookup.addresses.size() > 2;
  }
  return servers;
}

ServerIdentities make_identities(std::vector<ServerIdentity> servers,
                                 std::optional<std::size_t> tolerated_liars = std::nullopt) {
  ServerIdentities identities({}, 0);
  std::ignore = identities.assign_servers(std::move(servers), tolerated_liars);
  return identities;
}

std::size_t count_used_votes(const ServerIdentities& identities) {
  return identities.get_votes().count_votes(ServerMask().set());
}

Addresses get_polled_addresses(const ServerIdentities& identities) {
  Addresses addresses;
  for (const ServerIdentity& server : identities.get_servers()) {
    addresses.push_back(server.is_duplicate ? "" : server.address);
  }
  return addresses;
}

TEST(ServerIdentitiesTest, DuplicatesDoNotChangeTheLiarCount) {
  const auto servers = make_resolved_servers({{"a"}, {"b"}, {"a"}, {"c"}, {"a"}, {"b"}, {"c"}});
  const ServerIdentities identities = make_identities(servers);
  EXPECT_EQ(identities.get_votes(), (VoteTable{{0, 1, 0, 2, 0, 1, 2}, 3}));
  EXPECT_EQ(get_polled_addresses(identities), (Addresses{"a", "b", "", "c", "", "", ""}));
  EXPECT_EQ(make_identities(servers, 2).get_votes(), (VoteTable{{0, 1, 0, 2, 0, 1, 2}, 2}));
  EXPECT_EQ(make_identities(servers, 2).get_votes().get_vote_count(), 5U);
}

TEST(ServerIdentitiesTest, DualStackNameJoinsBothOfItsAddressesInAnyOrder) {
  const std::vector<Addresses> lookups{{"a"}, {"[a]"}, {"[a]", "a"}, {"b"}};
  std::array<std::size_t, 4> order{0, 1, 2, 3};
  for (bool has_order = true; has_order; has_order = std::ranges::next_permutation(order).found) {
    ServerIdentities identities = make_identities(make_resolved_servers({{}, {}, {}, {}}));
    for (const std::size_t index : order) {
      std::ignore = identities.set_lookup(index, {lookups[index]});
    }
    EXPECT_EQ(get_polled_addresses(identities), (Addresses{"a", "", "", "b"}));
    std::ignore = identities.set_lookup(2, {{"b"}});
    EXPECT_EQ(identities.get_votes().vote_indexes, (VoteIndexes{0, 1, 2, 2}));
  }
}

TEST(ServerIdentitiesTest, PoolNamesUseDifferentMachinesWhileOneIsFree) {
  const Addresses pool{"a", "b", "c", "d"};
  ServerIdentities identities = make_identities(make_pool_servers({pool, pool, pool}));
  EXPECT_EQ(get_polled_addresses(identities), (Addresses{"a", "c", "b"}));
  for (std::size_t index = 0; index < 3; ++index) {
    std::ignore = identities.confirm_path(index);
  }
  EXPECT_EQ(identities.select_next_address(0), (StateIndexes{0, 1, 2}));
  EXPECT_EQ(identities.confirm_path(0), (StateIndexes{std::nullopt, 1, 2}));
  EXPECT_EQ(get_polled_addresses(identities), (Addresses{"d", "c", "b"}));
  EXPECT_EQ(identities.get_votes(), (VoteTable{{0, 1, 2}, 1}));

  identities = make_identities(make_pool_servers({pool, pool, pool, pool, {"a"}}));
  EXPECT_EQ(count_used_votes(identities), 4U);
}

TEST(ServerIdentitiesTest, PoolNameDoesNotMergeItsListedMembers) {
  const Addresses pool{"a", "b", "c", "d", "e"};
  std::vector<Addresses> lookups{pool, {"a"}, {"b"}, {"c"}, {"d"}};
  ServerIdentities identities = make_identities(make_pool_servers(lookups));
  EXPECT_EQ(get_polled_addresses(identities), (Addresses{"e", "a", "b", "c", "d"}));
  EXPECT_EQ(identities.get_votes(), (VoteTable{{0, 1, 2, 3, 4}, 2}));

  lookups.push_back({"e"});
  identities = make_identities(make_pool_servers(lookups));
  EXPECT_EQ(identities.get_votes(), (VoteTable{{0, 0, 1, 2, 3, 4}, 2}));
}

TEST(ServerIdentitiesTest, GroupedAddressesOfOneNameAreNoPool) {
  std::vector<ServerIdentity> servers = make_resolved_servers({{"a"}, {"b"}, {"a", "b", "c"}});
  servers[0].group = servers[1].group = "machine";
  EXPECT_EQ(count_used_votes(make_identities(servers)), 1U);
}

TEST(ServerIdentitiesTest, DualStackPoolIsPolledInOneAddressFamily) {
  const Addresses pool{"[a]", "[b]", "[c]", "a", "b", "c"};
  ServerIdentities identities = make_identities(make_pool_servers({pool, pool, pool}));
  const Addresses ipv6_addresses = get_polled_addresses(identities);
  EXPECT_EQ(ipv6_addresses, (Addresses{"[a]", "[c]", "[b]"}));
  std::ignore = identities.select_next_address(1);
  EXPECT_EQ(get_polled_addresses(identities), ipv6_addresses);

  identities = make_identities(make_pool_servers({pool, pool, pool, pool, pool}));
  EXPECT_EQ(count_used_votes(identities), 3U);

  identities = make_identities(make_pool_servers({{"a", "b", "c"}, pool}));
  EXPECT_EQ(get_polled_addresses(identities), (Addresses{"a", "b"}));

  std::vector<ServerIdentity> servers = make_pool_servers({pool, pool});
  servers[0].source_address = servers[1].source_address = "ipv4";
  EXPECT_EQ(get_polled_addresses(make_identities(servers)), (Addresses{"a", "b"}));
}

TEST(ServerIdentitiesTest, DualStackPoolUsesTheFamilyOfItsListedMembers) {
  const Addresses pool{"[a]", "[b]", "[c]", "a", "b", "c"};
  const auto get_addresses = [](const std::vector<Addresses>& lookups) {
    return get_polled_addresses(make_identities(make_pool_servers(lookups)));
  };
  EXPECT_EQ(get_addresses({{"a"}, {"b"}, pool}), (Addresses{"a", "b", "c"}));
  EXPECT_EQ(get_addresses({{"[a]"}, {"a", "b", "[a]", "[b]"}}), (Addresses{"[a]", "[b]"}));
  EXPECT_EQ(get_addresses({pool, {"a"}, {"[b]"}}), (Addresses{"", "a", "[b]"}));
}

TEST(ServerIdentitiesTest, NamesOfAMachineWithManyAddressesHaveOneVote) {
  const Addresses machine{"a", "b", "c"};
  std::vector<ServerIdentity> servers = make_resolved_servers({machine, machine, {"d"}});
  servers[0].name = "first";
  const ServerIdentities identities = make_identities(servers);
  EXPECT_EQ(identities.get_votes(), (VoteTable{{0, 0, 1}, 1}));
  EXPECT_EQ(identities.get_servers()[1].shared_vote_reason,
            "shares a vote with first, because both lead to a; set pool = true if the name has "
            "several machines");
}

TEST(ServerIdentitiesTest, FormerAddressSharesAVoteUntilBothLookupsAreStable) {
  ServerIdentities identities = make_identities(make_resolved_servers({{"old"}, {"old"}, {"b"}}));
  std::ignore = identities.set_lookup(0, {{"new"}});
  EXPECT_EQ(get_polled_addresses(identities), (Addresses{"new", "old", "b"}));
  EXPECT_EQ(identities.get_votes(), (VoteTable{{0, 0, 1}, 1}));
  std::ignore = identities.set_lookup(0, {.addresses = {"new"}, .is_stable = true});
  EXPECT_EQ(identities.get_votes(), (VoteTable{{0, 0, 1}, 1}));
  std::ignore = identities.set_lookup(1, {.addresses = {"old"}, .is_stable = true});
  EXPECT_EQ(identities.get_votes(), (VoteTable{{0, 1, 2}, 1}));
}

TEST(ServerIdentitiesTest, NameThatAlternatesBetweenTwoAddressesRelatesThem) {
  ServerIdentities identities = make_identities(make_resolved_servers({{"a"}, {"b"}, {"c"}}));
  // The first return may be the correction of an error.
  std::ignore = identities.set_lookup(0, {{"b"}});
  EXPECT_EQ(identities.get_votes(), (VoteTable{{0, 0, 1}, 1}));
  std::ignore = identities.set_lookup(0, {{"a"}});
  for (const char* const address : {"b", "a", "b", "a"}) {
    std::ignore = identities.set_lookup(0, {{address}});
    EXPECT_EQ(identities.get_votes(), (VoteTable{{0, 0, 1}, 1}));
  }
}

TEST(ServerIdentitiesTest, AddressesThatNeverHadSeparateVotesAreRelatedByEveryMove) {
  for (const std::size_t index : {0, 1}) {
    ServerIdentities identities = make_identities(make_resolved_servers({{"b"}, {"b"}, {"c"}}));
    for (const char* const address : {"a", "b", "a", "b", "a"}) {
      std::ignore = identities.set_lookup(index, {{address}});
      EXPECT_EQ(identities.get_votes(), (VoteTable{{0, 0, 1}, 1}));
    }
  }
  ServerIdentities identities = make_identities(make_resolved_servers({{"a"}, {"b"}, {"a", "b"}}));
  std::ignore = identities.set_lookup(2, {{"a"}});
  EXPECT_EQ(count_used_votes(identities), 1U);
}

TEST(ServerIdentitiesTest, VotesReturnAtOnceAfterAnyErrorWithKnownAddressesInAnyOrder) {
  const std::vector<Addresses> correct{{"a"}, {"b"}, {"c"}};
  const std::vector<Addresses> answers{{"a"}, {"b"}, {"c"}, {"a", "b", "c"}};
  std::array<std::size_t, 3> order{0, 1, 2};
  for (std::size_t error = 0; error < 64; ++error) {
    for (bool has_order = true; has_order; has_order = std::ranges::next_permutation(order).found) {
      ServerIdentities identities = make_identities(make_resolved_servers(correct));
      // A stable hour lies between two errors.
      for (int repetition = 0; repetition < 2; ++repetition) {
        for (const std::size_t index : order) {
          std::ignore = identities.set_lookup(index, {answers[error >> 2 * index & 3]});
        }
        for (const bool is_stable : {false, true}) {
          for (std::size_t index = 0; index < 3; ++index) {
            std::ignore =
                identities.set_lookup(index, {.addresses = correct[index], .is_stable = is_stable});
          }
          ASSERT_EQ(identities.get_votes(), (VoteTable{{0, 1, 2}, 1})) << error;
        }
      }
    }
  }
}

TEST(ServerIdentitiesTest, SwapAndItsReversalKeepVotesAndPaths) {
  ServerIdentities identities = make_identities(make_resolved_servers({{"a"}, {"b"}, {"c"}}));
  for (std::size_t index = 0; index < 3; ++index) {
    std::ignore = identities.confirm_path(index);
  }
  for (const auto& [first, second] : {std::pair{"b", "a"}, {"a", "b"}}) {
    EXPECT_EQ(identities.set_lookups(std::vector<LookupResult>{{{first}}, {{second}}, {}}),
              (StateIndexes{1, 0, 2}));
    EXPECT_EQ(identities.get_votes(), (VoteTable{{0, 1, 2}, 1}));
  }
}

TEST(ServerIdentitiesTest, OtherFamilyAliasRelatesOnlyAnEntryThatHasIt) {
  for (const Addresses& reverse_aliases : {Addresses{}, Addresses{"a", "b"}}) {
    std::vector<ServerIdentity> servers = make_resolved_servers({{"[a]"}, {"[b]"}, {"c"}});
    servers[0].lookup.other_family_aliases = servers[1].lookup.other_family_aliases = {"a", "b"};
    servers[0].lookup.reverse_aliases = servers[1].lookup.reverse_aliases = reverse_aliases;
    ServerIdentities identities = make_identities(servers);
    EXPECT_EQ(get_polled_addresses(identities), (Addresses{"[a]", "[b]", "c"}));
    EXPECT_EQ(identities.get_votes(), (VoteTable{{0, 1, 2}, 1}));
    std::ignore = identities.set_lookup(2, {.addresses = {"c"}, .possible_aliases = {"a"}});
    EXPECT_EQ(get_polled_addresses(identities), (Addresses{"[a]", "[b]", "c"}));
    EXPECT_EQ(identities.get_votes(), (VoteTable{{0, 0, 0}, 1}));
    servers[2].lookup.addresses = {"a"};
    servers.push_back({.configured_address = "unrelated", .lookup = {{"d"}}});
    identities = make_identities(servers);
    EXPECT_EQ(get_polled_addresses(identities), (Addresses{"[a]", "[b]", "a", "d"}));
    EXPECT_EQ(identities.get_votes(), (VoteTable{{0, 0, 0, 1}, 1}));
  }
}

TEST(ServerIdentitiesTest, VotesReturnAtOnceAfterAResolverGaveEveryNameAForeignAddress) {
  ServerIdentities identities = make_identities(make_resolved_servers({{"x"}, {"x"}, {"x"}}));
  EXPECT_EQ(identities.get_votes(), (VoteTable{{0, 0, 0}, 1}));
  for (std::size_t index = 0; index < 3; ++index) {
    std::ignore = identities.set_lookup(index, {{std::to_string(index)}});
  }
  EXPECT_EQ(identities.get_votes(), (VoteTable{{0, 1, 2}, 1}));
}

TEST(ServerIdentitiesTest, PossibleAliasSharesAVoteAcrossAReload) {
  const std::vector<ServerIdentity> servers = make_resolved_servers({{"a"}, {"b"}, {"c"}});
  ServerIdentities identities = make_identities(servers);
  std::ignore = identities.set_lookup(0, {.addresses = {"a"}, .possible_aliases = {"target"}});
  std::ignore = identities.set_lookup(2, {.addresses = {"c"}, .possible_aliases = {"target"}});
  std::ignore = identities.assign_servers(servers, std::nullopt);
  EXPECT_EQ(get_polled_addresses(identities), (Addresses{"a", "b", "c"}));
  EXPECT_EQ(identities.get_votes(), (VoteTable{{0, 1, 0}, 1}));
}

TEST(ServerIdentitiesTest, RedirectToSeveralOtherServersCostsOnlyItsOwnVote) {
  for (const auto aliases :
       {&LookupResult::possible_aliases, &LookupResult::other_family_aliases}) {
    auto servers = make_resolved_servers({{"a"}, {"b"}, {"c"}, {"d"}, {"e"}, {"f"}});
    for (ServerIdentity& server : std::span(servers).subspan(2)) {
      server.lookup.other_family_aliases = {"[" + server.lookup.addresses[0] + "]"};
    }
    ServerIdentities identities = make_identities(servers);
    LookupResult lookup{.addresses = {"a"}};
    lookup.*aliases = {"b", "c", "d", "e", "f"};
    std::ignore = identities.set_lookup(0, lookup);
    EXPECT_EQ(get_polled_addresses(identities), (Addresses{"", "b", "c", "d", "e", "f"}));
    EXPECT_EQ(identities.get_votes(), (VoteTable{{0, 1, 2, 3, 4, 5}, 2}));
    ServerIdentities restarted(identities.get_servers(), 2);
    std::ignore = restarted.assign_servers(servers, std::nullopt);
    EXPECT_EQ(get_polled_addresses(restarted)[0], "a");
  }
}

TEST(ServerIdentitiesTest, RedirectToOneOtherServerLeavesItsVoteAlone) {
  ServerIdentities identities = make_identities(make_resolved_servers({{"a"}, {"b"}, {"c"}}));
  std::ignore = identities.set_lookup(0, {.addresses = {"a"}, .possible_aliases = {"b"}});
  const VoteIndexes& votes = identities.get_votes().vote_indexes;
  EXPECT_KNOWN_FAILURE(get_polled_addresses(identities)[0].empty() || votes[0] != votes[1],
                       "journal/bug-nts-redirect-to-dual-stack.md");
}

TEST(ServerIdentitiesTest, TwoNamesOfADualHomedMachineAreNoPool) {
  const ServerIdentities identities =
      make_identities(make_resolved_servers({{"a", "b", "[a]"}, {"b", "a"}}));
  EXPECT_EQ(get_polled_addresses(identities), (Addresses{"a", ""}));
}

TEST(ServerIdentitiesTest, PathsToOneAddressAreAllPolledAndHaveOneVote) {
  std::vector<ServerIdentity> servers = make_resolved_servers({{"a"}, {"a"}, {"b"}, {"c"}});
  servers[1].configured_address = servers[0].configured_address;
  servers[1].source_address = "second";
  servers[2].group = servers[3].group = "antenna";
  const ServerIdentities identities = make_identities(servers);
  EXPECT_EQ(get_polled_addresses(identities), (Addresses{"a", "a", "b", "c"}));
  EXPECT_EQ(identities.get_votes(), (VoteTable{{0, 0, 1, 1}, 0}));
}

TEST(ServerIdentitiesTest, FailoverKeepsTheStateUntilTheNextAddressAnswers) {
  ServerIdentities identities = make_identities(make_resolved_servers({{"a", "b"}}));
  std::ignore = identities.confirm_path(0);
  EXPECT_EQ(identities.select_next_address(0), StateIndexes{0});
  EXPECT_EQ(get_polled_addresses(identities), Addresses{"b"});
  EXPECT_EQ(identities.confirm_path(0), StateIndexes{std::nullopt});
}

/// Applies random events to the identities and to a model of the estimator's state. Machine M has
/// the addresses "M.0" and "M.1". The parameters are the seed, and whether there are declared pools
/// and stable lookups.
class RandomIdentityTest : public testing::TestWithParam<std::tuple<int, bool>> {
 protected:
  static constexpr std::size_t kMachineCount = 7;

  std::size_t draw_index(std::size_t count) { return random() % count; }

  /// Returns a dual-homed name, a name with the first address of a machine, or several machines.
  LookupResult draw_lookup(const ServerIdentity& server) {
    const std::size_t machine = draw_index(kMachineCount);
    const std::size_t kind = server.is_pool_name ? 0 : draw_index(has_pools ? 8 : 4);
    LookupResult lookup;
    for (std::size_t index = 0; index < (kind == 0 ? 3 + draw_index(3) : 1); ++index) {
      lookup.addresses.push_back(fmt::format("{}.0", (machine + index) % kMachineCount));
    }
    if (has_pools ? kind > 4 : kind == 1) {
      lookup.addresses.push_back(fmt::format("{}.1", machine));
    }
    std::ranges::shuffle(lookup.addresses, random);
    lookup.is_stable = has_pools && draw_index(2) == 0;
    return lookup;
  }

  void draw_configuration() {
    configuration.resize(1 + draw_index(9));
    for (ServerIdentity& server : configuration) {
      if (server.name.empty() || draw_index(3) == 0) {
        const std::size_t name_index = draw_index(20);
        server = {.name = std::to_string(draw_index(100)),
                  .configured_address = std::to_string(name_index),
                  .source_address = draw_index(5) == 0 ? "second" : "",
                  .group = draw_index(4) == 0 ? std::to_string(draw_index(2)) : "",
                  .is_pool_name = has_pools && name_index < 5};
        if (draw_index(2) == 0) {
          server.lookup = draw_lookup(server);
        }
      }
    }
    std::ranges::shuffle(configuration, random);
    const std::size_t vote_count = std::ranges::max(find_configured_votes(configuration)) + 1;
    tolerated_liars.reset();
    if (draw_index(3) == 0) {
      tolerated_liars = draw_index(get_tolerated_liar_count(vote_count) + 1);
    }
  }

  void move_state(const StateIndexes& state_indexes) {
    const std::vector<std::string> previous = std::exchange(state_paths, {});
    for (const std::optional<std::size_t>& index : state_indexes) {
      state_paths.push_back(index ? previous.at(*index) : "");
    }
  }

  void apply_random_event() {
    const std::size_t index = draw_index(configuration.size());
    const ServerIdentity server = identities.get_servers()[index];
    if (const std::size_t kind = draw_index(12); kind == 0) {
      draw_configuration();
      move_state(identities.assign_servers(configuration, tolerated_liars));
    } else if (kind == 1) {
      restart_with_unresolved_names();
    } else if (kind < 4) {
      move_state(identities.set_lookup(index, draw_lookup(server)));
    } else if (kind < 6) {
      move_state(identities.select_next_address(index));
    } else if (!server.is_duplicate && !server.address.empty()) {
      move_state(identities.confirm_path(index));
      const std::string path = server.source_address + ">" + server.address;
      EXPECT_TRUE(state_paths[index].empty() || state_paths[index] == path);
      state_paths[index] = path;
    }
  }

  /// With one configuration and no new lookup, nothing may change.
  void restart_with_unresolved_names() {
    const ServerIdentities previous = identities;
    std::set<std::string> configured_addresses;
    for (ServerIdentity& server : configuration) {
      server.lookup = {};
      configured_addresses.insert(server.configured_address);
    }
    identities = {previous.get_servers(), previous.get_votes().liar_count};
    move_state(identities.assign_servers(configuration, tolerated_liars));
    if (configured_addresses.size() == configuration.size()) {
      EXPECT_EQ(identities.get_servers(), previous.get_servers());
      EXPECT_EQ(identities.get_votes(), previous.get_votes());
    }
  }

  void check_invariants() {
    const VoteTable& votes = identities.get_votes();
    std::map<std::string, std::size_t> domain_votes;
    std::set<std::string> polled_paths;
    for (std::size_t index = 0; index < configuration.size(); ++index) {
      const ServerIdentity& server = identities.get_servers()[index];
      const std::string& path = state_paths[index];
      EXPECT_EQ(path, server.path_address.empty()
                          ? ""
                          : server.source_address + ">" + server.path_address);
      EXPECT_TRUE(path.empty() ||
                  (!server.is_duplicate && std::ranges::count(state_paths, path) == 1 &&
                   server.lookup.has_address(server.path_address)));
      if (server.is_duplicate) {
        continue;
      }
      EXPECT_TRUE(server.address.empty() ||
                  polled_paths.insert(server.source_address + ">" + server.address).second);
      for (const std::string& domain :
           {server.address.substr(0, 1), server.path_address.substr(0, 1),
            server.group.empty() ? "" : "group " + server.group}) {
        const std::size_t vote = votes.vote_indexes[index];
        EXPECT_TRUE(domain.empty() || domain_votes.try_emplace(domain, vote).first->second == vote)
            << domain;
      }
    }
    const std::size_t configured_count = std::ranges::max(find_configured_votes(configuration)) + 1;
    const std::size_t liar_count =
        tolerated_liars.value_or(get_tolerated_liar_count(configured_count));
    const std::size_t used_count = count_used_votes(identities);
    EXPECT_EQ(votes.liar_count, liar_count);
    EXPECT_EQ(used_count, std::ranges::max(votes.vote_indexes) + 1);
    // A vote without a server exists only if the liar count needs it, and replaces a merged one.
    EXPECT_EQ(votes.get_vote_count(), std::max(used_count, 2 * liar_count + 1));
    EXPECT_LE(votes.get_vote_count(), configured_count);
  }

  /// Once the lookups are stable, exactly the configuration and the present addresses join votes.
  void check_stable_votes() {
    ServerIdentities stable = identities;
    std::vector<LookupResult> lookups;
    for (const ServerIdentity& server : identities.get_servers()) {
      lookups.push_back({.addresses = server.lookup.addresses, .is_stable = true});
    }
    std::ignore = stable.set_lookups(lookups);
    std::vector<std::set<std::string>> components;
    for (const ServerIdentity& server : stable.get_servers()) {
      std::set<std::string> keys{"name " + server.configured_address};
      if (!server.group.empty()) {
        keys.insert("group " + server.group);
      }
      for (const std::string& address : server.lookup.addresses) {
        if (!server.is_pool_name || address == server.address) {
          keys.insert(address);
        }
      }
      const std::set<std::string> own_keys = keys;
      std::erase_if(components, [&](const std::set<std::string>& component) {
        const bool is_joined = std::ranges::find_first_of(component, own_keys) != component.end();
        if (is_joined) {
          keys.insert(component.begin(), component.end());
        }
        return is_joined;
      });
      components.push_back(std::move(keys));
    }
    EXPECT_EQ(count_used_votes(stable), components.size());
  }

  std::mt19937 random{static_cast<unsigned>(std::get<0>(GetParam()))};
  bool has_pools = std::get<1>(GetParam());
  std::vector<ServerIdentity> configuration;
  std::optional<std::size_t> tolerated_liars;
  ServerIdentities identities{{}, 0};
  /// By server index: the path that produced the estimator's state.
  std::vector<std::string> state_paths;
};

INSTANTIATE_TEST_SUITE_P(Seeds, RandomIdentityTest,
                         testing::Combine(testing::Range(0, 4), testing::Bool()));

TEST_P(RandomIdentityTest, InvariantsHoldAfterEveryEvent) {
  draw_configuration();
  move_state(identities.assign_servers(configuration, tolerated_liars));
  for (int step = 0; step < 20'000 && !HasFailure(); ++step) {
    SCOPED_TRACE(step);
    apply_random_event();
    check_invariants();
    if (step % 8 == 0) {
      check_stable_votes();
    }
  }
}

}  // namespace
}  // namespace curlew
