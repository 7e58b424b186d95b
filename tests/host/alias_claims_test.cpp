// An NTS redirect or a reverse lookup never gives a machine a second vote, and never joins the
// votes of two other servers.

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <random>
#include <set>

#include "host/identity/server_identities.h"
#include "support/known_failure.h"

namespace curlew {
namespace {

/// Server N has the addresses "N" and "[N]". Server 0 is listed by the second, and makes the
/// claims. The others are listed by the first, and redirect to their own dual-stack names.
class AliasClaimsTest : public testing::Test {
 protected:
  static constexpr std::size_t kServerCount = 6;

  AliasClaimsTest() {
    configuration.push_back({.configured_address = "[0]", .lookup = {{"[0]"}}});
    for (std::size_t index = 1; index < kServerCount; ++index) {
      const std::string address = std::to_string(index);
      configuration.push_back({.configured_address = address,
                               .lookup = {.addresses = {address},
                                          .other_family_aliases = {fmt::format("[{}]", index)}}});
    }
    restart_host({});
  }

  void set_claims(LookupResult lookup) {
    lookup.addresses = {"[0]"};
    std::ignore = identities.set_lookup(0, lookup);
  }

  void restart_host(LookupResult lookup) {
    lookup.addresses = {"[0]"};
    configuration[0].lookup = lookup;
    identities = {identities.get_servers(), identities.get_votes().liar_count};
    std::ignore = identities.assign_servers(configuration, std::nullopt);
    set_claims(lookup);
  }

  [[nodiscard]] bool is_excluded() const { return identities.get_servers()[0].is_duplicate; }

  [[nodiscard]] bool has_separate_vote(std::size_t index) const {
    const std::vector<std::size_t>& votes = identities.get_votes().vote_indexes;
    return !is_excluded() && votes[0] != votes[index];
  }

  [[nodiscard]] std::size_t count_polled_votes(std::size_t first_index = 0) const {
    std::set<std::size_t> votes;
    for (const ServerIdentity& server : std::span(identities.get_servers()).subspan(first_index)) {
      if (!server.is_duplicate) {
        votes.insert(server.vote_index);
      }
    }
    return votes.size();
  }

