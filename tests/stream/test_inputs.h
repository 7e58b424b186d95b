#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "curlew/reading.h"
#include "stream/estimate_kind.h"
#include "stream/merge_options.h"

// Encodes the same events in each input format of the merge.
namespace curlew {

inline constexpr std::uint32_t kTestClockId = 77;

enum class InputFormat { kCsv, kVersion1, kVersion2, kVersion3 };

struct TestEvent {
  std::optional<Stamp> stamp;
  std::int64_t sort_key_ns = TimeSlice::kMinNs;
  std::size_t source_index = 0;
  bool is_clock_read = false;  ///< All such events are from one clock page.
  std::size_t input_index = 0;
  std::uint64_t event_id = 0;
  EstimateKind estimate_kind = EstimateKind::kNone;
  Stamp estimate{};  ///< The ends count only for EstimateKind::kProved.
};

struct InputLayout {
  std::uint64_t writer_id = 1;       ///< In version 2, the next value is a restart of this writer.
  std::size_t file_event_count = 0;  ///< From version 2. 0 gives one file, without rotation.
  std::size_t block_event_count = 10;
  /// These two are for version 3.
  std::uint64_t series_id = 0;
  std::uint64_t first_file_number = 0;
};

/// These return the CSV fields before `source`, and those after `uncertain` with a leading comma.
[[nodiscard]] std::string format_stamp_fields(const TestEvent& event);
[[nodiscard]] std::string format_estimate_fields(const TestEvent& event);

/// Returns the contents of each file.
[[nodiscard]] std::vector<std::string> encode_input(InputFormat format,
                                                    std::span<const TestEvent> events,
                                                    const InputLayout& layout = {});

}  // namespace curlew
