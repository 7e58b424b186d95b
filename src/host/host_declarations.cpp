// The members of Host that keep and report the states of the declared minimum delays.

#include <fmt/format.h>

#include <string_view>
#include <vector>

#include "host/host_state.h"

namespace curlew {

void Host::State::restore_declarations() {
  for (std::size_t index = 0; index < servers.get_server_count(); ++index) {
    const ServerState& server = servers.get_server(index);
    timekeeper.get_declaration_monitor().restore_state(
        index, server.settings.min_delays, server.declaration_state, server.is_residence_suspicion);
  }
}

void Host::State::record_declarations() {
  for (std::size_t index = 0; index < servers.get_server_count(); ++index) {
    ServerState& server = servers.get_server(index);
    const DeclarationMonitor& monitor = timekeeper.get_declaration_monitor();
    server.declaration_state = monitor.get_state(index);
    server.is_residence_suspicion = monitor.is_residence_suspicion(index);
  }
  record_distrust();
  save_scheduler.request_early_save();
  update_declaration_alarm();
}

void Host::State::update_declaration_alarm() {
  std::vector<std::string_view> names;
  for (std::size_t index = 0; index < servers.get_server_count(); ++index) {
    if (servers.get_server(index).declaration_state != DeclarationState::kTrusted) {
      names.emplace_back(settings.servers[index].name);
    }
  }
  if (names.empty()) {
    alarms.clear_alarm(AlarmKind::kDeclarationDisproved);
  } else {
    alarms.raise_alarm(AlarmKind::kDeclarationDisproved,
                       fmt::format("measurements contradict the declared minimum delays, which "
                                   "are now ignored, for {}",
                                   fmt::join(names, ", ")));
  }
}

}  // namespace curlew
