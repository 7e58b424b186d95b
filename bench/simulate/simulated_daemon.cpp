#include "bench/simulate/simulated_daemon.h"

#include <algorithm>
#include <chrono>
#include <utility>

namespace curlew {
namespace {

/// Two fsync calls on a busy SSD.
constexpr Duration kSaveLatency = std::chrono::milliseconds{10};

/// Not less than the number of FileSystem calls in one save.
constexpr std::size_t kMaxSaveCallCount = 6;

}  // namespace

SimulatedDaemon::SimulatedDaemon(const sim::Scenario& scenario, std::size_t host_index,
                                 HostSettings settings, const Machine& machine)
    : machine_(machine),
      settings_(std::move(settings)),
      store_(machine.disk),
      page_writer_(machine.page, {}, [&ticks = machine.current_ticks] { return ticks; }),
      nonce_source_(settings_.seed),
      host_(settings_, store_.load_calibrations(), page_writer_, nonce_source_, machine.actions,
            machine.current_ticks),
      inbox_(host_, scenario, host_index) {}

void SimulatedDaemon::plan_polls(sim::ScenarioTime now, sim::ScenarioTime epoch_end) {
  timer_counter_.reset();
  machine_.network.plan_demands(host_.get_poll_scheduler());
  const CounterTime last_counter{Duration{machine_.counter.get_ticks(epoch_end - Duration{1})}};
  if (host_.get_poll_scheduler().get_next_due() > last_counter) {
    return;
  }
  PollScheduler scheduler = host_.get_poll_scheduler();
  scheduler.extrapolate_limits();
  sim::ScenarioTime send_time = now;
  while (scheduler.get_next_due() <= last_counter) {
    const CounterTime due =
        std::max(scheduler.get_next_due(), CounterTime{Duration{machine_.current_ticks}});
    const CounterTicks send_counter = due.time_since_epoch().count();
    send_time = machine_.counter.find_time(send_counter, send_time);
    const DuePoll poll = scheduler.take_due_poll(due);
    if (machine_.ptp_network.has_source(poll.server_index)) {
      continue;
    }
    machine_.network.plan_request(poll, scheduler.get_plan(poll.server_index).get_follow_up_count(),
                                  send_counter, send_time);
  }
}

void SimulatedDaemon::start_save(ByteView encoded_calibration, sim::ScenarioTime now) {
  pending_save_ = encoded_calibration;
  save_time_ = now + kSaveLatency;
}

void SimulatedDaemon::complete_save() {
  if (std::exchange(save_time_, sim::kNever) != sim::kNever) {
    host_.handle_save_result(
        store_.save_with_ceiling(pending_save_, settings_.guards.requires_durable_ceiling),
        machine_.current_ticks);
  }
}

void SimulatedDaemon::interrupt_save(sim::Random& random) {
  if (std::exchange(save_time_, sim::kNever) != sim::kNever) {
    machine_.disk.limit_calls(random.draw_index(kMaxSaveCallCount + 1));
    std::ignore = store_.save_calibration(pending_save_);
    machine_.disk.limit_calls(std::nullopt);
  }
}

}  // namespace curlew
