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
  std::unique_ptr<StampReader> reader;
  InputOrigin origin;
  CaptureOrder capture_order;

  [[nodiscard]] const std::string& get_path() const { return reader->get_summary().name; }
  void add_warning(std::string_view cause) const {
    reader->get_summary().warnings.push_back(fmt::format("{}: {}", get_path(), cause));
  }
};

/// Fails if one input is certainly a copy of another, and adds a warning for each probable copy.
[[nodiscard]] Result<> check_copies(std::span<const IdentifiedInput> inputs);

/// Reports each missing file of a rotated series, as an error if it is a stamp file that may have
/// events of the slice. Also puts the time at which each source was closed in its last summary.
void check_rotated_series(std::span<const IdentifiedInput> inputs);

/// Places the events from before a writer's first time. They are where its publisher has
/// placed them, or else dated backward from its first estimate, or else from the first one of their
/// boot. Without either, they follow the previous file of their series. `inputs` are sorted by
/// source and file number.
[[nodiscard]] Result<> assign_initial_times(std::span<const IdentifiedInput> inputs);

/// Returns the same value for every input that is not a capture.
[[nodiscard]] CaptureOrder get_capture_order(const IdentifiedInput& input);

}  // namespace curlew
