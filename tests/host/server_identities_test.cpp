#include "host/identity/server_identities.h"

#include <gtest/gtest.h>

#include <array>

namespace curlew {
namespace {

using namespace std::chrono_literals;
using VoteIndexes = std::vector<std::size_t>;

/// Returns one server for each element, with a name of its own that resolves to the element.
std::vector<ServerIdentity> make_resolved_servers(const std::vector<Addresses>& lookups) {
  std::vector<ServerIdentity> servers;
  servers.reserve(lookups.size());
  for (const Addresses& addresses : lookups) {
    servers.push_back({.name = std::to_string(servers.size()),
                       .configured_address = std::to_string(servers.size()),
                       .lookup = {addresses}});
  }
  return servers;
}

constexpr Duration kTestWindow = 12min;

StateIndexes set_lookup(ServerIdentities& identities, std::size_t index, LookupResult lookup) {
  std::vector<LookupResult> lookups(identities.get_servers().size());
  lookups[index] = std::move(lookup);
  return identities.set_lookups(lookups);
}

void poll_servers(ServerIdentities& identities, Duration time = {}) {
  for (std::size_t index = 0; index < identities.get_servers().size(); ++index) {
    if (!identities.get_servers()[index].is_duplicate) {
      identities.record_exchange(index, CounterTime{time});
    }
  }
}

ServerIdentities make_identities(std::vector<ServerIdentity> servers,
                                 std::optional<std::size_t> tolerated_liars = std::nullopt) {
  ServerIdentities identities;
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
      std::ignore = set_lookup(identities, index, {lookups[index]});
    }
    EXPECT_EQ(get_polled_addresses(identities), (Addresses{"a", "", "", "b"}));
    std::ignore = set_lookup(identities, 2, {{"b"}});
    EXPECT_EQ(get_polled_addresses(identities), (Addresses{"a", "", "b", ""}));
  }
}

TEST(ServerIdentitiesTest, NameJoinsAGroupThatHasItsAddresses) {
  std::vector<ServerIdentity> servers = make_resolved_servers({{"a"}, {"b"}, {"a", "b", "c"}});
  servers[0].group = servers[1].group = "machine";
  EXPECT_EQ(count_used_votes(make_identities(servers)), 1U);
}

TEST(ServerIdentitiesTest, NamesOfAMachineWithManyAddressesHaveOneVote) {
  const Addresses machine{"a", "b", "c"};
  std::vector<ServerIdentity> servers = make_resolved_servers({machine, machine, {"d"}});
  servers[0].name = "first";
  const ServerIdentities identities = make_identities(servers);
  EXPECT_EQ(identities.get_votes(), (VoteTable{{0, 0, 1}, 1}));
  EXPECT_EQ(identities.get_servers()[1].shared_vote_reason,
            "shares a vote with first, because both lead to a");
}

TEST(ServerIdentitiesTest, NtpAndPtpServicesOfOneAddressAreBothPolledAndHaveOneVote) {
  const ServerIdentities identities =
      make_identities(make_resolved_servers({{"a:319"}, {"a:123"}, {"b:319"}, {"a:1123"}}), 1);
  EXPECT_EQ(identities.get_votes(), (VoteTable{{0, 0, 1, 2}, 1}));
  EXPECT_EQ(get_polled_addresses(identities), (Addresses{"a:319", "a:123", "b:319", "a:1123"}));
  EXPECT_EQ(identities.describe_overlap(), "1 shares a vote with 0, because both lead to a:123");
}

TEST(ServerIdentitiesTest, FormerDestinationSharesAVoteUntilItLeavesTheWindow) {
  ServerIdentities identities = make_identities(make_resolved_servers({{"old"}, {"old"}, {"b"}}));
  poll_servers(identities);
  EXPECT_EQ(set_lookup(identities, 0, {{"new"}}), (StateIndexes{std::nullopt, 0, 2}));
  EXPECT_EQ(get_polled_addresses(identities), (Addresses{"new", "old", "b"}));
  EXPECT_EQ(identities.get_votes(), (VoteTable{{0, 0, 1}, 1}));
  EXPECT_EQ(identities.describe_overlap(),
            "1 shares a vote with 0, because both recently led to old");
  poll_servers(identities, kTestWindow);
  EXPECT_FALSE(identities.has_expired_destination(CounterTime{kTestWindow}, kTestWindow));
  EXPECT_EQ(identities.expire_destinations(CounterTime{kTestWindow + 1s}, kTestWindow),
            (StateIndexes{0, 1, 2}));
  EXPECT_EQ(identities.get_votes(), (VoteTable{{0, 1, 2}, 1}));
  EXPECT_EQ(identities.describe_overlap(), "");
}

