#pragma once

#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <span>

#include "merger/merger_transport.h"
#include "merger/slice_store.h"

// Invariant: a copy becomes a slice's data only if it has the size and the checksum of a stored
// manifest. Bytes that a peer has not yet synced stay in a temporary file until then.

namespace curlew {

/// The outputs that this merger's jobs are writing, for its status. Thread-safe.
class RunningOutputs {
 public:
  /// `data` describes the bytes that have been written so far.
  void set_output(std::int64_t slice_index, const SliceData& data);
  void remove_output(std::int64_t slice_index);
  /// Sets `data_id` and `data_size` of each of `slices` that has an output.
  void describe_outputs(std::span<RunningSlice> slices);

 private:
  std::mutex mutex_;
  std::map<std::int64_t, SliceData> outputs_;
};

/// Copies the peers' data files, and starts while they are still being merged. Thread-safe.
/// The transports and the store must outlive it.
class SliceCopier {
 public:
  SliceCopier();
  SliceCopier(const SliceCopier&) = delete;
  SliceCopier& operator=(const SliceCopier&) = delete;
  ~SliceCopier();

  /// Copies what the peer has written of `slices`, in the background. Also removes the partial
  /// copies that have been unused for a minute, so it must be called regularly.
  void observe_outputs(MergerTransport& merger, const SliceStore& store,
                       std::span<const RunningSlice> slices);

  /// Completes the copy of `data`. Returns std::nullopt, and sets `problem`, if the peer does not
  /// deliver it; the next call then continues. An error is that of the local disk.
  [[nodiscard]] Result<std::optional<TemporaryData>> copy_data(MergerTransport& merger,
                                                               const SliceStore& store,
                                                               std::int64_t slice_index,
                                                               const SliceData& data,
                                                               std::string& problem);

 private:
  class PartialCopy;

  struct RunningCopy {
    const MergerTransport* merger = nullptr;
    SteadyTime start_time = std::chrono::steady_clock::now();
    std::atomic<std::uint64_t> byte_count = 0;
  };

  /// Requires `mutex_`.
  [[nodiscard]] bool has_slow_copies(const MergerTransport& merger) const;

  std::mutex mutex_;  ///< Guards the members below.
  std::map<std::uint64_t, std::unique_ptr<PartialCopy>> partial_copies_;  ///< By SliceData::id.
  std::list<RunningCopy> running_copies_;
};

}  // namespace curlew
