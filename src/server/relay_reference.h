#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>

#include "client/clock_sample.h"
#include "curlew/clock.h"
#include "curlew/system_time_converter.h"
#include "server/reference_clock.h"

namespace curlew {

struct RelaySettings {
  std::filesystem::path runtime_directory;
  /// See SystemTimeConverter::declare_max_slew().
  std::optional<std::uint32_t> max_slew_ppm;
};

/// Serves the clock page of a daemon with `relay = true`. The system clock only locates the
/// kernel's packet timestamps on the counter, so it may have any error.
class RelayReference final : public ReferenceClock {
 public:
  /// Throws std::system_error without a free descriptor.
  explicit RelayReference(const RelaySettings& settings);

  void start_batch() override { map_ = converter_.update_map(); }
  [[nodiscard]] std::optional<ReferenceReading> read_reference(
      const RequestTiming& timing) override;
  [[nodiscard]] std::optional<ReferenceReading> read_departure(UnixTime system_transmit) override;

 private:
  [[nodiscard]] std::optional<CounterRange> locate_system_time(UnixTime time) const;

  Clock clock_;
  SystemTimeConverter converter_{clock_};
  /// Null while kernel timestamps cannot be located.
  const SystemClockMap* map_ = nullptr;
};

/// Returns what a relay of `clock` advertises now.
[[nodiscard]] ReferenceReading describe_relay_clock(const Clock& clock);

/// Returns why a relay of `clock` replies as unsynchronized, or std::nullopt if it does not.
[[nodiscard]] std::optional<std::string> find_relay_problem(const Clock& clock);

}  // namespace curlew
