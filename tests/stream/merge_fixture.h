#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "stream/merged_output.h"
#include "support/temporary_directory.h"

namespace curlew {

inline constexpr std::string_view kMergedHeader =
    "time_ns,earliest_ns,latest_ns,event_id,source,uncertain\n";
inline constexpr std::string_view kMergedHeaderWithEstimates =
    "time_ns,earliest_ns,latest_ns,event_id,source,uncertain,estimate_ns,wide_earliest_ns,"
    "wide_latest_ns,estimate_kind\n";

class MergeFixture : public testing::Test {
 protected:
  void add_file(std::string_view contents) {
    paths.push_back(directory.write_file(std::to_string(paths.size()), contents));
  }
  void add_rows(const std::string& rows) { add_file("time_ns,earliest_ns,latest_ns\n" + rows); }

  /// Returns the output without the directory in source names, or the error message.
  std::string merge_files(const MergeOptions& options = {}) {
    auto merger = StampMerger::open_files(paths, options);
    if (!merger) {
      return merger.error().message;
    }
    const std::string prefix = directory.get_path() / "";
    std::string output = format_csv_header(*merger);
    const auto write_text = [&](std::string_view text) -> Result<> {
      for (std::size_t index = 0; (index = text.find(prefix)) != text.npos;) {
        output += text.substr(0, index);
        text.remove_prefix(index + prefix.size());
      }
      output += text;
      return {};
    };
    const Result<> result = write_merged_events(*merger, make_csv_encoder(*merger), write_text);
    summary = merger->get_summary();
    return result ? output : result.error().message;
  }

  TemporaryDirectory directory;
  std::vector<std::string> paths;
  MergeSummary summary;
};

}  // namespace curlew
