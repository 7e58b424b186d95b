#include "bench/simulate/simulation.h"

#include <algorithm>
#include <chrono>
#include <cstdlib>
#include <memory>
#include <set>

#include "bench/score/tally_data.h"
#include "bench/sim/relay_fleet.h"
#include "bench/sim/scenario_schema.h"
#include "bench/simulate/fleet_queues.h"
#include "bench/simulate/scenario_description.h"
#include "bench/simulate/simulated_host.h"
#include "bench/simulate/worker_pool.h"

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

constexpr int kBatchCount = 16;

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

/// Advances all hosts by epochs. Within an epoch they are independent, because the server queues,
/// which are all that they share, are resolved beforehand from their predicted polls. Relays poll
/// no host and no relay, so they are a second fleet that runs ahead of this one.
class SimulatedFleet {
 public:
  SimulatedFleet(const sim::Scenario& scenario, const RunDescription& run,
                 const SimulationOptions& options, sim::ScenarioTime end_time)
      : options_(options),
        end_time_(end_time),
        host_range_(options.hosts.value_or(sim::HostRange{0, scenario.get_host_count() - 1})),
        tallies_(std::clamp<std::size_t>(
                     host_range_.get_host_count() /
                         (scenario.is_relay_fleet() ? kMinRelaysPerThread : kMinHostsPerThread),
                     1, options.thread_count.value_or(count_available_cores())),
                 Tally(run)),
        pool_(tallies_.size()),
        queues_(scenario, host_range_, tallies_.size()),
        hosts_(host_range_.get_host_count()) {
    if (scenario.has_relays()) {
      start_relays(scenario);
    }
    pool_.run_tasks(hosts_.size(), [&](std::size_t index, std::size_t /*worker_index*/) {
      hosts_[index] = std::make_unique<SimulatedHost>(
          scenario, run, options, host_range_.first + index, queues_, relay_recordings_);
    });
    for (const auto& host : hosts_) {
      for (const sim::HostFault& fault : host->get_faults()) {
        fault_times_.insert(fault.time);
      }
    }
    for (const sim::Event& event : scenario.events) {
      for (std::size_t index = 0; index < event.count; ++index) {
        const auto [start, end] = event.get_occurrence(index);
        event_times_.insert({start, end});
      }
    }
    // Half of the request indexes are left for requests from earlier epochs.
    const std::size_t max_round_count =
        queues_.get_max_request_count() / 2 / std::min(scenario.servers.size(), kMaxServerCount);
    max_epoch_length_ =
        std::min({compute_peak_load(scenario) > kMaxUnlimitedPeakLoad ? kOverloadableEpochLength
                                                                      : kMaxEpochLength,
                  options.max_epoch_length.value_or(kMaxEpochLength),
                  sim::schema::kMinPollInterval * static_cast<std::int64_t>(max_round_count)});
  }

  /// Runs whole epochs until one ends at or after `time`.
  void run_until(sim::ScenarioTime time) {
    while (epoch_.start < time) {
      run_epoch();
      if (options_.report_progress) {
        options_.report_progress(to_seconds(epoch_.start) / to_seconds(end_time_));
      }
    }
  }

  void visit_hosts(const std::function<void(std::size_t index, SimulatedHost&, Tally&)>& visit) {
    pool_.run_tasks(hosts_.size(), [&](std::size_t index, std::size_t worker_index) {
      visit(index, *hosts_[index], tallies_[worker_index]);
    });
  }

  /// Records the relays' metrics and their load on the servers. Every range of hosts runs the same
  /// relays, so only the first range records them.
  void record_relay_totals() {
    if (!relays_ || host_range_.first != 0) {
      return;
    }
    for (const auto& [server_index, recording] : relay_recordings_) {
      recording.record_metrics(tallies_[0]);
    }
    accumulators::merge_into(tallies_[0].get_data().server_periods,
                             relays_->take_observations().get_data().server_periods);
  }

  Tally take_observations() {
    for (std::size_t count = tallies_.size(); count > 1; count -= count / 2) {
      pool_.run_tasks(count / 2, [&](std::size_t index, std::size_t /*worker_index*/) {
        tallies_[index].merge_from(tallies_[count - 1 - index].take_observations());
      });
    }
    return tallies_[0].take_observations();
  }

 private:
  void start_relays(const sim::Scenario& scenario) {
    relay_scenario_ = sim::make_relay_fleet(scenario);
    relay_options_ = {.thread_count = options_.thread_count,
                      .max_epoch_length = options_.max_epoch_length};
    for (std::size_t index = 0; index < relay_scenario_.get_host_count(); ++index) {
      relay_options_.observers[index] =
          &relay_recordings_
               .try_emplace(relay_scenario_.hosted_relay_indexes[index], relay_scenario_, index)
               .first->second;
    }
    relays_ = std::make_unique<SimulatedFleet>(
        relay_scenario_, describe_run(relay_scenario_, "relays"), relay_options_, end_time_);
  }

