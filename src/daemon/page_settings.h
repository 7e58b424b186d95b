#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <system_error>

#include "daemon/daemon_config.h"
#include "host/counter_identity.h"

namespace curlew {

/// Records, beside the clock page, the settings on which its bound rests. The calibration has them
/// too, but may be lost or older than the page.
class PageSettingsFile {
 public:
  /// Reads the record of the previous daemon, and applies `config`.
  explicit PageSettingsFile(const DaemonConfig& config);

  /// See HostSettings::page_settings_counter.
  [[nodiscard]] std::optional<CounterTicks> get_inherited_counter() const {
    return inherited_counter_;
  }

  /// Empties the record if `config` differs from it. Call before the host gets those settings.
  void apply_config(const DaemonConfig& config);

  /// Completes an empty record. The host has had the new settings since `counter`.
  void record_publication(CounterTicks counter);

  [[nodiscard]] bool has_file() const {
    std::error_code error;
    return std::filesystem::exists(path_, error);
  }

  /// Also restores a deleted file. A failure leaves an empty record, or the previous one.
  void write_file() const;

 private:
  std::filesystem::path path_;
  std::string settings_;
  /// When the host got `settings_`. Unset until a segment rests on them.
  std::optional<CounterTicks> counter_;
  std::optional<CounterTicks> inherited_counter_;
};

}  // namespace curlew
