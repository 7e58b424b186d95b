#include "daemon/config_reload.h"

#include <utility>

namespace curlew {

Result<DaemonConfig> reload_config(const ConfigLoader& load_config, const DaemonConfig& current) {
  CURLEW_ASSIGN_OR_RETURN(DaemonConfig config, load_config());
  const auto fixed_settings = std::to_array<std::pair<std::string_view, bool>>({
      {"state_dir", config.state_directory != current.state_directory},
      {"runtime_dir", config.runtime_directory != current.runtime_directory},
      {"counter", config.counter_kind != current.counter_kind},
      {"max_forward_jump", config.guards.max_forward_jump != current.guards.max_forward_jump},
      {"durable_ceiling",
       config.guards.requires_durable_ceiling != current.guards.requires_durable_ceiling},
      {"vmclock", config.guards.vmclock_path != current.guards.vmclock_path},
      {"log_level", config.log_level != current.log_level},
      {"trace_file", config.trace_file != current.trace_file},
      {"chrony_socket", config.chrony_socket != current.chrony_socket},
      {"hardware_timestamps", config.nics.interface_names != current.nics.interface_names},
      {"single_link", config.nics.is_single_link != current.nics.is_single_link},
      {"virtual_clock", config.nics.virtual_clock_index != current.nics.virtual_clock_index},
      {"trust_nic_clock", config.nics.trusts_nic_clock != current.nics.trusts_nic_clock},
      {"history", config.history.is_enabled != current.history.is_enabled ||
                      config.history.max_byte_count != current.history.max_byte_count},
  });
  for (const auto& [key, is_changed] : fixed_settings) {
    if (is_changed) {
      return make_input_error("{}: changing this setting requires a restart of curlewd", key);
    }
  }
  return config;
}

}  // namespace curlew
