// Invariant: no command writes to a store before the evidence against it, or against its set, has
// been refused or durably recorded.

#include <algorithm>

#include "bench/store/store_set.h"

namespace curlew {

StoreSet StoreSet::read_members(const StoreLocations& locations, const Options& options) {
  // A first run may create a store between the reads of it and of a store that records it.
  for (bool is_last_attempt = false;; is_last_attempt = true) {
    StoreSet stores(locations, options);
    stores.open_members(options);
    const bool has_loss = has_lost_majority(stores.list_records());
    if (!has_loss || is_last_attempt) {
      stores.may_lack_batches_ = has_loss || stores.join_records().may_lack_batches;
      return stores;
    }
  }
}

Result<> StoreSet::prepare_writing(const StoreLocations& locations,
                                   const StoreLocations& replacements) {
  if (locations.size() == 1) {
    return {};
  }
  // No run has this identifier, so no batch is listed.
  const Options options{.run_ids = {""}, .waits_for_every_store = false};
  StoreSet stores = read_members(locations, options);
  CURLEW_RETURN_IF_ERROR(stores.check_aliases());
  CURLEW_RETURN_IF_ERROR(stores.check_members(replacements));
  const std::vector<MemberRecords> records = stores.list_records();
  // check_members() has refused every foreign store that is not one of `replacements`.
  const std::optional<IncompleteSet> set =
      replacements.empty() ? std::nullopt : find_incomplete_set(records);
  const bool has_replacement = set && set->foreign_store != nullptr;
  if (has_replacement &&
      set->stores.store_count - set->member_count >= get_majority(set->stores.store_count)) {
    stores.may_lack_batches_ = true;
  }
  stores.record_possible_loss();
  if (has_replacement) {
    stores.record_new_generation();
  }
  return {};
}

std::vector<MemberRecords> StoreSet::list_records() const {
  std::vector<MemberRecords> records;
  records.reserve(members_.size());
  for (const Member& member : members_) {
    records.push_back({.location = &member.location,
                       .membership = &member.membership,
                       .store_id = member.get_store_id(),
                       .is_empty = member.is_empty(),
                       .is_known = member.is_empty() || (member.reader && !member.read_error)});
  }
  return records;
}

StoreMembership StoreSet::join_records() const {
  StoreMembership joined;
  for (const Member& member : members_) {
    joined.add_records(member.membership);
  }
  return joined;
}

// A mistyped name would otherwise replace a store that has batches.
Result<> StoreSet::check_members(const StoreLocations& replacements) const {
  std::vector<MemberRecords> records = list_records();
  for (MemberRecords& record : records) {
    if (!record.is_empty && has_store(describe_stores(replacements), *record.location)) {
      record.is_known = false;
    }
  }
  const std::optional<IncompleteSet> set = find_incomplete_set(records);
  if (!set || set->foreign_store == nullptr) {
    return {};
  }
  return make_input_error(
      "--results: {} {}is none of the recorded stores: {}. Correct the name. To replace a lost "
      "store by it, run `curlew-bench results deliver` from the other stores to it, and then to "
      "the whole new set",
      set->foreign_store->location->get_name(),
      set->foreign_store->is_empty ? "is empty, and " : "", set->stores.store_names);
}

void StoreSet::protect_unrelated_stores() {
  std::vector<MemberRecords> records;
  for (std::size_t index = 0; const MemberRecords& record : list_records()) {
    if (!members_[index++].starts.empty()) {
      records.push_back(record);
    }
  }
  if (!is_one_set(records)) {
    for (Member& member : members_) {
      member.write_error = Error{ErrorKind::kBadInput, "the stores are unrelated"};
    }
  }
}

void StoreSet::commit_membership(Member& member, const StoreMembership& added) {
  StoreMembership membership = member.membership;
  membership.add_records(added);
  if (membership != member.membership && is_repairable(member) &&
      write_to_member(member,
                      [&](ResultStore& store) { return store.commit_membership(membership); })) {
    member.membership = std::move(membership);
  }
}

void StoreSet::record_new_generation() {
  StoreMembership records{.store_sets = join_records().store_sets};
  std::uint32_t generation = 0;
  for (const auto& entry : records.store_sets) {
    generation = std::max(generation, entry.second);
  }
  records.store_sets[run_stores_] = generation + 1;
  for (Member& member : members_) {
    commit_membership(member, records);
  }
}

void StoreSet::record_possible_loss() {
  for (const bool is_empty : {false, true}) {
    for (Member& member : members_) {
      if (may_lack_batches_ && member.is_empty() == is_empty) {
        commit_membership(member, {.may_lack_batches = true});
      }
    }
  }
}

void StoreSet::record_membership(bool has_compared_all_runs) {
  StoreMembership records = join_records();
  if (members_.size() == 1 ||
      (records.store_sets.empty() &&
       std::ranges::none_of(members_, [](const Member& member) { return bool{member.writer}; }))) {
    return;
  }
  bool is_filled = has_compared_all_runs && !stop_token_.stop_requested() &&
                   !find_incomplete_set(list_records());
  records.store_sets.try_emplace(get_largest_store_set());
  for (const Member& member : members_) {
    is_filled = is_filled && (!member.read_error || member.is_absent) && !member.write_error;
    if (const std::string store_id = member.get_store_id(); !store_id.empty()) {
      records.store_ids.insert({get_absolute_name(member.location), store_id});
    }
  }
  for (Member& member : members_) {
    StoreMembership added = records;
    std::erase_if(added.store_ids, [&](const NamedStoreId& known) {
      return !is_filled && known.name == get_absolute_name(member.location) &&
             known.store_id != member.get_store_id();
    });
    if (member.writer || (!member.is_empty() && !member.read_error)) {
      const auto write_error = member.write_error;
      commit_membership(member, added);
      // An earlier identifier of another store shows that store's next loss too.
      if (member.membership.store_sets == added.store_sets) {
        member.write_error = write_error;
      }
    }
  }
}

void StoreSet::clear_possible_loss() {
  may_lack_batches_ = false;
  for (Member& member : members_) {
    if (member.membership.may_lack_batches && is_repairable(member)) {
      write_to_member(member, &ResultStore::clear_possible_loss);
    }
  }
}

RunStores StoreSet::get_largest_store_set() const {
  const std::vector<RunStores> sets = join_records().list_current_sets();
  return !sets.empty() && sets.back().store_count > run_stores_.store_count ? sets.back()
                                                                            : run_stores_;
}

}  // namespace curlew