TEST(ServerIdentitiesTest, StateWithExchangesOfAnotherVoteEndsWhenTheVotesSeparate) {
  ServerIdentities identities = make_identities(make_resolved_servers({{"a", "b"}, {"c"}, {"d"}}));
  poll_servers(identities);
  std::ignore = identities.select_next_address(0);
  poll_servers(identities);
  std::ignore = identities.set_lookups(std::vector<LookupResult>{{{"b"}}, {{"a"}}, {}});
  EXPECT_EQ(identities.get_votes(), (VoteTable{{0, 0, 1}, 1}));
  poll_servers(identities, kTestWindow);
  EXPECT_EQ(identities.expire_destinations(CounterTime{kTestWindow + 1s}, kTestWindow),
            (StateIndexes{std::nullopt, 1, 2}));
  EXPECT_EQ(identities.get_votes(), (VoteTable{{0, 1, 2}, 1}));
}

TEST(ServerIdentitiesTest, EntryThatPollsAMachineKeepsItWhenAnEarlierNameMovesThere) {
  ServerIdentities identities = make_identities(make_resolved_servers({{"a"}, {"b"}, {"c"}}));
  poll_servers(identities);
  EXPECT_EQ(set_lookup(identities, 0, {{"b"}}), (StateIndexes{std::nullopt, 1, 2}));
  EXPECT_EQ(get_polled_addresses(identities), (Addresses{"", "b", "c"}));
  poll_servers(identities);
  std::ignore = set_lookup(identities, 0, {{"a"}});
  EXPECT_EQ(identities.get_votes(), (VoteTable{{0, 1, 2}, 1}));
}

TEST(ServerIdentitiesTest, VotesReturnWithinTheWindowAfterAnyErrorWithKnownAddressesInAnyOrder) {
  const std::vector<Addresses> correct{{"a"}, {"b"}, {"c"}};
  const std::vector<Addresses> answers{{"a"}, {"b"}, {"c"}, {"a", "b", "c"}};
  std::array<std::size_t, 3> order{0, 1, 2};
  for (std::size_t error = 0; error < 64; ++error) {
    for (bool has_order = true; has_order; has_order = std::ranges::next_permutation(order).found) {
      ServerIdentities identities = make_identities(make_resolved_servers(correct));
      poll_servers(identities);
      for (const std::size_t index : order) {
        std::ignore = set_lookup(identities, index, {answers[error >> 2 * index & 3]});
      }
      poll_servers(identities);
      for (std::size_t index = 0; index < 3; ++index) {
        std::ignore = set_lookup(identities, index, {correct[index]});
      }
      poll_servers(identities, kTestWindow);
      std::ignore = identities.expire_destinations(CounterTime{kTestWindow + 1s}, kTestWindow);
      ASSERT_EQ(identities.get_votes(), (VoteTable{{0, 1, 2}, 1})) << error;
    }
  }
}

TEST(ServerIdentitiesTest, SwapAndItsReversalKeepVotesAndPaths) {
  ServerIdentities identities = make_identities(make_resolved_servers({{"a"}, {"b"}, {"c"}}));
  poll_servers(identities);
  for (const auto& [first, second] : {std::pair{"b", "a"}, {"a", "b"}}) {
    EXPECT_EQ(identities.set_lookups(std::vector<LookupResult>{{{first}}, {{second}}, {}}),
              (StateIndexes{1, 0, 2}));
    EXPECT_EQ(identities.get_votes(), (VoteTable{{0, 1, 2}, 1}));
  }
}

TEST(ServerIdentitiesTest, VotesReturnAtOnceAfterAResolverGaveEveryNameAForeignAddress) {
  ServerIdentities identities = make_identities(make_resolved_servers({{"x"}, {"x"}, {"x"}}));
  EXPECT_EQ(identities.get_votes(), (VoteTable{{0, 0, 0}, 1}));
  for (std::size_t index = 0; index < 3; ++index) {
    std::ignore = set_lookup(identities, index, {{std::to_string(index)}});
  }
  EXPECT_EQ(identities.get_votes(), (VoteTable{{0, 1, 2}, 1}));
}

