#include "bench/emulation/relay_page.h"

#include <bit>
#include <utility>

#include "bench/sim/relay_fleet.h"
#include "server/relay_reading.h"

namespace curlew {

BootId make_boot_id(std::size_t host_index, std::size_t boot_index) {
  return std::bit_cast<BootId>(std::array<std::uint64_t, 2>{host_index, boot_index});
}

RelayUptime::RelayUptime(const sim::Scenario& scenario, std::size_t server_index) {
  const sim::Scenario fleet = sim::make_relay_fleet(scenario);
  const std::size_t host_index = fleet.find_relay_host(server_index);
  sim::HostCondition condition;
  boots_[sim::ScenarioTime::min()] = make_boot_id(host_index, condition.boot_index);
  for (const sim::HostFault& fault : sim::build_fault_schedule(fleet, host_index)) {
    condition.apply_fault(fault);
    boots_[fault.time] = condition.are_applications_running()
                             ? std::optional{make_boot_id(host_index, condition.boot_index)}
                             : std::nullopt;
  }
}

RelayPage::RelayPage(RelayUptime uptime, std::filesystem::path runtime_directory,
                     std::int64_t origin_raw_ns)
    : uptime_(std::move(uptime)),
      runtime_directory_(std::move(runtime_directory)),
      origin_raw_ns_(origin_raw_ns) {}

bool RelayPage::open_files(const BootId& boot_id) {
  if (!table_ || table_->boot_id != boot_id) {
    table_ = open_counter_table(runtime_directory_);
    page_ = {};
  }
  // The bench empties the directory before it writes a boot's table.
  if (table_ && table_->boot_id == boot_id && page_.byte_count < sizeof(ClockPage)) {
    page_ = map_read_only(runtime_directory_ / kClockPageFileName);
  }
  return page_.byte_count >= sizeof(ClockPage);
}

std::optional<ReferenceReading> RelayPage::read_reference(sim::TimeSpan service) {
  const std::optional<BootId> boot_id = uptime_.find_boot(service.start);
  if (!boot_id) {
    return std::nullopt;
  }
  if (!open_files(*boot_id)) {
    return make_relay_reading(Segment{}, 0, {});
  }
  const auto to_counter = [this](sim::ScenarioTime time) {
    return interpolate_counter(table_->knots, origin_raw_ns_ + time.count());
  };
  return make_relay_reading(*static_cast<const ClockPage*>(page_.address.get()),
                            {to_counter(service.start), to_counter(service.end)});
}

}  // namespace curlew
