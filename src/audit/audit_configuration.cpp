#include <fmt/format.h>

#include "audit/audit_tables.h"
#include "common/duration_text.h"
#include "ntp/local_reference.h"

namespace curlew {
namespace {

std::string format_healthy_state(const std::optional<HealthyState>& state) {
  return state ? fmt::format(" at stratum {}, root distance {}, reference age {}", state->stratum,
                             format_duration(state->root_distance),
                             format_duration(state->max_reference_age))
               : "";
}

}  // namespace

std::vector<AuditTable> make_configuration_tables(const AuditedHost& host) {
  AuditTable servers{
      "Servers",
      "The time servers of each configuration. A reference is the source that a server names for "
      "its own time; stratum 1 is directly attached. The operator declared that no packet to or "
      "from the server is faster than the delays, and that the healthy server is within the error. "
      "Servers of one group count as one.",
      {"Server", "Address", "References", "Declared forward delay", "Declared reverse delay",
       "Declared error", "Group"}};
  for (const ServerSummary& server : host.servers) {
    std::vector<std::string> references;
    references.reserve(server.references.size());
    for (const ServerReference& reference : server.references) {
      references.push_back(
          fmt::format("{} (stratum {}{})", format_reference(reference), reference.stratum,
                      is_local_reference(reference.stratum, reference.id) ? ", local clock" : ""));
    }
    std::ranges::sort(references);
    const auto format_delay = [&server](Duration delay) {
      return delay == Duration::zero()
                 ? "-"
                 : format_duration(delay) + (server.is_declaration_disproved ? " (disproved)" : "");
    };
    const auto& [min_delays, max_error, healthy_state] = server.declarations;
    servers.rows.push_back(
        {server.name, server.address, fmt::to_string(fmt::join(references, ", ")),
         format_delay(min_delays.forward), format_delay(min_delays.reverse),
         max_error ? format_duration(*max_error) + format_healthy_state(healthy_state) : "-",
         server.group.empty() ? "-" : server.group});
  }
  AuditTable fault_models{
      "Declared fault models",
      "Every bound assumes these limits: how many servers may be wrong in any way, how far the "
      "oscillator's frequency may be from its nominal and from its long-term value, and how fast "
      "it may change. 1 ppm is 1 us in each second.",
      {"Wrong servers in any 3 minutes", "Nominal rate error", "Deviation from baseline",
       "Rate change"}};
  for (const HostDeclarations& declarations : host.declarations) {
    fault_models.rows.push_back(
        {std::to_string(declarations.tolerated_liar_count),
         fmt::format("{:g} ppm", declarations.max_nominal_error.ppb / 1e3),
         fmt::format("{:g} ppm", declarations.max_baseline_deviation.ppb / 1e3),
         fmt::format("{:g} ppm/s", declarations.rate_change_limit_ppb_per_s / 1e3)});
  }
  return {servers, fault_models};
}

}  // namespace curlew