  /// Records the relays for as long as a request of epoch_ can be answered.
  void advance_relays() {
    const sim::TimeSpan span{epoch_.start,
                             std::min(epoch_.end + sim::kMaxPacketLifetime, end_time_)};
    relays_->run_until(span.end);
    for (auto& [server_index, recording] : relay_recordings_) {
      recording.select_span(span);
    }
  }

  /// Runs epoch_ and plans the next. The first and the last epoch are empty.
  void run_epoch() {
    if (relays_) {
      advance_relays();
    }
    const sim::TimeSpan next_epoch{epoch_.end, choose_epoch_end(epoch_.end)};
    queues_.begin_epoch(next_epoch);
    pool_.run_tasks(hosts_.size(), [&](std::size_t index, std::size_t worker_index) {
      hosts_[index]->run_epoch(epoch_.end, tallies_[worker_index]);
      if (epoch_.end < end_time_) {
        hosts_[index]->plan_epoch(next_epoch.end, worker_index);
      }
    });
    queues_.resolve_epoch(
        pool_, [&](std::size_t host_index, std::size_t request_index, Duration wait) {
          hosts_[host_index - host_range_.first]->get_network().set_queue_wait(request_index, wait);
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

  /// Returns the longest epoch within the request limit, at the request rate of `resolved_epoch`.
  [[nodiscard]] Duration compute_length_limit(sim::TimeSpan resolved_epoch) const {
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

  [[nodiscard]] bool is_load_mispredicted() const {
    std::int64_t sent_count = 0;
    std::int64_t mispredicted_count = 0;
    for (const auto& host : hosts_) {
      const LoadPrediction prediction = host->get_network().get_last_prediction();
      sent_count += prediction.sent_count;
      mispredicted_count += std::abs(prediction.sent_count - prediction.planned_count);
    }
    return static_cast<double>(mispredicted_count) * queues_.get_delayed_share() >
           kMaxMispredictedShare * static_cast<double>(sent_count);
  }

  [[nodiscard]] sim::ScenarioTime choose_epoch_end(sim::ScenarioTime start) const {
    const auto next_fault = fault_times_.upper_bound(start);
    const Duration length =
        std::clamp(start - *std::prev(next_fault), kMinEpochLength, epoch_length_);
    const sim::ScenarioTime event_time =
        std::max(*event_times_.upper_bound(start), start + kFeedbackEpochLength);
    return std::min(
        {start + length, start + max_epoch_length_, *next_fault, event_time, end_time_});
  }

  const SimulationOptions& options_;
  sim::ScenarioTime end_time_;
  sim::HostRange host_range_;
  /// One for each worker.
  std::vector<Tally> tallies_;
  WorkerPool pool_;
  FleetQueues queues_;
  sim::Scenario relay_scenario_;
  SimulationOptions relay_options_;
  RelayRecordings relay_recordings_;
  /// Null without relays.
  std::unique_ptr<SimulatedFleet> relays_;
  std::vector<std::unique_ptr<SimulatedHost>> hosts_;
  std::set<sim::ScenarioTime> fault_times_{sim::ScenarioTime{}, sim::kNever};
  std::set<sim::ScenarioTime> event_times_{sim::kNever};
  Duration max_epoch_length_{};
  /// The limit for the next epoch to be planned.
  Duration epoch_length_ = kFeedbackEpochLength;
  /// Planned, and not yet run.
  sim::TimeSpan epoch_;
};

}  // namespace

void run_simulation(const sim::Scenario& scenario, const RunDescription& run,
                    const SimulationOptions& options,
                    const std::function<void(const Tally&)>& submit_batch) {
  SimulatedFleet fleet(scenario, run, options, scenario.duration);
  for (int index = 1; index < kBatchCount; ++index) {
    fleet.run_until(scenario.warmup + (scenario.duration - scenario.warmup) * index / kBatchCount);
    submit_batch(fleet.take_observations());
  }
  fleet.run_until(scenario.duration);
  fleet.visit_hosts(
      [](std::size_t /*index*/, SimulatedHost& host, Tally& tally) { host.record_totals(tally); });
  fleet.record_relay_totals();
  submit_batch(fleet.take_observations());
}

Score score_simulation(const sim::Scenario& scenario, const SimulationOptions& options) {
  const RunDescription run = describe_run(scenario, "simulate");
  Tally total(run);
  run_simulation(scenario, run, options, [&](const Tally& batch) { total.merge_from(batch); });
  return compute_score(run, total);
}

std::vector<WarmHostState> run_warmup(const sim::Scenario& scenario,
                                      const SimulationOptions& options) {
  SimulatedFleet fleet(scenario, describe_run(scenario, "warmup"), options, scenario.warmup);
  fleet.run_until(scenario.warmup);
  std::vector<WarmHostState> states(options.hosts ? options.hosts->get_host_count()
                                                  : scenario.get_host_count());
  fleet.visit_hosts([&](std::size_t index, SimulatedHost& host, Tally& tally) {
    states[index] = host.export_state(tally);
  });
  return states;
}

}  // namespace curlew
