#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>

#include "bench/emulation/counter_table.h"
#include "bench/sim/host_condition.h"
#include "bench/sim/scenario.h"
#include "ntp/server_responder.h"

namespace curlew {

/// Returns the boot ID of an emulated machine's counter table.
[[nodiscard]] BootId make_boot_id(std::size_t host_index, std::size_t boot_index);

/// When the machine of one relay runs. Immutable.
class RelayUptime {
 public:
  /// `server_index` is a relay of `scenario`.
  RelayUptime(const sim::Scenario& scenario, std::size_t server_index);

  /// Returns the ID of the running boot, or std::nullopt while the machine is off or frozen.
  [[nodiscard]] std::optional<BootId> find_boot(sim::ScenarioTime time) const {
    return std::prev(boots_.upper_bound(time))->second;
  }

 private:
  /// By the time from which each applies.
  std::map<sim::ScenarioTime, std::optional<BootId>> boots_;
};

/// Reads the clock page of a live relay's daemon at modelled times.
class RelayPage {
 public:
  /// Scenario time is CLOCK_MONOTONIC_RAW minus `origin_raw_ns`.
  RelayPage(RelayUptime uptime, std::filesystem::path runtime_directory,
            std::int64_t origin_raw_ns);

  /// A sim::ServerModel::RelayReader.
  [[nodiscard]] std::optional<ReferenceReading> read_reference(sim::TimeSpan service);

 private:
  /// Returns whether the table and the page are those of `boot_id`.
  [[nodiscard]] bool open_files(const BootId& boot_id);

  RelayUptime uptime_;
  std::filesystem::path runtime_directory_;
  std::int64_t origin_raw_ns_;
  std::optional<CounterTable> table_;
  ReadOnlyMapping page_;
};

}  // namespace curlew
