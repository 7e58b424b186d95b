#pragma once

#include <fcntl.h>

#include <filesystem>

#include "client/counter_source.h"
#include "client/page_writer.h"
#include "platform/mapped_file.h"

namespace curlew {

inline constexpr std::int64_t kTestEpochNs = 1'800'000'000'000'000'000;

/// Returns a publication with a bound of 200 us and 2 ppm around `true_time_ns`.
inline Publication make_test_publication(std::uint64_t counter, std::int64_t true_time_ns,
                                         std::int64_t error_ns = 0) {
  return {.counter = counter,
          .time_ns = true_time_ns + error_ns,
          .earliest_ns = true_time_ns - 200'000,
          .latest_ns = true_time_ns + 200'000,
          .min_rate_ppb = -2000,
          .max_rate_ppb = 2000,
          .rate_change_limit_ppb_per_s = 100,
          .fresh_until_counter = counter + 5'000'000'000};
}

/// A page file on one of this machine's counters, with its writer.
class TestPage {
 public:
  explicit TestPage(const std::filesystem::path& runtime_directory,
                    CounterKind kind = detect_counter_kind().value_or(CounterKind::kMonotonicRaw))
      : counter_(CounterSource::open_counter(kind, runtime_directory).value()),
        description_(counter_.measure_description()),
        mapping_(map_page_file(runtime_directory / kClockPageFileName)),
        writer_(get_page(), description_, [counter = counter_] { return counter.read_ticks(); }) {}

  /// Publishes the nominal time of the counter plus `error_ns`.
  void publish_time(std::int64_t error_ns = 0) {
    const std::uint64_t ticks = counter_.read_ticks();
    writer_.publish(make_test_publication(ticks, get_true_time_ns(ticks), error_ns));
  }

  [[nodiscard]] std::int64_t get_true_time_ns(std::uint64_t ticks) const {
    return kTestEpochNs + static_cast<std::int64_t>(__uint128_t{ticks} * 1'000'000'000 /
                                                    description_.ticks_per_second);
  }

  ClockPage& get_page() {
    return *reinterpret_cast<ClockPage*>(mapping_.get_writable_bytes().data());
  }
  PageWriter& get_writer() { return writer_; }

 private:
  static MappedFile map_page_file(const std::filesystem::path& path) {
    const FileDescriptor file = open_file(path, O_RDWR | O_CREAT).value();
    return MappedFile::allocate_and_map(file, kClockPageFileSize, path).value();
  }

  CounterSource counter_;
  CounterDescription description_;
  MappedFile mapping_;
  PageWriter writer_;
};

}  // namespace curlew
