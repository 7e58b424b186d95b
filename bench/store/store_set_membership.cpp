// Which stores form a set, and whether they can have lost an acknowledged batch.
//
// Invariant: no command writes to a store before the evidence against it, or against the set, has
// been refused or durably recorded.

#include <algorithm>

#include "bench/store/store_set.h"

namespace curlew {

StoreSet StoreSet::read_members(const StoreLocations& locations, const Options& options) {
  // The first run creates a majority's tables before its first commit, so the second attempt cannot
  // see that commit without them.
  for (bool is_last_attempt = false;; is_last_attempt = true) {
    StoreSet stores(locations, options);
    stores.open_members(options);
    const bool has_empty_majority = stores.has_empty_majority();
    if (!has_empty_majority || is_last_attempt) {
      stores.may_lack_batches_ =
          has_empty_majority || std::ranges::any_of(stores.members_, [](const Member& member) {
            return member.membership.may_lack_batches;
          });
      return stores;
    }
  }
}

Result<> StoreSet::prepare_writing(const StoreLocations& locations, bool admits_filled_stores) {
  if (locations.size() == 1) {
    return {};
  }
  // No run has this identifier, so no batch is listed.
  const Options options{.run_ids = {""}, .waits_for_every_store = false};
  StoreSet stores = read_members(locations, options);
  CURLEW_RETURN_IF_ERROR(stores.check_members(admits_filled_stores));
  stores.record_possible_loss();
  return {};
}

// Two stores are related if one has recorded the other's name, or both the same set. The second
// rule lets a set move to other names.
std::vector<const StoreSet::Member*> StoreSet::list_related_members(const Member& first) const {
  const auto knows_member = [](const Member& member, const Member& other) {
    return std::ranges::any_of(member.membership.store_sets, [&other](const RunStores& stores) {
      return has_store(stores, other.location) || other.membership.store_sets.contains(stores);
    });
  };
  std::vector<const Member*> related{&first};
  for (std::size_t index = 0; index < related.size(); ++index) {
    for (const Member& other : members_) {
      if (std::ranges::count(related, &other) == 0 &&
          (knows_member(*related[index], other) || knows_member(other, *related[index]))) {
        related.push_back(&other);
      }
    }
  }
  return related;
}

// A mistyped name would otherwise replace a store that has batches.
Result<> StoreSet::check_members(bool admits_filled_stores) const {
  for (const Member& member : members_) {
    const RunStores stores = member.membership.get_largest_set();
    const std::vector<const Member*> related = list_related_members(member);
    std::vector<const Member*> foreign;
    for (const Member& other : members_) {
      const bool is_judged =
          other.is_empty() || (other.reader && !other.read_error && !admits_filled_stores);
      if (is_judged && std::ranges::count(related, &other) == 0) {
        foreign.push_back(&other);
      }
    }
    if (!foreign.empty() && members_.size() - foreign.size() < stores.store_count) {
      return make_input_error(
          "--results: {} {}is none of the recorded stores: {}. Correct the name. To replace a lost "
          "store by it, run `curlew-bench results deliver` from the other stores to it, and then "
          "to the whole new set",
          foreign.front()->location.get_name(), foreign.front()->is_empty() ? "is empty, and " : "",
          stores.store_names);
    }
  }
  return {};
}

bool StoreSet::has_empty_majority() const {
  return std::ranges::any_of(members_, [this](const Member& member) {
    return std::ranges::any_of(member.membership.store_sets, [this](const RunStores& stores) {
      const std::size_t empty_count = std::ranges::count_if(members_, [&](const Member& other) {
        return other.is_empty() && has_store(stores, other.location);
      });
      return empty_count >= get_majority(stores.store_count);
    });
  });
}

void StoreSet::commit_membership(Member& member, bool may_lack_batches) {
  const RunStores stores = get_largest_store_set();
  if (is_repairable(member) && write_to_member(member, [&](ResultStore& store) {
        return store.commit_membership(stores, may_lack_batches);
      })) {
    member.membership.store_sets.insert(stores);
    member.membership.may_lack_batches = may_lack_batches;
  }
}

void StoreSet::record_possible_loss() {
  if (!may_lack_batches_) {
    return;
  }
  for (const bool is_empty : {false, true}) {
    for (Member& member : members_) {
      if (member.is_empty() == is_empty && !member.membership.may_lack_batches) {
        commit_membership(member, /*may_lack_batches=*/true);
      }
    }
  }
}

// A store that needs no batch must still learn that it is no longer alone.
void StoreSet::record_membership() {
  const bool is_replicated = std::ranges::any_of(members_, [](const Member& member) {
    return member.writer || !member.membership.store_sets.empty();
  });
  for (Member& member : members_) {
    if (is_replicated && members_.size() > 1 && !member.read_error && !member.is_empty() &&
        member.membership.get_largest_set().store_count < members_.size()) {
      commit_membership(member, member.membership.may_lack_batches);
    }
  }
}

void StoreSet::confirm_membership(bool ends_doubt) {
  for (Member& member : members_) {
    const StoreMembership& membership = member.membership;
    if ((membership.may_lack_batches && ends_doubt) ||
        !membership.store_sets.contains(get_largest_store_set())) {
      commit_membership(member, membership.may_lack_batches && !ends_doubt);
    }
  }
}

RunStores StoreSet::get_largest_store_set() const {
  RunStores stores = run_stores_;
  for (const Member& member : members_) {
    if (const RunStores recorded = member.membership.get_largest_set();
        recorded.store_count > stores.store_count) {
      stores = recorded;
    }
  }
  return stores;
}

}  // namespace curlew
