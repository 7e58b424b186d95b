#pragma once

#include <filesystem>
#include <string_view>

#include "common/result.h"

namespace curlew {

/// The application name in the pcapng files of `curlewctl merge`, which can be made again.
inline constexpr std::string_view kMergeApplicationName = "curlewctl merge";

/// The start of the NumPy type of both records in the npy output of `curlewctl merge`.
inline constexpr std::string_view kMergedRecordFields =
    "[('time_ns', '<i8'), ('earliest_ns', '<i8'), ('latest_ns', '<i8'), ('event_id', '<u8'), "
    "('source', '<u4'), ('uncertain', '|b1'), ('synchronized', '|b1'), ";

/// The first line of a scenario that `curlew-bench advise` wrote.
inline constexpr std::string_view kAdvisedScenarioHeader = "# Written by curlew-bench advise.";

enum class OutputKind { kMerge, kRestampedCapture, kBenchReport, kSwarmFile, kAdvisedScenario };

/// Returns an input error unless `path` is absent, empty or an earlier output of `kind`, which can
/// be made again. An omitted output name, as in `-o *.stamps`, makes the first input the output.
[[nodiscard]] Result<> check_replaceable(const std::filesystem::path& path, OutputKind kind);

/// Returns an input error if `path` is a regular file with an npy header, whose event count would
/// hide appended records.
[[nodiscard]] Result<> check_appendable(const std::filesystem::path& path);

}  // namespace curlew
