#pragma once

#include <cstddef>
#include <cstdint>
#include <numeric>
#include <utility>
#include <vector>

#include "bench/sim/event.h"

namespace curlew::sim {

/// The hosts that one process runs. A host's offset is its position among them.
class HostSet {
 public:
  /// `host_indexes` must be ascending and not empty.
  explicit HostSet(std::vector<std::size_t> host_indexes)
      : host_indexes_(std::move(host_indexes)),
        offsets_(host_indexes_.back() - host_indexes_.front() + 1, kAbsent) {
    for (std::uint32_t offset = 0; const std::size_t host_index : host_indexes_) {
      offsets_[host_index - host_indexes_.front()] = offset++;
    }
  }

  // NOLINTNEXTLINE(google-explicit-constructor): a range is a set.
  HostSet(HostRange range) : HostSet(list_hosts(range)) {}

  [[nodiscard]] std::size_t get_host_count() const { return host_indexes_.size(); }
  [[nodiscard]] const std::vector<std::size_t>& get_indexes() const { return host_indexes_; }

  [[nodiscard]] bool contains_host(std::size_t host_index) const {
    return host_index - host_indexes_.front() < offsets_.size() &&
           get_offset(host_index) != kAbsent;
  }

  /// Requires contains_host(host_index).
  [[nodiscard]] std::size_t get_offset(std::size_t host_index) const {
    return offsets_[host_index - host_indexes_.front()];
  }

 private:
  static constexpr std::uint32_t kAbsent = UINT32_MAX;

  static std::vector<std::size_t> list_hosts(HostRange range) {
    std::vector<std::size_t> host_indexes(range.get_host_count());
    std::iota(host_indexes.begin(), host_indexes.end(), range.first);
    return host_indexes;
  }

  std::vector<std::size_t> host_indexes_;
  /// By host index less the first one.
  std::vector<std::uint32_t> offsets_;
};

}  // namespace curlew::sim
