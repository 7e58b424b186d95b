#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "apps/curlewctl/restamp_table.h"
#include "stream/capture_format.h"
#include "stream/input_file.h"

namespace curlew {

/// The capture that restamp converts. It is read once for its timestamps, and again for --output.
class CaptureFile {
 public:
  CaptureFile(InputFile file, std::optional<std::filesystem::path> output_path)
      : file_(std::move(file)), output_path_(std::move(output_path)) {}

  /// Adds a row for each packet. On an error, `table` has the packets before the defect.
  [[nodiscard]] Result<> read_timestamps(RestampTable& table);

  /// Writes the packets that read_timestamps() added to `table` to the output, if there is one.
  /// Returns the number that have no bounded time, and so have their estimate or else their system
  /// time.
  [[nodiscard]] Result<std::size_t> write_output(const RestampTable& table,
                                                 BatchRestamper& restamper);

 private:
  /// Warns if the output's name or format loses something.
  [[nodiscard]] bool choose_pcapng() const;

  InputFile file_;
  std::optional<std::filesystem::path> output_path_;
  std::vector<CaptureInterface> interfaces_;
  std::size_t packet_count_ = 0;
  bool has_secrets_ = false;
};

}  // namespace curlew
