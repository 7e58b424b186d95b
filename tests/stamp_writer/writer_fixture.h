#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <fstream>
#include <functional>
#include <sstream>
#include <thread>

#include "curlew/stamp_writer.h"
#include "stamp_format/file_name.h"
#include "support/stamp_file_codec.h"
#include "support/temporary_directory.h"

namespace curlew {

using namespace std::chrono_literals;
using stamp_format::BlockKind;
using stamp_format::DecodedFile;
using stamp_format::DecodeStatus;
using stamp_format::EventKind;
using stamp_format::RecordedEvent;

[[nodiscard]] inline bool wait_until(const std::function<bool()>& is_satisfied) {
  const auto deadline = std::chrono::steady_clock::now() + 60s;
  while (!is_satisfied()) {
    if (std::chrono::steady_clock::now() > deadline) {
      return false;
    }
    std::this_thread::sleep_for(1ms);
  }
  return true;
}

[[nodiscard]] inline std::string read_contents(const std::filesystem::path& path) {
  std::ostringstream contents;
  contents << std::ifstream(path).rdbuf();
  return contents.str();
}

[[nodiscard]] inline DecodedFile decode_path(const std::filesystem::path& path) {
  return stamp_format::decode_file(read_contents(path));
}

class WriterFixture : public testing::Test {
 protected:
  /// Appends a stamp whose identifier is its time.
  std::error_code append_time(std::int64_t time_ns) {
    return writer.append_stamp(Stamp{time_ns, time_ns - 5, time_ns + 5}, time_ns);
  }

  [[nodiscard]] std::vector<std::string> list_names() const {
    std::vector<std::string> names;
    for (const auto& entry : std::filesystem::directory_iterator(directory.get_path())) {
      if (entry.path().extension() != ".next") {
        names.push_back(entry.path().filename());
      }
    }
    std::ranges::sort(names);
    return names;
  }

  [[nodiscard]] std::vector<DecodedFile> decode_files() const {
    std::vector<DecodedFile> files;
    for (const std::string& name : list_names()) {
      files.push_back(decode_path(directory.get_path() / name));
    }
    return files;
  }

  [[nodiscard]] std::vector<std::uint64_t> read_event_ids() const {
    std::vector<std::uint64_t> event_ids;
    for (const DecodedFile& file : decode_files()) {
      std::ranges::transform(file.events, std::back_inserter(event_ids), &RecordedEvent::event_id);
    }
    return event_ids;
  }

  TemporaryDirectory directory;
  std::filesystem::path path = directory.get_path() / "a.stamps";
  StampWriter writer;
};

}  // namespace curlew
