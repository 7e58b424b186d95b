#pragma once

#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <tuple>

#include "stream/stamp_reader.h"

namespace curlew {

/// Sorts captures by the name of their series, and then as they were written.
using CaptureOrder = std::tuple<std::string, std::int64_t, std::uint64_t>;

struct IdentifiedInput {
  SourceSummary* summary = nullptr;
  InputOrigin origin;
  CaptureOrder capture_order;
  std::unique_ptr<StampReader> reader;  ///< Null once the merge has started.

  [[nodiscard]] const std::string& get_path() const { return summary->name; }
  void add_warning(std::string_view cause) const {
    summary->warnings.push_back(fmt::format("{}: {}", get_path(), cause));
  }
};

/// Fails if one input is certainly a copy of another, and adds a warning for each probable copy.
[[nodiscard]] Result<> check_copies(std::span<const IdentifiedInput> inputs);

/// Gives a defect to each input that has the identifier of another.
void mark_identified_copies(std::span<const IdentifiedInput> inputs);

/// Adds a warning for each missing file of a rotated series.
void check_rotated_series(std::span<const IdentifiedInput> inputs);

/// Makes the unsynchronized events with which a restarted writer begins follow the previous file of
/// its series. `inputs` are sorted by source and file number.
[[nodiscard]] Result<> assign_initial_times(std::span<const IdentifiedInput> inputs);

/// Returns the same value for every input that is not a capture.
[[nodiscard]] CaptureOrder get_capture_order(const IdentifiedInput& input);

}  // namespace curlew