  std::vector<ServerIdentity> configuration;
  ServerIdentities identities{{}, 0};
};

TEST_F(AliasClaimsTest, ReverseAliasesLastUntilAReverseLookupSucceeds) {
  set_claims({.other_family_aliases = {"1", "3"}, .has_reverse_name = true});
  restart_host({});
  EXPECT_TRUE(is_excluded());
  restart_host({.other_family_aliases = {"1", "unlisted"}, .has_reverse_name = true});
  EXPECT_FALSE(is_excluded());
  restart_host({});
  set_claims({.other_family_aliases = {"redirect"}});
  EXPECT_FALSE(has_separate_vote(1));
}

TEST_F(AliasClaimsTest, ReverseAliasesDoNotExpireWhileReverseLookupsFail) {
  for (const LookupResult& lookup :
       {LookupResult{.alias = "1", .has_reverse_name = true},
        LookupResult{.alias = "", .other_family_aliases = {"1"}, .has_reverse_name = true}}) {
    configuration[1].lookup.is_stable = true;
    restart_host(lookup);
    restart_host({.alias = "", .is_stable = true});
    EXPECT_FALSE(has_separate_vote(1));
    set_claims({.alias = "", .has_reverse_name = true, .is_stable = true});
    EXPECT_TRUE(has_separate_vote(1));
  }
}

TEST_F(AliasClaimsTest, FormerAddressDoesNotExpireWhileLookupsLackItsFamily) {
  for (const auto& [missing, remaining] : {std::pair{"1", "[1]"}, std::pair{"[1]", "1"}}) {
    configuration[0] = {.configured_address = "name",
                        .lookup = {.addresses = {missing, remaining}}};
    configuration[1].lookup = {.addresses = {missing}, .is_stable = true};
    identities = {{}, 0};
    std::ignore = identities.assign_servers(configuration, std::nullopt);
    std::ignore = identities.set_lookup(0, {.addresses = {remaining}, .is_stable = true});
    EXPECT_FALSE(has_separate_vote(1)) << missing;
  }
}

TEST_F(AliasClaimsTest, TwoNamesShareAVoteWhileLookupsLackTheFamilyOfTheirCommonAddress) {
  for (const auto& [common, first, second] :
       {std::tuple{"0", "[0]", "[1]"}, std::tuple{"[0]", "0", "1"}}) {
    configuration[0] = {.configured_address = "first", .lookup = {.addresses = {common, first}}};
    configuration[1] = {.configured_address = "second", .lookup = {.addresses = {common, second}}};
    identities = {{}, 0};
    std::ignore = identities.assign_servers(configuration, std::nullopt);
    std::ignore = identities.set_lookup(0, {.addresses = {first}, .is_stable = true});
    std::ignore = identities.set_lookup(1, {.addresses = {second}, .is_stable = true});
    EXPECT_FALSE(has_separate_vote(1)) << common;
    EXPECT_TRUE(has_separate_vote(2)) << common;
  }
}

TEST_F(AliasClaimsTest, WithdrawnRecordOfTheOtherFamilyDoesNotJoinVotes) {
  configuration[0] = {.configured_address = "first", .lookup = {.addresses = {"[0]", "0"}}};
  configuration[1] = {.configured_address = "second", .lookup = {.addresses = {"[0]", "1"}}};
  identities = {{}, 0};
  std::ignore = identities.assign_servers(configuration, std::nullopt);
  std::ignore = identities.set_lookup(0, {.addresses = {"0"}, .is_stable = true});
  std::ignore = identities.set_lookup(1, {.addresses = {"1"}, .is_stable = true});
  EXPECT_KNOWN_FAILURE(has_separate_vote(1), "journal/bug-partial-lookup-separates-two-names.md");
}

TEST_F(AliasClaimsTest, OmittedAddressOfAReverseNameJoinsVotesUntilTheLookupIsStable) {
  const auto set_reverse_name = [this](const std::vector<std::string>& aliases) {
    set_claims({{}, "", {}, aliases, aliases, true});
  };
  std::ignore = identities.set_lookup(1, {{"1", "common"}});
  set_reverse_name({"0", "common"});
  ASSERT_FALSE(has_separate_vote(1));
  std::ignore = identities.set_lookup(1, {{"1"}});
  EXPECT_FALSE(has_separate_vote(1));
  set_reverse_name({"0"});
  EXPECT_FALSE(has_separate_vote(1));
  restart_host({});
  EXPECT_EQ(count_polled_votes(), kServerCount - 1);
  std::ignore = identities.set_lookup(1, {.addresses = {"1"}, .is_stable = true});
  EXPECT_EQ(count_polled_votes(), kServerCount);
}

TEST_F(AliasClaimsTest, OmittedAddressOfAReverseNameLeavesAQuorum) {
  const std::vector<std::string> aliases{"0", "common"};
  for (ServerIdentity& server : std::span(configuration).subspan(1, 4)) {
    server.lookup.addresses.emplace_back("common");
  }
  identities = {{}, 0};
  restart_host({{}, "", {}, aliases, aliases, true});
  for (std::size_t index = 1; index <= 4; ++index) {
    std::ignore = identities.set_lookup(index, {{std::to_string(index)}});
  }
  EXPECT_EQ(count_polled_votes(), kServerCount);
}

TEST_F(AliasClaimsTest, CorrectedRedirectLookupEndsTheExclusion) {
  set_claims({.possible_aliases = {"1", "2"}, .has_redirect_lookup = true});
  ASSERT_TRUE(is_excluded());
  set_claims({.has_redirect_lookup = true});
  EXPECT_KNOWN_FAILURE(!is_excluded(), "journal/bug-wrong-redirect-lookup-outlasts-correction.md");
}

/// The parameter is whether the name's IPv6 address precedes its IPv4 address.
class AddressOrderTest : public AliasClaimsTest, public testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(Families, AddressOrderTest, testing::Bool());

TEST_P(AddressOrderTest, DuplicateKeepsTheNamesPathWhileLookupsLackItsFamily) {
  const bool is_ipv6_first = GetParam();
  const std::size_t path_owner_index = is_ipv6_first ? 0 : 1;
  configuration[0] = {.configured_address = "name",
                      .lookup = is_ipv6_first ? LookupResult{.addresses = {"[1]", "1"}}
                                              : LookupResult{.addresses = {"1", "[1]"}}};
  std::ignore = identities.assign_servers(configuration, std::nullopt);
  std::ignore = identities.confirm_path(0);
  ASSERT_TRUE(identities.get_servers()[1].is_duplicate);
  EXPECT_EQ(identities.set_lookup(0, {.addresses = {"[1]"}}).at(path_owner_index), 0U);
  EXPECT_FALSE(has_separate_vote(1));
  std::ignore = identities.confirm_path(0);
  EXPECT_EQ(identities.set_lookup(0, configuration[0].lookup).at(0), path_owner_index);
  EXPECT_TRUE(identities.get_servers()[1].is_duplicate);
}

TEST_F(AliasClaimsTest, RestartWithAnIpv6OnlyReverseNameEndsTheExclusion) {
  set_claims({.alias = "", .other_family_aliases = {"1", "2", "3"}, .has_reverse_name = true});
  ASSERT_TRUE(is_excluded());
  restart_host({.alias = ""});
  EXPECT_KNOWN_FAILURE(!is_excluded(), "journal/bug-corrected-reverse-name-keeps-duplicates.md");
}

TEST_F(AliasClaimsTest, RotatingReverseNameJoinsAtMostTwoOtherVotes) {
  for (const bool is_pair : {false, true}) {
    for (std::size_t step = 0; step < 10; ++step) {
      const std::vector aliases{std::to_string(1 + 2 * step % 5),
                                std::to_string(1 + (2 * step + 1) % 5)};
      set_claims(is_pair ? LookupResult{.alias = aliases[0], .has_reverse_name = true}
                         : LookupResult{{}, "", {}, aliases, aliases, true});
      EXPECT_GE(count_polled_votes(), kServerCount - 2) << is_pair << " " << step;
    }
    restart_host({.alias = "", .has_reverse_name = true});
    EXPECT_GE(count_polled_votes(), kServerCount - 2) << is_pair;
  }
}

TEST_F(AliasClaimsTest, RenumberedReverseNameKeepsItsListedAddressesInOneVote) {
  set_claims({.alias = "1", .has_reverse_name = true});
  set_claims({.alias = "2", .has_reverse_name = true});
  EXPECT_EQ(count_polled_votes(), kServerCount - 2);
  const std::vector<std::string> aliases{"unlisted1", "unlisted2"};
  set_claims({{}, "", {}, aliases, aliases, true});
  EXPECT_EQ(count_polled_votes(), kServerCount - 2);
}

TEST_F(AliasClaimsTest, RedirectToOtherServersAliasesCostsOnlyItsOwnVote) {
  set_claims({.possible_aliases = {"[1]", "[2]", "[3]", "[4]", "[5]"}});
  EXPECT_TRUE(is_excluded());
  EXPECT_EQ(count_polled_votes(), kServerCount - 1);
}

TEST_F(AliasClaimsTest, CorrectedRedirectRestoresAllVotesAtARestart) {
  set_claims({.possible_aliases = {"1", "2", "3", "4", "5"}});
  restart_host({});
  EXPECT_EQ(count_polled_votes(), kServerCount);
}

TEST_F(AliasClaimsTest, SuccessiveRedirectsExcludeTheServerUntilTheyExpire) {
  set_claims({.possible_aliases = {"1"}});
  set_claims({.possible_aliases = {"2"}});
  set_claims({.possible_aliases = {"2"}, .has_reverse_name = true, .is_stable = true});
  EXPECT_TRUE(is_excluded());
  std::ignore = identities.set_lookup(1, {.addresses = {"1"}, .is_stable = true});
  set_claims({.possible_aliases = {"2"}, .has_reverse_name = true, .is_stable = true});
  EXPECT_TRUE(has_separate_vote(1));
}

/// The parameter is the seed.
class RandomAliasClaimsTest : public AliasClaimsTest, public testing::WithParamInterface<int> {
 protected:
  using IndexSet = std::set<std::size_t>;

