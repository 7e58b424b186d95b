#include "bench/live/emulator_thread.h"

#include <unistd.h>

#include <algorithm>
#include <tuple>

#include "host/host_settings.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;

/// A small fleet has too few packets to share wake-ups and datagrams.
constexpr Duration kTickIntervalPerHost = 10us;
constexpr Duration kMaxTickInterval = 10ms;
/// The tick of a fleet with a read delay. Two of them, for a request and its reply, are still
/// shorter than the usual time until a daemon's next timer.
constexpr Duration kLongTickInterval = 20ms;
/// The longest wait between two checks for a stop request.
constexpr Duration kMaxEmulatorWait = 50ms;

/// A smaller fleet fits a few cores without a read delay, and so stays closer to the scenario.
constexpr std::size_t kMinDelayedHostCount = 500;
/// Faster polls would find the previous request outstanding.
constexpr Duration kMinDelayedPollInterval = 6 * kLongTickInterval;
constexpr Duration kMaxReadDelay = 200ms;

/// A thread then needs about 5% of a core, which it gets also on an overloaded machine.
constexpr std::size_t kHostsPerEmulatorThread = 100;
/// Over 100 runnable daemons outweigh a thread even at their lowest priority. Late daemons handle
/// more packets in each wake-up and catch up, and a late emulator does not.
constexpr int kLargeFleetNiceIncrement = -10;

Duration select_tick_interval(const RunPlan& plan) {
  return select_read_delay(plan) > 0ns
             ? kLongTickInterval
             : std::min<Duration>(kTickIntervalPerHost * plan.fleet_host_count, kMaxTickInterval);
}

/// A `tick_interval` of zero handles each packet at once.
void run_emulators(const std::stop_token& stop_token, const RunPlan& plan,
                   const std::vector<EmulatorFactory>& factories, Duration tick_interval) {
  std::vector<std::unique_ptr<Emulator>> emulators;
  std::vector<pollfd> entries;
  std::vector<std::size_t> entry_counts;
  for (const EmulatorFactory& make_emulator : factories) {
    const std::vector<int> descriptors =
        emulators.emplace_back(make_emulator())->list_descriptors();
    entry_counts.push_back(descriptors.size());
    for (const int descriptor : descriptors) {
      entries.push_back({.fd = descriptor, .events = POLLIN});
    }
  }
  if (plan.fleet_host_count >= kMinDelayedHostCount) {
    // It applies to this thread, and fails without CAP_SYS_NICE.
    std::ignore = ::nice(kLargeFleetNiceIncrement);
  }
  while (!stop_token.stop_requested()) {
    Duration timeout = Duration::max();
    std::span<const pollfd> remaining_entries = entries;
    for (std::size_t index = 0; index < emulators.size(); ++index) {
      timeout = std::min(
          timeout, emulators[index]->handle_packets(remaining_entries.first(entry_counts[index])));
      remaining_entries = remaining_entries.subspan(entry_counts[index]);
    }
    if (tick_interval > 0ns && timeout > 0ns) {
      const Duration delay = tick_interval - plan.clock.read_time() % tick_interval;
      std::this_thread::sleep_for(delay);
      timeout -= delay;
    }
    const timespec native_timeout{.tv_nsec =
                                      std::clamp<Duration>(timeout, 0ns, kMaxEmulatorWait).count()};
    ::ppoll(entries.data(), entries.size(), &native_timeout, nullptr);
  }
  std::ranges::for_each(emulators, &Emulator::finish_emulation);
}

}  // namespace

Duration select_read_delay(const RunPlan& plan) {
  const Duration min_poll_interval =
      HostSettings{.poll_interval = plan.scenario.poll_interval,
                   .min_poll_interval = plan.scenario.min_poll_interval}
          .get_min_poll_interval();
  // The relays are few, and their delay would add to that of their hosts.
  if (plan.scenario.is_relay_fleet() || plan.fleet_host_count < kMinDelayedHostCount ||
      min_poll_interval < kMinDelayedPollInterval) {
    return 0ns;
  }
  // Pairs are two such intervals apart, and the follow-up must be answered before the next one.
  return std::min(min_poll_interval * 3 / 2, kMaxReadDelay);
}

std::vector<std::jthread> start_emulator_threads(const RunPlan& plan,
                                                 std::vector<EmulatorFactory> factories,
                                                 bool has_modelled_timestamps) {
  const std::size_t shared_thread_count =
      (plan.hosts.get_host_count() + kHostsPerEmulatorThread - 1) / kHostsPerEmulatorThread;
  std::vector<std::vector<EmulatorFactory>> groups(
      has_modelled_timestamps ? std::min(factories.size(), shared_thread_count) : factories.size());
  for (std::size_t index = 0; index < factories.size(); ++index) {
    groups[index % groups.size()].push_back(std::move(factories[index]));
  }
  std::vector<std::jthread> threads;
  threads.reserve(groups.size());
  for (std::vector<EmulatorFactory>& group : groups) {
    threads.emplace_back(run_emulators, std::cref(plan), std::move(group),
                         has_modelled_timestamps ? select_tick_interval(plan) : 0ns);
  }
  return threads;
}

}  // namespace curlew
