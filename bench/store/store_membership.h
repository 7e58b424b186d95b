#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "bench/store/store_location.h"

// What stores record about their sets, and what follows from those records, without I/O.

namespace curlew {

/// The stores that a command has committed a run to.
struct RunStores {
  std::size_t store_count = 0;
  std::string store_names;

  auto operator<=>(const RunStores&) const = default;
};

/// Names a SQLite file by its absolute path.
[[nodiscard]] std::string get_absolute_name(const StoreLocation& location);
[[nodiscard]] RunStores describe_stores(const StoreLocations& locations);
[[nodiscard]] bool has_store(const RunStores& stores, const StoreLocation& location);

/// The identifier that the store under one name has had.
struct NamedStoreId {
  std::string name;
  std::string store_id;

  auto operator<=>(const NamedStoreId&) const = default;
};

struct StoreMembership {
  /// Each with its generation, which rises when a store replaces a member.
  std::map<RunStores, std::uint32_t> store_sets;
  /// A store has its own predecessors here only once a repair from every member has filled it.
  std::set<NamedStoreId> store_ids;
  /// A majority of its set had lost its data at once.
  bool may_lack_batches = false;

  /// Sets never shrink, so these are the largest ones of the highest generation. There are several
  /// if the stores have moved to other names, and none for a store that was only used by itself.
  [[nodiscard]] std::vector<RunStores> list_current_sets() const;

  void add_records(const StoreMembership& other);

  bool operator==(const StoreMembership&) const = default;
};

/// One store of a command.
struct MemberRecords {
  const StoreLocation* location = nullptr;
  const StoreMembership* membership = nullptr;
  std::string store_id;  ///< Empty if it has no tables, or those of a release before 0.6.0.
  bool is_empty = false;
  bool is_known = true;  ///< If false, it may be any member.
};

/// A set with fewer members among the stores than it has recorded.
struct IncompleteSet {
  RunStores stores;
  std::size_t member_count = 0;
  const MemberRecords* foreign_store = nullptr;  ///< The first that is no member, if any.
};

/// A member has the record of the set, or a name in it.
[[nodiscard]] std::optional<IncompleteSet> find_incomplete_set(
    std::span<const MemberRecords> members);

/// Returns whether all of `members` belong to one recorded set, or are only one store.
[[nodiscard]] bool is_one_set(std::span<const MemberRecords> members);

/// Returns whether a majority of a set has lost its data, and has not been filled since.
[[nodiscard]] bool has_lost_majority(std::span<const MemberRecords> members);

}  // namespace curlew
