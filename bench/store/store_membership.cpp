#include "bench/store/store_membership.h"

#include <algorithm>
#include <iterator>

namespace curlew {
namespace {

StoreLocation make_absolute(const StoreLocation& location) {
  std::error_code error;
  const std::filesystem::path path = std::filesystem::absolute(location.get_name(), error);
  return location.is_remote() || error ? location : StoreLocation(path.lexically_normal());
}

/// A store that was down during a change has missed the later set.
bool is_superseded(const RunStores& stores, std::span<const MemberRecords> members) {
  return std::ranges::any_of(members, [&stores](const MemberRecords& member) {
    return member.membership->store_sets.contains(stores) &&
           std::ranges::count(member.membership->list_current_sets(), stores) == 0;
  });
}

IncompleteSet count_members(const RunStores& stores, std::span<const MemberRecords> members) {
  IncompleteSet result{stores};
  for (const MemberRecords& member : members) {
    if (!member.is_known || member.membership->store_sets.contains(stores) ||
        has_store(stores, *member.location)) {
      ++result.member_count;
    } else if (result.foreign_store == nullptr) {
      result.foreign_store = &member;
    }
  }
  return result;
}

bool has_lost_data(const MemberRecords& member, const MemberRecords& witness) {
  // Release 0.6.0 has recorded no identifiers.
  if (witness.membership->store_ids.empty()) {
    return member.is_empty;
  }
  const std::string name = get_absolute_name(*member.location);
  return member.is_known &&
         std::ranges::any_of(witness.membership->store_ids, [&](const NamedStoreId& known) {
           return known.name == name && known.store_id != member.store_id &&
                  !member.membership->store_ids.contains(known);
         });
}

}  // namespace

std::string get_absolute_name(const StoreLocation& location) {
  return make_absolute(location).get_name();
}

RunStores describe_stores(const StoreLocations& locations) {
  StoreLocations absolute_locations;
  std::ranges::transform(locations, std::back_inserter(absolute_locations), make_absolute);
  return {locations.size(), join_names(absolute_locations)};
}

bool has_store(const RunStores& stores, const StoreLocation& location) {
  const auto has_name = [&stores](const std::string& name) {
    return (", " + stores.store_names + ", ").find(", " + name + ", ") != std::string::npos;
  };
  // An earlier run has recorded each path as it was given.
  return has_name(get_absolute_name(location)) || has_name(location.get_name());
}

std::vector<RunStores> StoreMembership::list_current_sets() const {
  std::vector<RunStores> sets;
  std::pair<std::size_t, std::uint32_t> max_rank;
  for (const auto& [stores, generation] : store_sets) {
    const std::pair rank{stores.store_count, generation};
    if (rank > max_rank) {
      max_rank = rank;
      sets.clear();
    }
    if (rank == max_rank) {
      sets.push_back(stores);
    }
  }
  return sets;
}

void StoreMembership::add_records(const StoreMembership& other) {
  for (const auto& [stores, generation] : other.store_sets) {
    store_sets[stores] = std::max(store_sets[stores], generation);
  }
  store_ids.insert(other.store_ids.begin(), other.store_ids.end());
  may_lack_batches = may_lack_batches || other.may_lack_batches;
}

std::optional<IncompleteSet> find_incomplete_set(std::span<const MemberRecords> members) {
  for (const MemberRecords& member : members) {
    std::optional<IncompleteSet> incomplete;
    for (const RunStores& stores : member.membership->list_current_sets()) {
      incomplete = count_members(stores, members);
      if (incomplete->member_count >= stores.store_count || is_superseded(stores, members)) {
        incomplete.reset();
        break;
      }
    }
    if (incomplete) {
      return incomplete;
    }
  }
  return std::nullopt;
}

bool is_one_set(std::span<const MemberRecords> members) {
  for (const MemberRecords& member : members) {
    for (const auto& [stores, generation] : member.membership->store_sets) {
      if (count_members(stores, members).foreign_store == nullptr) {
        return true;
      }
    }
  }
  return members.size() <= 1;
}

bool has_lost_majority(std::span<const MemberRecords> members) {
  for (const MemberRecords& witness : members) {
    for (const RunStores& stores : witness.membership->list_current_sets()) {
      std::size_t lost_count = 0;
      // These were down whenever `witness` was up, so they may never have had data.
      std::size_t empty_count = 0;
      for (const MemberRecords& member : members) {
        const bool is_member = has_store(stores, *member.location);
        const bool is_lost = is_member && has_lost_data(member, witness);
        lost_count += static_cast<std::size_t>(is_lost);
        empty_count += static_cast<std::size_t>(is_member && !is_lost && member.is_empty);
      }
      if (lost_count > 0 && lost_count + empty_count >= get_majority(stores.store_count) &&
          !is_superseded(stores, members)) {
        return true;
      }
    }
  }
  return false;
}

}  // namespace curlew
