// Checks the invariants of AliasClaims on all small configurations. Machine N has the addresses
// "N" and "[N]". Entry N has the key server "keyN" or "[keyN]".

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <bit>
#include <random>
#include <set>
#include <tuple>

#include "host/identity/server_addresses.h"
#include "host/identity/server_identities.h"
#include "support/known_failure.h"

namespace curlew {
namespace {

class AliasInvariantsTest : public testing::Test {
 protected:
  using Lookups = std::vector<LookupResult>;
  using Entries = std::vector<ServerIdentity>;

  enum EntryKind : std::size_t {
    kIpv4,
    kIpv6,
    kDualStack,
    kIpv4Redirect,
    kIpv6Redirect,
    kIpv4NameRedirect,
    kIpv6NameRedirect,
    kKindCount
  };

  static LookupResult make_honest_lookup(std::size_t kind, std::size_t machine, std::size_t entry) {
    const std::string ipv4 = std::to_string(machine);
    const std::string ipv6 = fmt::format("[{}]", machine);
    const std::string ipv4_key = fmt::format("key{}", entry);
    const std::string ipv6_key = fmt::format("[key{}]", entry);
    return Lookups{{{ipv4}},
                   {{ipv6}},
                   {{ipv4, ipv6}},
                   {{ipv4_key}, "", {ipv4}},
                   {{ipv6_key}, "", {ipv6}},
                   {{ipv4_key}, "", {ipv4}, {ipv6}},
                   {{ipv6_key}, "", {ipv6}, {ipv4}}}
        .at(kind);
  }

  /// Returns each sequence of `entry_count` honest entries, on one machine or on one each.
  static std::vector<Lookups> enumerate_lookups(std::size_t entry_count, bool is_one_machine) {
    std::vector<Lookups> sequences{{}};
    for (std::size_t entry = 0; entry < entry_count; ++entry) {
      for (const Lookups& prefix : std::exchange(sequences, {})) {
        for (std::size_t kind = 0; kind < kKindCount; ++kind) {
          sequences.emplace_back(prefix).push_back(
              make_honest_lookup(kind, is_one_machine ? 0 : entry, entry));
        }
      }
    }
    return sequences;
  }

  /// Bit 2N of `mask` selects "N", and the next bit "[N]".
  static std::vector<std::string> select_addresses(unsigned mask) {
    std::vector<std::string> addresses;
    for (; mask != 0; mask &= mask - 1) {
      const int bit = std::countr_zero(mask);
      addresses.push_back(bit % 2 == 0 ? std::to_string(bit / 2) : fmt::format("[{}]", bit / 2));
    }
    return addresses;
  }

  /// Returns a redirect to a name with the addresses in `mask`.
  static LookupResult make_claims(const std::string& key_server, unsigned mask) {
    const unsigned family_mask = is_ipv6_address(key_server) ? 0xAAAA : 0x5555;
    return {{key_server},
            "",
            select_addresses(mask & family_mask),
            select_addresses(mask & ~family_mask)};
  }

  /// Also checks that related entries never have two polled votes.
  static Entries assign_entries(const Lookups& lookups,
                                const std::vector<std::string>& groups = {}) {
    Entries entries;
    for (const LookupResult& lookup : lookups) {
      entries.push_back({.configured_address = std::to_string(entries.size()),
                         .group = entries.size() < groups.size() ? groups[entries.size()] : "",
                         .lookup = lookup});
    }
    ServerIdentities identities({}, 0);
    std::ignore = identities.assign_servers(entries, std::nullopt);
    entries = identities.get_servers();
    for (const ServerIdentity& first : entries) {
      for (const ServerIdentity& second : entries) {
        EXPECT_TRUE(first.is_duplicate || second.is_duplicate ||
                    first.vote_index == second.vote_index ||
                    find_relating_address(first, second).empty());
      }
    }
    return entries;
  }

  static std::string format_lookups(const Lookups& lookups) {
    std::string text;
    for (const LookupResult& lookup : lookups) {
      text += testing::PrintToString(
          std::tie(lookup.addresses, lookup.possible_aliases, lookup.other_family_aliases));
    }
    return text;
  }

