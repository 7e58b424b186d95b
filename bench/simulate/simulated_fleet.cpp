#include "bench/simulate/simulated_fleet.h"

#include <algorithm>
#include <chrono>
#include <cstdlib>
#include <utility>

#include "bench/score/tally_data.h"
#include "bench/sim/delay_recording.h"
#include "bench/sim/relay_fleet.h"
#include "bench/sim/scenario_schema.h"
#include "bench/simulate/scenario_description.h"

namespace curlew {
namespace {

/// Long enough to amortize loading a host's state into the cache; see journal/server-queues.md.
constexpr Duration kMaxEpochLength = std::chrono::seconds{64};
static_assert(kMaxEpochLength < FleetQueues::kMaxEpochLength);

/// An epoch's plan takes about 100 bytes for each request, so faster polls shorten the epoch. The
/// limit for each host is just above what six servers get in kMaxEpochLength at the default rate.
constexpr std::size_t kMaxEpochRequestsPerHost = 400;
/// The plan of a small fleet needs no limit.
constexpr std::size_t kMinEpochRequestLimit = 400'000;

/// Just after a fault, polls depend on replies and are predictable only a short time ahead. Epochs
/// restart at this length and then double.
constexpr Duration kMinEpochLength = std::chrono::milliseconds{20};

/// A host that changes its poll rate loads the queues at the new rate from the next epoch on. So
/// epochs restart at this length when an event starts or ends, and shrink below it while the share
/// of mispredicted requests, weighted by the servers' load, exceeds kMaxMispredictedShare.
constexpr Duration kFeedbackEpochLength = std::chrono::milliseconds{250};
constexpr double kMaxMispredictedShare = 0.01;
/// Above this load, faster polls can saturate a server within a second of an event.
constexpr double kSaturableLoad = 0.1;
/// Above this load, hosts may halve their rate long after an event, so epochs grow slowly.
constexpr double kSaturatedLoad = 0.8;
constexpr int kSaturatedGrowthDivisor = 16;

/// A plan cannot follow the hosts' reaction to the queue that it builds. So if the fastest
/// permitted polls would load a server by more than kMaxUnlimitedPeakLoad, epochs stay this short.
constexpr Duration kOverloadableEpochLength = std::chrono::seconds{1};
constexpr double kMaxUnlimitedPeakLoad = 0.5;

/// With fewer, synchronization costs more than the thread gains.
constexpr std::size_t kMinHostsPerThread = 8;
/// Relays usually poll several times as often.
constexpr std::size_t kMinRelaysPerThread = 2;

/// A task runs several hosts to amortize its scheduling, as long as the workers stay balanced.
constexpr std::size_t kMinTasksPerWorker = 32;
constexpr std::size_t kMaxHostsPerTask = 32;

/// Returns the highest load of a server if all of its clients poll at the minimum interval.
double compute_peak_load(const sim::Scenario& scenario) {
  const HostSettings settings{.poll_interval = scenario.poll_interval,
                              .min_poll_interval = scenario.min_poll_interval};
  Duration peak_work{};
  for (const sim::Server& server : scenario.servers) {
    Duration work{};
    for (std::size_t index = 0; index < scenario.sites.size(); ++index) {
      const sim::Site& site = scenario.sites[index];
      if (server.serves_site(index)) {
        work += server.service_time * (site.host_count + site.background_host_count);
      }
    }
    peak_work = std::max(peak_work, work);
  }
  return to_seconds(peak_work) / to_seconds(settings.get_min_poll_interval());
}

/// Returns a copy that shares no memory with `scenario`, and has capacity for further events.
sim::Scenario clone_scenario(sim::Scenario scenario) {
  scenario.events.reserve(sim::schema::kMaxEventCount);
  std::map<const sim::DelayRecording*, std::shared_ptr<const sim::DelayRecording>> copies;
  for (sim::Link& link : scenario.links) {
    auto& copy = copies[link.recording.get()];
    if (link.recording && !copy) {
      copy = std::make_shared<const sim::DelayRecording>(*link.recording);
    }
    link.recording = copy;
  }
  return scenario;
}

/// Returns what the hosts read of `options`.
SimulationOptions select_host_options(const SimulationOptions& options) {
  return {.max_epoch_length = options.max_epoch_length,
          .runs_idle_hosts = options.runs_idle_hosts,
          .configure_host =
              [make_estimator = options.make_estimator, configure_host = options.configure_host](
                  std::size_t host_index, std::size_t boot_index, HostSettings& settings) {
                settings.estimator_factory = make_estimator;
                if (configure_host) {
                  configure_host(host_index, boot_index, settings);
                }
              },
          .observers = options.observers};
}

}  // namespace

SimulatedFleet::SimulatedFleet(const sim::Scenario& scenario, const RunDescription& run,
                               const SimulationOptions& options, sim::ScenarioTime end_time)
    : scenario_(clone_scenario(scenario)),
      options_(select_host_options(options)),
      end_time_(end_time),
      host_set_(options.hosts.value_or(sim::HostRange{0, scenario.get_host_count() - 1})),
      queues_(scenario_, host_set_, 1),
      hosts_(host_set_.get_host_count()),
      wake_times_(hosts_.size()),
      epoch_length_(kFeedbackEpochLength) {
  start_workers(run, options.thread_count);
  if (scenario_.has_relays()) {
    start_relays(options.thread_count);
  }
  pool_->run_tasks(hosts_.size(), [&](std::size_t index, std::size_t /*worker_index*/) {
    hosts_[index] = std::make_unique<SimulatedHost>(
        scenario_, run, options_, host_set_.get_indexes()[index], queues_, relay_recordings_);
  });
  collect_event_times();
  // Half of the request indexes are left for requests from earlier epochs.
  const std::size_t max_round_count =
      queues_.get_max_request_count() / 2 / std::min(scenario.servers.size(), kMaxServerCount);
  max_epoch_length_ =
      std::min({compute_peak_load(scenario) > kMaxUnlimitedPeakLoad ? kOverloadableEpochLength
                                                                    : kMaxEpochLength,
                options.max_epoch_length.value_or(kMaxEpochLength),
                sim::schema::kMinPollInterval * static_cast<std::int64_t>(max_round_count)});
}

void SimulatedFleet::stop_workers() {
  if (relays_) {
    relays_->stop_workers();
  }
  Tally observations = take_observations();
  tallies_.clear();
  tallies_.push_back(std::move(observations));
  queues_.set_worker_count(1);
  pool_.reset();
}

void SimulatedFleet::start_workers(const RunDescription& run,
                                   std::optional<std::size_t> thread_count) {
  if (relays_) {
    relays_->start_workers(describe_run(relays_->scenario_, "relays"), thread_count);
  }
  pool_.emplace(std::clamp<std::size_t>(
      hosts_.size() / (scenario_.is_relay_fleet() ? kMinRelaysPerThread : kMinHostsPerThread), 1,
      thread_count.value_or(count_available_cores())));
  queues_.set_worker_count(pool_->get_worker_count());
  for (const Tally& tally :
       std::exchange(tallies_, std::vector(pool_->get_worker_count(), Tally(run)))) {
    tallies_[0].merge_from(tally);
  }
}

void SimulatedFleet::complete_scenario(const sim::Scenario& scenario) {
  if (scenario.duration == end_time_ && scenario.events.size() == scenario_.events.size()) {
    return;
  }
  end_time_ = scenario_.duration = scenario.duration;
  for (const sim::Event& event : std::span(scenario.events).subspan(scenario_.events.size())) {
    scenario_.events.push_back(event);
  }
  visit_hosts(
      [](std::size_t /*index*/, SimulatedHost& host, Tally& /*tally*/) { host.reload_events(); });
  collect_event_times();
}

void SimulatedFleet::run_epoch() {
  if (relays_) {
    advance_relays();
  }
  const sim::TimeSpan next_epoch{epoch_.end, choose_epoch_end(epoch_.end)};
  queues_.begin_epoch(next_epoch);
  run_hosts(next_epoch.end);
  queues_.resolve_epoch(
      *pool_, [&](std::size_t host_index, std::size_t request_index, Duration wait) {
        hosts_[host_set_.get_offset(host_index)]->get_network().set_queue_wait(request_index, wait);
      });
  const int growth_divisor =
      queues_.get_delayed_share() > kSaturatedLoad ? kSaturatedGrowthDivisor : 1;
  epoch_length_ = is_load_mispredicted()
                      ? std::clamp(epoch_length_ / 4, kMinEpochLength, kFeedbackEpochLength)
                      : std::min(epoch_length_ + epoch_length_ / growth_divisor,
                                 compute_length_limit(next_epoch));
  if (*event_times_.upper_bound(next_epoch.start) <= next_epoch.end) {
    epoch_length_ = std::min(epoch_length_, queues_.get_delayed_share() > kSaturableLoad
                                                ? kMinEpochLength
                                                : kFeedbackEpochLength);
  }
  epoch_ = next_epoch;
}

void SimulatedFleet::visit_hosts(const HostVisitor& visit) {
  pool_->run_tasks(hosts_.size(), [&](std::size_t index, std::size_t worker_index) {
    hosts_[index]->skip_to_epoch(epoch_);
    wake_times_[index] = {};
    visit(index, *hosts_[index], tallies_[worker_index]);
  });
}

void SimulatedFleet::record_totals() {
  visit_hosts(
      [](std::size_t /*index*/, SimulatedHost& host, Tally& tally) { host.record_totals(tally); });
  // Every set of hosts runs the same relays, so only the set with host 0 records them.
  if (!relays_ || !host_set_.contains_host(0)) {
    return;
  }
  for (const auto& [server_index, recording] : relay_recordings_) {
    recording.record_metrics(tallies_[0]);
  }
  accumulators::merge_into(tallies_[0].get_data().server_periods,
                           relays_->take_observations().get_data().server_periods);
}

Tally SimulatedFleet::take_observations() {
  for (std::size_t count = tallies_.size(); count > 1; count -= count / 2) {
    pool_->run_tasks(count / 2, [&](std::size_t index, std::size_t /*worker_index*/) {
      tallies_[index].merge_from(tallies_[count - 1 - index].take_observations());
    });
  }
  return tallies_[0].take_observations();
}

void SimulatedFleet::run_hosts(sim::ScenarioTime next_epoch_end) {
  due_indexes_.resize(hosts_.size());
  std::size_t due_count = 0;
  for (std::uint32_t index = 0; index < hosts_.size(); ++index) {
    due_indexes_[due_count] = index;
    due_count += options_.runs_idle_hosts || wake_times_[index].is_due(epoch_, next_epoch_end);
  }
  prediction_counts_.assign(pool_->get_worker_count(), {});
  const auto run_host = [&](std::size_t index, std::size_t worker_index) {
    SimulatedHost& host = *hosts_[index];
    host.run_epoch(epoch_, tallies_[worker_index]);
    const LoadPrediction prediction = host.get_network().get_prediction();
    PredictionCounts& counts = prediction_counts_[worker_index];
    counts.sent_count += prediction.sent_count;
    counts.mispredicted_count += std::abs(prediction.sent_count - prediction.planned_count);
    if (epoch_.end < end_time_) {
      host.plan_epoch(next_epoch_end, worker_index);
      wake_times_[index] = host.find_wake_times();
    }
  };
  const std::size_t task_size = std::clamp<std::size_t>(
      due_count / (pool_->get_worker_count() * kMinTasksPerWorker), 1, kMaxHostsPerTask);
  pool_->run_tasks((due_count + task_size - 1) / task_size, [&](std::size_t task_index,
                                                                std::size_t worker_index) {
    const std::size_t end = std::min((task_index + 1) * task_size, due_count);
    for (std::size_t position = task_index * task_size; position < end; ++position) {
      run_host(due_indexes_[position], worker_index);
    }
  });
}

void SimulatedFleet::start_relays(std::optional<std::size_t> thread_count) {
  relay_scenario_ = sim::make_relay_fleet(scenario_);
  SimulationOptions options{.thread_count = thread_count,
                            .max_epoch_length = options_.max_epoch_length,
                            .runs_idle_hosts = options_.runs_idle_hosts};
  for (std::size_t index = 0; index < relay_scenario_.get_host_count(); ++index) {
    options.observers[index] =
        &relay_recordings_
             .try_emplace(relay_scenario_.hosted_relay_indexes[index], relay_scenario_, index)
             .first->second;
  }
  relays_ = std::make_unique<SimulatedFleet>(
      relay_scenario_, describe_run(relay_scenario_, "relays"), options, end_time_);
}

void SimulatedFleet::advance_relays() {
  const sim::TimeSpan span{epoch_.start, std::min(epoch_.end + sim::kMaxPacketLifetime, end_time_)};
  while (relays_->epoch_.start < span.end) {
    relays_->run_epoch();
  }
  for (auto& [server_index, recording] : relay_recordings_) {
    recording.select_span(span);
  }
}

void SimulatedFleet::collect_event_times() {
  for (const auto& host : hosts_) {
    for (const sim::HostFault& fault : host->get_faults()) {
      fault_times_.insert(fault.time);
    }
  }
  for (const sim::Event& event : scenario_.events) {
    for (std::size_t index = 0; index < event.count; ++index) {
      const auto [start, end] = event.get_occurrence(index);
      event_times_.insert({start, end});
    }
  }
}

Duration SimulatedFleet::compute_length_limit(sim::TimeSpan resolved_epoch) const {
  const std::size_t request_limit =
      std::max(kMaxEpochRequestsPerHost * hosts_.size(), kMinEpochRequestLimit);
  // Under poll_lockstep, a shorter epoch can hold the requests of a whole second.
  const Duration length =
      std::max<Duration>(resolved_epoch.end - resolved_epoch.start, std::chrono::seconds{1});
  return std::min(
      length * static_cast<std::int64_t>(request_limit) /
          static_cast<std::int64_t>(std::max<std::size_t>(queues_.get_request_count(), 1)),
      kMaxEpochLength);
}

bool SimulatedFleet::is_load_mispredicted() const {
  std::int64_t sent_count = 0;
  std::int64_t mispredicted_count = 0;
  for (const PredictionCounts& counts : prediction_counts_) {
    sent_count += counts.sent_count;
    mispredicted_count += counts.mispredicted_count;
  }
  return static_cast<double>(mispredicted_count) * queues_.get_delayed_share() >
         kMaxMispredictedShare * static_cast<double>(sent_count);
}

sim::ScenarioTime SimulatedFleet::choose_epoch_end(sim::ScenarioTime start) const {
  const auto next_fault = fault_times_.upper_bound(start);
  const Duration length =
      std::clamp(start - *std::prev(next_fault), kMinEpochLength, epoch_length_);
  const sim::ScenarioTime event_time =
      std::max(*event_times_.upper_bound(start), start + kFeedbackEpochLength);
  return std::min({start + length, start + max_epoch_length_, *next_fault, event_time, end_time_});
}

}  // namespace curlew
