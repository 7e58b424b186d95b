// Checks the invariants of AliasClaims on all small configurations. Machine N has the addresses
// "N" and "[N]". Entry N has the key server "keyN" or "[keyN]".

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <bit>
#include <set>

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
  const Lookups lookups{{{"0"}}, {{"1"}}, {{"[0]"}, "", {}, {"0", "1"}}};
  EXPECT_KNOWN_FAILURE(count_polled_votes(assign_entries(lookups)) == 1U,
                       "journal/bug-two-ipv4-addresses-vote-twice.md");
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
