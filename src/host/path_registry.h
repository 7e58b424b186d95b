#pragma once

#include <cstddef>
#include <optional>
#include <span>
#include <string>
#include <vector>

namespace curlew {

/// Identifies the path to a server. The name counts only while the address is unknown.
struct PathKey {
  std::string name;
  std::string address;

  bool operator==(const PathKey&) const = default;
};

/// For each configured server, the index of its state in an earlier estimator; unset if it has
/// none.
using StateIndexes = std::vector<std::optional<std::size_t>>;

/// Records which path the estimator's state at each server index describes. State that one server
/// produced must never be combined with the exchanges of another, which would become a liar.
class PathRegistry {
 public:
  /// `keys` is an earlier result of get_keys().
  explicit PathRegistry(std::vector<PathKey> keys) : keys_(std::move(keys)) {}

  /// Assigns the known paths to `servers`. The caller must move the estimator's state likewise. The
  /// assignment is provisional for a server whose address is unknown.
  [[nodiscard]] StateIndexes assign_paths(std::span<const PathKey> servers);

  /// Call before the first exchange of `server_index` after assign_paths() or a new address.
  /// Returns a new assignment if the estimator's state must move first.
  [[nodiscard]] std::optional<StateIndexes> confirm_path(std::span<const PathKey> servers,
                                                         std::size_t server_index);

  /// An index without state has an empty key.
  [[nodiscard]] const std::vector<PathKey>& get_keys() const { return keys_; }

 private:
  std::vector<PathKey> keys_;
};

}  // namespace curlew