  IndexSet draw_servers() {
    IndexSet indexes;
    for (std::size_t count = random() % 3; count > 0; --count) {
      indexes.insert(1 + random() % (kServerCount - 1));
    }
    return indexes;
  }

  /// Returns what ServerLookup reports in the current process.
  [[nodiscard]] LookupResult make_lookup() const {
    LookupResult lookup{.has_reverse_name = has_reverse_name};
    for (const std::size_t index : redirect) {
      lookup.possible_aliases.push_back(fmt::format("[{}]", index));
    }
    for (const std::size_t index : has_reverse_name ? reverse_name : IndexSet{}) {
      lookup.other_family_aliases.push_back(std::to_string(index));
    }
    return lookup;
  }

  void apply_random_event() {
    const std::size_t kind = random() % 4;
    if (kind == 0) {
      redirect.clear();
      has_reverse_name = random() % 2 == 0;
      restart_host(make_lookup());
      EXPECT_TRUE(!has_reverse_name || is_excluded() == (reverse_name.size() > 1));
    } else if (kind == 1) {
      reverse_name = draw_servers();
      has_reverse_name = true;
    } else if (!is_excluded()) {
      std::ignore = identities.confirm_path(0);
      redirect = draw_servers();
    }
    set_claims(make_lookup());
  }

  std::mt19937 random{static_cast<unsigned>(GetParam())};
  IndexSet redirect;
  /// The result of the last successful reverse lookup, in any process.
  IndexSet reverse_name;
  bool has_reverse_name = false;
};

INSTANTIATE_TEST_SUITE_P(Seeds, RandomAliasClaimsTest, testing::Range(0, 4));

TEST_P(RandomAliasClaimsTest, InvariantsHoldAcrossRedirectsAndRestarts) {
  configuration[1].lookup = {{"1", "[1]"}};
  configuration[2].lookup = {{"2", "[2]"}};
  restart_host({});
  for (int step = 0; step < 2000 && !HasFailure(); ++step) {
    SCOPED_TRACE(step);
    apply_random_event();
    EXPECT_EQ(count_polled_votes(1), kServerCount - 1);
    for (const IndexSet& claimed : {redirect, reverse_name}) {
      for (const std::size_t index : claimed) {
        EXPECT_FALSE(has_separate_vote(index)) << index;
      }
    }
  }
}

}  // namespace
}  // namespace curlew
