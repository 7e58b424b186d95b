#include "audit/failure_cause.h"

#include <array>
#include <utility>

namespace curlew {
namespace {

constexpr auto kCauseLabels = std::to_array<std::pair<std::string_view, std::string_view>>({
    {"no_history", "The host has no usable history of its own; see Defects."},
    {"before_first_record", "The host's history starts later."},
    {"after_last_record",
     "The host's history ends here: its time service stopped, or the copy is old."},
    {"reboot", "The machine was off or rebooting."},
    {"missing_records", "A part of the history is missing or damaged."},
    {"time_jump", "Time jumped forward, as when a virtual machine is frozen."},
    {"fault_model",
     "The servers then contradicted the host's clock: the machine was frozen, its oscillator left "
     "its limits, or too many servers or declared delays were wrong."},
    {"counter_discontinuity", "The machine was then suspended, or its counter restarted."},
    {"false_declarations",
     "The answers rested on declared network delays that measurements later disproved."},
    {"server_step",
     "Time later stepped, on this host or on one with the same servers, so the servers may have "
     "been wrong here."},
    {"faulty_relay",
     "The host took its time from relays whose own records later put their time in doubt."},
    {"daemon_start", "The time service had just started."},
    {"daemon_restart", "The time service was stopped and started again."},
    {"daemon_pause", "The time service was paused, or its clock page was missing."},
    {"unavailable_server", "At least one server gave no usable reply."},
    {"wrong_server", "At least one server gave a wrong time."},
    {"distant_servers",
     "The servers in use were too distant, or their paths too congested, for a narrower bound."},
});
static_assert(kCauseLabels.size() == kFailureCauseCount);

}  // namespace

std::string_view get_name(FailureCause cause) {
  return kCauseLabels.at(static_cast<std::size_t>(cause)).first;
}

std::string_view get_description(FailureCause cause) {
  return kCauseLabels.at(static_cast<std::size_t>(cause)).second;
}

}  // namespace curlew
