#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <string_view>
#include <vector>

namespace curlew::advise {

/// A scenario gets the changes in this order, so each one covers the machines of earlier ones.
enum class Change : std::uint8_t {
  kNearSource,
  kRelays,
  kDeclarations,
  kPriority,
  kNicTimestamps,
  kServerUpdates,
  kFineRootDistance,
};

struct ChangeTraits {
  std::string_view name;
  bool is_equipment;
};

inline constexpr auto kChangeTraits = std::to_array<ChangeTraits>({{"near_source", true},
                                                                   {"relays", true},
                                                                   {"declarations", false},
                                                                   {"priority", false},
                                                                   {"nic_timestamps", true},
                                                                   {"server_updates", false},
                                                                   {"fine_root_distance", false}});

[[nodiscard]] constexpr const ChangeTraits& get_traits(Change change) {
  return kChangeTraits.at(static_cast<std::size_t>(change));
}

struct ChangeSet {
  unsigned bits = 0;

  auto operator<=>(const ChangeSet&) const = default;

  [[nodiscard]] static ChangeSet make_full_set() { return {(1U << kChangeTraits.size()) - 1}; }
  [[nodiscard]] bool is_empty() const { return bits == 0; }
  [[nodiscard]] bool has_change(Change change) const { return (bits & get_bit(change)) != 0; }
  [[nodiscard]] ChangeSet add_change(Change change) const { return {bits | get_bit(change)}; }
  [[nodiscard]] ChangeSet remove_change(Change change) const { return {bits & ~get_bit(change)}; }

  [[nodiscard]] std::vector<Change> list_changes() const {
    std::vector<Change> changes;
    for (std::size_t index = 0; index < kChangeTraits.size(); ++index) {
      if (has_change(static_cast<Change>(index))) {
        changes.push_back(static_cast<Change>(index));
      }
    }
    return changes;
  }

 private:
  static unsigned get_bit(Change change) { return 1U << static_cast<unsigned>(change); }
};

}  // namespace curlew::advise