  static std::size_t count_polled_votes(std::span<const ServerIdentity> entries) {
    std::set<std::size_t> votes;
    for (const ServerIdentity& entry : entries) {
      if (!entry.is_duplicate) {
        votes.insert(entry.vote_index);
      }
    }
    return votes.size();
  }
};

TEST_F(AliasInvariantsTest, HonestDualStackMachineHasOneVote) {
  for (const Lookups& lookups : enumerate_lookups(4, true)) {
    const auto has_only_address = [&lookups](const std::string& address) {
      return std::ranges::any_of(lookups, [&address](const LookupResult& lookup) {
        return lookup.other_family_aliases.empty() &&
               (lookup.has_address(address) || contains_address(lookup.possible_aliases, address));
      });
    };
    const bool has_dual_stack_name = std::ranges::any_of(
        lookups, [](const LookupResult& lookup) { return lookup.addresses.size() == 2; });
    // Otherwise at most a third entry's claim relates "0" to "[0]", and they need a group.
    if (has_dual_stack_name || !has_only_address("0") || !has_only_address("[0]")) {
      ASSERT_EQ(count_polled_votes(assign_entries(lookups)), 1U);
    }
  }
}

TEST_F(AliasInvariantsTest, MachineWithSeveralIpv6EntriesHasOneVote) {
  for (const std::size_t kind : {kIpv4, kDualStack, kIpv4Redirect, kIpv4NameRedirect}) {
    for (const Addresses& aliases : {Addresses{"0"}, Addresses{"0", "unlisted"}}) {
      Lookups ipv6_lookups;
      for (int ipv6_count = 1; ipv6_count <= 3; ++ipv6_count) {
        ipv6_lookups.push_back({{fmt::format("[0:{}]", ipv6_count)}, "", {}, aliases});
        for (int ipv4_index = 0; ipv4_index <= ipv6_count; ++ipv4_index) {
          Lookups lookups = ipv6_lookups;
          lookups.insert(lookups.begin() + ipv4_index, make_honest_lookup(kind, 0, 0));
          lookups.push_back(make_honest_lookup(kIpv4, 1, 1));
          EXPECT_EQ(count_polled_votes(assign_entries(lookups)), 2U) << kind << " " << ipv6_count;
        }
      }
    }
  }
}

TEST_F(AliasInvariantsTest, MachineWithTwoIpv4EntriesHasOneVote) {
  // The machine has the addresses of machines 0 and 1.
  for (Lookups lookups : enumerate_lookups(2, false)) {
    // A reverse name relates two IPv6 addresses only through an IPv4 entry.
    if (is_ipv6_address(lookups[0].addresses[0]) && is_ipv6_address(lookups[1].addresses[0])) {
      continue;
    }
    lookups.push_back({{"[0]"}});
    for (LookupResult& lookup : lookups) {
      if (lookup.addresses == Addresses{"[0]"} || lookup.addresses == Addresses{"[1]"}) {
        lookup.other_family_aliases = lookup.reverse_aliases = {"0", "1"};
      } else if (is_ipv6_address(lookup.addresses.front())) {
        lookup.other_family_aliases = {"0", "1"};
      }
    }
    lookups.push_back(make_honest_lookup(kIpv4, 2, 3));
    lookups.emplace_back();
    for (unsigned mask = 0; mask < 128; ++mask) {
      lookups.back() = make_claims(mask < 64 ? "[liar]" : "liar", mask % 64);
      const Entries entries = assign_entries(lookups);
      ASSERT_EQ(count_polled_votes(std::span(entries).first(3)), 1U) << format_lookups(lookups);
      ASSERT_EQ(count_polled_votes(std::span(entries).first(4)), 2U) << format_lookups(lookups);
    }
  }
}

TEST_F(AliasInvariantsTest, RedirectsToANameWithTwoIpv4AddressesHaveOneVote) {
  for (Lookups lookups : enumerate_lookups(1, true)) {
    lookups.resize(3);
    for (const char* const first : {"first", "[first]"}) {
      for (const char* const second : {"second", "[second]"}) {
        lookups[1] = make_claims(first, 0b111);
        lookups[2] = make_claims(second, 0b111);
        EXPECT_EQ(count_polled_votes(assign_entries(lookups)), 1U) << format_lookups(lookups);
      }
    }
  }
}

TEST_F(AliasInvariantsTest, TwoIpv4EntriesThatOnlyARedirectRelatesHaveOneVote) {
  for (const LookupResult& redirect :
       {LookupResult{{"[0]"}, "", {}, {"0", "1"}}, make_claims("key", 0b101)}) {
    EXPECT_KNOWN_FAILURE(count_polled_votes(assign_entries({{{"0"}}, {{"1"}}, redirect})) == 1U,
                         "journal/bug-two-ipv4-addresses-vote-twice.md");
  }
}

TEST_F(AliasInvariantsTest, SiteNameWithTwoIpv4MachinesLeavesThemTheirVotes) {
  const Addresses aliases{"0", "1"};
  const Lookups lookups{{{"0"}}, {{"1"}}, {{"[2]"}, "", {}, aliases, aliases}};
  EXPECT_KNOWN_FAILURE(count_polled_votes(assign_entries(lookups)) >= 2U,
                       "journal/bug-shared-reverse-name-removes-votes.md");
}

TEST_F(AliasInvariantsTest, MachineWithEntriesForTwoOfThreeIpv4AddressesHasOneVote) {
  const LookupResult ipv6_lookup{
      .addresses = {"[0]"}, .other_family_aliases = {"0", "1", "2"}, .has_reverse_name = true};
  EXPECT_EQ(count_polled_votes(assign_entries({{{"0"}}, {{"1"}}, ipv6_lookup, {{"3"}}})), 2U);
}

TEST_F(AliasInvariantsTest, MachineWithThreeIpv4EntriesHasOneVote) {
  const Lookups lookups{{{"0"}}, {{"1"}}, {{"2"}}, {{"[0]"}, "", {}, {"0", "1", "2"}}};
  EXPECT_KNOWN_FAILURE(count_polled_votes(assign_entries(lookups)) == 1U,
                       "journal/bug-two-ipv4-addresses-vote-twice.md");
}

TEST_F(AliasInvariantsTest, MachineWithThreeAddressesInEachFamilyAndOneIpv4EntryHasOneVote) {
  const Addresses aliases{"0", "1", "2"};
  const Lookups lookups{{{"0"}}, {{"[1]"}, "", {}, aliases}, {{"[2]"}, "", {}, aliases}};
  EXPECT_EQ(count_polled_votes(assign_entries(lookups)), 1U);
}

TEST_F(AliasInvariantsTest, EntryOrderChangesNeitherTheExclusionsNorTheVotes) {
  const auto get_outcome = [](const Entries& entries) {
    ServerIdentities identities({}, 0);
    std::ignore = identities.assign_servers(entries, std::nullopt);
    std::set<std::tuple<std::string, std::string, bool>> shared_votes;
    for (const ServerIdentity& first : identities.get_servers()) {
      for (const ServerIdentity& second : identities.get_servers()) {
        if (first.vote_index == second.vote_index) {
          shared_votes.emplace(first.configured_address, second.configured_address,
                               first.has_conflicting_aliases);
        }
      }
    }
    return std::pair{shared_votes, count_polled_votes(identities.get_servers())};
  };
  std::mt19937 random{1};
  for (int iteration = 0; iteration < 10'000; ++iteration) {
    Entries entries(6);
    for (std::size_t index = 0; index < entries.size(); ++index) {
      const std::size_t kind = random() % kKindCount;
      LookupResult lookup = make_honest_lookup(kind, random() % 6, index);
      const unsigned first_mask = random() % 4096;
      const unsigned mask = first_mask & static_cast<unsigned>(random());
      if (random() % 3 == 0) {
        lookup = make_claims(lookup.addresses.front(), mask);
      } else if (kind == kIpv6) {
        lookup.other_family_aliases = select_addresses(mask & 0x555);
        if (lookup.other_family_aliases.size() <= kMaxReverseAliasCount) {
          lookup.reverse_aliases = lookup.other_family_aliases;
        }
      }
      entries[index] = {.configured_address = std::to_string(index),
                        .group = random() % 5 == 0 ? "group" : "",
                        .lookup = lookup};
    }
    const auto expected = get_outcome(entries);
    std::ranges::shuffle(entries, random);
    ASSERT_EQ(get_outcome(entries), expected) << iteration;
  }
}

TEST_F(AliasInvariantsTest, FalseClaimsGiveADualStackMachineNoSecondVote) {
  for (Lookups lookups : enumerate_lookups(2, true)) {
    lookups.push_back(make_honest_lookup(kDualStack, 0, 2));
    lookups.push_back(make_honest_lookup(kIpv4, 1, 3));
    lookups.resize(6);
    for (unsigned mask = 0; mask < 64; ++mask) {
      lookups[4] = make_claims("[first]", mask % 8);
      lookups[5] = make_claims("[second]", mask / 8);
      const Entries entries = assign_entries(lookups);
      ASSERT_LE(count_polled_votes(std::span(entries).first(3)), 1U) << mask;
    }
  }
}

TEST_F(AliasInvariantsTest, ClaimsOfOneEntryCostAtMostOneVote) {
  for (const Lookups& honest_lookups : enumerate_lookups(3, false)) {
    for (unsigned mask = 0; mask < 128; ++mask) {
      const bool is_first = mask >= 64;
      Lookups lookups = honest_lookups;
      lookups.insert(is_first ? lookups.begin() : lookups.end(), make_claims("[liar]", mask % 64));
      const Entries entries = assign_entries(lookups);
      ASSERT_EQ(count_polled_votes(std::span(entries).subspan(is_first ? 1 : 0, 3)), 3U) << mask;
    }
  }
}

TEST_F(AliasInvariantsTest, ClaimsOfTwoEntriesRemoveAtMostTwoOtherVotes) {
  for (std::size_t kind = 0; kind < kKindCount; ++kind) {
    Lookups lookups(5);
    for (std::size_t index = 0; index < 3; ++index) {
      lookups[index] = make_honest_lookup(kind, index, index);
    }
    for (unsigned mask = 0; mask < 2 * 64 * 64; ++mask) {
      lookups[3] = make_claims("[first]", mask % 64);
      lookups[4] = make_claims(mask < 64 * 64 ? "[second]" : "second", mask / 64 % 64);
      const Entries entries = assign_entries(lookups);
      // Claims on {"0", "[1]"} and {"1", "[0]"} are indistinguishable from the honest ones.
      const bool is_ambiguous = std::ranges::all_of(lookups, [](const LookupResult& lookup) {
        return lookup.possible_aliases.size() == 1 && lookup.other_family_aliases.size() == 1;
      });
      ASSERT_GE(count_polled_votes(std::span(entries).first(3)), is_ambiguous ? 1U : 2U)
          << kind << " " << mask;
    }
  }
}

TEST_F(AliasInvariantsTest, SharedReverseNameCostsAtMostTheLessUsedFamily) {
  for (const std::size_t kind : {kIpv4, kDualStack, kIpv4Redirect, kIpv4NameRedirect}) {
    for (unsigned ipv6_mask = 0; ipv6_mask < 64; ++ipv6_mask) {
      SCOPED_TRACE(fmt::format("kind {}, ipv6_mask {}", kind, ipv6_mask));
      Lookups lookups;
      std::vector<std::string> groups(6);
      for (std::size_t index = 0; index < 6; ++index) {
        const bool is_ipv6 = ServerMask(ipv6_mask)[index];
        lookups.push_back(make_honest_lookup(is_ipv6 ? kIpv6 : kind, index, index));
        if (is_ipv6) {
          lookups.back().other_family_aliases = select_addresses(0x555);
          groups[index] = "ipv6";
        }
      }
      const std::size_t ipv4_count = 6 - std::popcount(ipv6_mask);
      const std::size_t vote_count = count_polled_votes(assign_entries(lookups));
      if (ipv4_count == 1) {
        EXPECT_KNOWN_FAILURE(vote_count == 5, "journal/bug-shared-reverse-name-removes-votes.md");
      } else {
        EXPECT_EQ(vote_count, std::max(ipv4_count, 6 - ipv4_count));
      }
      EXPECT_GE(count_polled_votes(assign_entries(lookups, groups)), ipv4_count);
    }
  }
}

}  // namespace
}  // namespace curlew
