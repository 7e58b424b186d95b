#pragma once

#include "stamp_source/published_directory.h"
#include "stamp_writer/writer_registration.h"

namespace curlew {

class LossTest : public PublishedDirectory {
 protected:
  LossTest() { publish(kStartNs); }

  [[nodiscard]] std::filesystem::path get_file_path(int number) const {
    return get_path(fmt::format("feed.{:08}.stamps", number));
  }

  /// Each file has the event of one second, from second 0 on.
  void write_series(int file_count) {
    ManualWriter writer(get_path("feed.stamps"), 168);
    write_seconds(writer, 0, file_count - 1);
    writer.finish_series();
  }

  /// Leaves the registrations as a writer of release 0.6.0 does.
  void erase_records() {
    for (const auto& entry : std::filesystem::directory_iterator(get_path())) {
      if (entry.path().filename().string().starts_with(kRegistrationPrefix)) {
        resize_file(entry.path(), 0);
      }
    }
  }

  /// Publishes until second 20, and returns the seconds before it that are not complete.
  std::vector<int> find_incomplete_seconds() {
    // The publisher examines one page, and the losses, in every tenth update.
    for (int update = 0; update < 21; ++update) {
      publish(get_time_ns(20));
    }
    std::vector<int> seconds;
    for (int second = 0; second < 20; ++second) {
      if (!list_interval(get_second(second)).is_complete(get_second(second))) {
        seconds.push_back(second);
      }
    }
    return seconds;
  }

  void reboot_host() {
    ++boot_id_[0];
    restart_publisher();
  }

  TemporaryDirectory archive_;
};

}  // namespace curlew