TEST(ServerIdentitiesTest, LaterOfTwoRedirectsToOneTargetYieldsAcrossAReload) {
  std::vector<ServerIdentity> servers = make_resolved_servers({{"a"}, {"b"}, {"c"}});
  ServerIdentities identities = make_identities(servers);
  std::ignore = set_lookup(identities, 2, {{"c"}, {"target"}});
  std::ignore = set_lookup(identities, 0, {{"a"}, {"target"}});
  servers[0].lookup.is_redirect_pending = servers[2].lookup.is_redirect_pending = true;
  std::ignore = identities.assign_servers(servers, std::nullopt);
  EXPECT_EQ(get_polled_addresses(identities), (Addresses{"a", "b", ""}));
  EXPECT_EQ(identities.get_votes(), (VoteTable{{0, 1, 2}, 1}));
}

TEST(ServerIdentitiesTest, RedirectWhoseNameClaimsOtherServersCostsOnlyItsOwnVote) {
  for (const Addresses& claim : {Addresses{"b"}, Addresses{"own", "b", "c"},
                                 Addresses{"own", "target"}, Addresses{"[own]"}}) {
    ServerIdentities identities = make_identities(make_resolved_servers({{"a"}, {"b"}, {"c"}}));
    std::ignore = set_lookup(identities, 2, {{"c"}, {"target"}});
    std::ignore = set_lookup(identities, 0, {{"a"}, claim});
    EXPECT_EQ(get_polled_addresses(identities), (Addresses{"", "b", "c"}));
    EXPECT_EQ(identities.get_votes(), (VoteTable{{0, 1, 2}, 1}));
  }
}

TEST(ServerIdentitiesTest, NamesWithOneFamilyEachNeedAGroup) {
  const auto get_addresses = [](const std::vector<Addresses>& lookups) {
    return get_polled_addresses(make_identities(make_resolved_servers(lookups)));
  };
  EXPECT_EQ(get_addresses({{"[a]"}, {"b"}, {"[c]", "c"}}), (Addresses{"", "b", "[c]"}));
  EXPECT_EQ(get_addresses({{"[a]"}, {"b"}, {"[c]"}}), (Addresses{"[a]", "", "[c]"}));
  EXPECT_EQ(get_addresses({{"[a]"}, {"b", "[b]"}}), (Addresses{"[a]", "b"}));

  std::vector<ServerIdentity> servers = make_resolved_servers({{"[a]"}, {"b"}});
  EXPECT_TRUE(make_identities(servers).describe_overlap().ends_with(
      "0 has only IPv6 addresses, and needs a group"));
  servers[0].group = "own";
  EXPECT_EQ(get_polled_addresses(make_identities(servers)), (Addresses{"[a]", "b"}));
}

TEST(ServerIdentitiesTest, RedirectToAnotherFamilyCostsOnlyItsOwnVoteAmongRedirects) {
  ServerIdentities identities = make_identities(make_resolved_servers({{"a"}, {"b"}, {"c"}}));
  std::ignore = identities.set_lookups(
      std::vector<LookupResult>{{{"a"}, {"x"}}, {{"b"}, {"[y]"}}, {{"c"}, {"[z]"}}});
  EXPECT_EQ(get_polled_addresses(identities), (Addresses{"", "b", "c"}));
}

TEST(ServerIdentitiesTest, TwoNamesOfADualHomedMachineArePolledOnce) {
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

TEST(ServerIdentitiesTest, FailoverKeepsTheState) {
  ServerIdentities identities = make_identities(make_resolved_servers({{"a", "b"}}));
  poll_servers(identities);
  EXPECT_EQ(identities.select_next_address(0), StateIndexes{0});
  EXPECT_EQ(get_polled_addresses(identities), Addresses{"b"});
  poll_servers(identities);
  EXPECT_EQ(set_lookup(identities, 0, {{"b"}}), StateIndexes{0});
  EXPECT_EQ(set_lookup(identities, 0, {{"c"}}), StateIndexes{std::nullopt});
}

}  // namespace
}  // namespace curlew
