#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>

#include "client/counter_description.h"
#include "client/counter_source.h"
#include "daemon/counter_monitor.h"
#include "host/counter_scale.h"

namespace curlew {

struct EventCounter {
  CounterTicks ticks = 0;
  CounterSample sample;
};

[[nodiscard]] EventCounter read_counter_sample(const CounterSource& counter,
                                               const CounterScale& scale);

/// Returns the largest value that the counter can have had since `previous`, if it has lost time.
[[nodiscard]] std::optional<CounterTicks> find_max_counter_before_jump(
    const CounterSample& previous, const CounterSample& current, const CounterScale& scale);

/// Keeps a CounterSample beside the clock page, so that the next daemon finds a backward
/// jump of the counter during the downtime. A sample of any age is valid for that.
class CounterFile {
 public:
  CounterFile(const std::filesystem::path& runtime_directory, const CounterDescription& counter);

  /// Returns std::nullopt if the file is missing, corrupt, or of another boot or counter.
  [[nodiscard]] std::optional<CounterSample> read_sample() const;

  /// Also restores a deleted file. A failure leaves the previous sample.
  void write_sample(const CounterSample& sample) const;

 private:
  std::filesystem::path path_;
  std::uint64_t counter_key_;
  CounterScale scale_;
};

}  // namespace curlew
