#pragma once

#include "merger/merger_state.h"
#include "merger/slice_builder.h"

namespace curlew {

/// Reads the peers' statuses, settings and observations. One thread at a time may use each method.
class PeerMonitor {
 public:
  PeerMonitor(MergerState& state, const BuilderContext& context)
      : state_(state), context_(context) {}

  [[nodiscard]] Result<> poll_peers();
  void fetch_observations(std::size_t merger_index);
  /// Reads one peer in turn, and saves the result. Each passes on what it has read from the others.
  [[nodiscard]] Result<> exchange_observations();

 private:
  /// Reads a peer's settings once for each of their versions. `status` is null if it has none.
  Result<> fetch_settings(std::size_t merger_index, const MergerStatus* status);
  // These require the state's mutex.
  /// Returns the peer's running slices of which this merger will hold a copy.
  [[nodiscard]] std::vector<RunningSlice> select_copied_slices(
      std::size_t merger_index, const MergerSet::Status& status) const;
  void report_peer(std::size_t merger_index, const MergerSet::Status& status);

  MergerState& state_;
  const BuilderContext& context_;
  std::size_t exchange_count_ = 0;
  /// The run and the `settings_count` of each peer's last settings.
  std::vector<std::optional<std::pair<std::uint64_t, std::uint64_t>>> settings_versions_{
      state_.options.merger_locations.size()};
};

}  // namespace curlew
