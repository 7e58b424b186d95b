// Entries have separate votes only if no lookup has related the machines that they poll.

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <map>
#include <random>
#include <ranges>
#include <set>

#include "host/identity/server_identities.h"

namespace curlew {
namespace {

/// Machine M has the addresses "M.0" to "M.3" and "[M.0]". Each name belongs to one machine, and
/// resolves to a changing subset of its addresses. A pool has "M.0" and "[M.0]" of several.
class VoteSeparationTest : public testing::TestWithParam<int> {
 protected:
  static constexpr std::size_t kMachineCount = 5;
  using AddressSet = std::set<std::string>;

  std::size_t draw_index(std::size_t count) { return random() % count; }

  LookupResult draw_lookup(const ServerIdentity& entry) {
    LookupResult lookup;
    if (entry.is_pool_name) {
      for (std::size_t machine = 0; machine < kMachineCount; ++machine) {
        lookup.addresses.push_back(fmt::format("{}.0", machine));
        lookup.addresses.push_back(fmt::format("[{}.0]", machine));
      }
    } else {
      for (const std::string_view format : {"{}.0", "{}.1", "{}.2", "{}.3", "[{}.0]"}) {
        lookup.addresses.push_back(fmt::format(fmt::runtime(format), entry.configured_address[0]));
      }
    }
    std::ranges::shuffle(lookup.addresses, random);
    if (!entry.is_pool_name) {
      lookup.addresses.resize(draw_index(2) == 0 ? 1 : 1 + draw_index(lookup.addresses.size()));
    }
    return lookup;
  }

  void draw_configuration() {
    configuration.resize(3 + draw_index(6));
    for (std::size_t index = 0; index < configuration.size(); ++index) {
      configuration[index] = {
          .configured_address = fmt::format("{}-{}", draw_index(kMachineCount), index),
          .is_pool_name = draw_index(5) == 0};
    }
    seen_addresses.clear();
    lost_addresses.clear();
    first_names.clear();
    identities = {{}, 0};
    std::ignore = identities.assign_servers(configuration, std::nullopt);
  }

  /// An address that a name loses for the first time is forgotten if the name's new addresses were
  /// all first seen as other machines.
  void record_lookup(const ServerIdentity& entry, const LookupResult& lookup) {
    AddressSet& seen = seen_addresses[entry.configured_address];
    for (const std::string& lost : entry.lookup.addresses) {
      const auto is_separate = [&](const std::string& address) {
        return first_names.contains(address) && first_names[address] != first_names[lost];
      };
      if (!entry.is_pool_name && !lookup.has_address(lost) &&
          lost_addresses[entry.configured_address].insert(lost).second &&
          std::ranges::all_of(lookup.addresses, is_separate)) {
        seen.erase(lost);
      }
    }
    seen.insert(lookup.addresses.begin(), lookup.addresses.end());
    if (!entry.is_pool_name) {
      record_first_names(entry, lookup);
    }
  }

  void record_first_names(const ServerIdentity& entry, const LookupResult& lookup) {
    std::vector<std::string> addresses = lookup.addresses;
    std::ranges::copy(entry.lookup.addresses, std::back_inserter(addresses));
    const auto known = std::ranges::find_if(
        addresses, [this](const std::string& address) { return first_names.contains(address); });
    const std::string name =
        known != addresses.end() ? first_names[*known] : entry.configured_address;
    for (const std::string& address : lookup.addresses) {
      const std::string other_name = first_names.try_emplace(address, name).first->second;
      if (entry.lookup.addresses.empty()) {
        std::ranges::replace(first_names | std::views::values, other_name, name);
      }
    }
  }

  void apply_random_event() {
    const std::size_t index = draw_index(configuration.size());
    if (const std::size_t kind = draw_index(8); kind == 0) {
      std::ranges::shuffle(configuration, random);
      std::ignore = identities.assign_servers(configuration, std::nullopt);
    } else if (kind < 3) {
      std::ignore = identities.select_next_address(index);
    } else {
      const LookupResult lookup = draw_lookup(configuration[index]);
      record_lookup(identities.get_servers()[index], lookup);
      std::ignore = identities.set_lookup(index, lookup);
    }
  }

  static char get_machine(const std::string& address) {
    return address[is_ipv6_address(address) ? 1 : 0];
  }

  /// Returns whether a lookup has shown that `entry` may poll the machine of the name `other`.
  bool is_related(const ServerIdentity& entry, const ServerIdentity& other) {
    const AddressSet& seen = seen_addresses[other.configured_address];
    if (!entry.is_pool_name) {
      return !other.is_pool_name && std::ranges::any_of(entry.lookup.addresses, [&](auto& address) {
        return seen.contains(address);
      });
    }
    const char machine = get_machine(entry.address);
    return other.is_pool_name ? machine == get_machine(other.address)
                              : seen.contains(fmt::format("{}.0", machine)) ||
                                    seen.contains(fmt::format("[{}.0]", machine));
  }

  void check_votes() {
    const std::vector<ServerIdentity>& entries = identities.get_servers();
    for (const ServerIdentity& entry : entries) {
      for (const ServerIdentity& other : entries) {
        if (&entry != &other && !entry.address.empty() && !other.address.empty() &&
            !entry.is_duplicate && !other.is_duplicate && is_related(entry, other)) {
          EXPECT_EQ(entry.vote_index, other.vote_index) << entry.address << " " << other.address;
        }
        // Sharing a vote needs a reason.
        if (!entry.is_pool_name && !other.is_pool_name && entry.vote_index == other.vote_index &&
            std::ranges::none_of(entries, &ServerIdentity::is_pool_name)) {
          EXPECT_EQ(entry.configured_address[0], other.configured_address[0]);
        }
      }
    }
    EXPECT_EQ(identities.get_votes().liar_count, get_tolerated_liar_count(entries.size()));
  }

  std::mt19937 random{static_cast<unsigned>(GetParam())};
  std::vector<ServerIdentity> configuration;
  /// By configured address.
  std::map<std::string, AddressSet> seen_addresses;
  std::map<std::string, AddressSet> lost_addresses;
  /// By address.
  std::map<std::string, std::string> first_names;
  ServerIdentities identities{{}, 0};
};

INSTANTIATE_TEST_SUITE_P(Seeds, VoteSeparationTest, testing::Range(0, 4));

TEST_P(VoteSeparationTest, RelatedEntriesShareAVoteAndKeepTheLiarCount) {
  for (int round = 0; round < 300 && !HasFailure(); ++round) {
    draw_configuration();
    for (int step = 0; step < 30 && !HasFailure(); ++step) {
      SCOPED_TRACE(fmt::format("round {}, step {}", round, step));
      apply_random_event();
      check_votes();
    }
  }
}

}  // namespace
}  // namespace curlew
