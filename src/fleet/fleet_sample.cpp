#include "fleet/fleet_sample.h"

#include <algorithm>
#include <cmath>
#include <tuple>
#include <unordered_map>

namespace curlew {
namespace {

/// Prometheus repeats a series for 5 minutes after its scrapes or remote writes have stopped.
constexpr Duration kMaxScrapeAge = std::chrono::minutes{2};

/// Keeps a forged value within the range of a Duration or a count.
double limit_value(double value) { return std::isnan(value) ? 0 : std::clamp(value, 0.0, 1e9); }

template <typename Enumeration>
std::optional<Enumeration> find_by_name(std::span<const std::string_view> names,
                                        std::string_view name) {
  const auto entry = std::ranges::find(names, name);
  return entry == names.end() ? std::nullopt
                              : std::optional(static_cast<Enumeration>(entry - names.begin()));
}

class ObservationBuilder {
 public:
  explicit ObservationBuilder(UnixTime time) : observation_{time} {}

  /// Precedes add_sample().
  void add_scrape_age(const FleetSample& sample) {
    const Duration age = round_to_duration(1e9 * limit_value(sample.value));
    Duration& min_age = scrape_ages_.try_emplace(sample.labels.instance, age).first->second;
    min_age = std::min(min_age, age);
  }

  void add_sample(const FleetSample& sample) {
    const FleetLabels& labels = sample.labels;
    if (sample.metric != FleetMetric::kScrapeAge &&
        get_scrape_age(labels.instance) > kMaxScrapeAge) {
      return;
    }
    const auto count = static_cast<std::size_t>(limit_value(sample.value));
    switch (sample.metric) {
      case FleetMetric::kHostCount:
        observation_.sites[labels.site].host_count += count;
        break;
      case FleetMetric::kPollerCount:
        observation_.sites[labels.site].poller_counts[labels.server] += count;
        break;
      case FleetMetric::kWideBoundCount:
        observation_.wide_bound_host_count += count;
        break;
      case FleetMetric::kOutdatedCount:
        observation_.outdated_host_count += count;
        break;
      case FleetMetric::kFaultAge:
      case FleetMetric::kDelayIncrease:
        add_path_sample(sample);
        break;
      case FleetMetric::kUnsynchronized:
        add_host_fault(labels, HostFaultKind::kUnsynchronized).reason = labels.limit;
        break;
      case FleetMetric::kBootAge:
        if (sample.value < to_seconds(kRebootVisibility)) {
          add_host_fault(labels, HostFaultKind::kRebooted).begin = subtract_age(sample.value);
        }
        break;
      case FleetMetric::kScrapeAge:
        if (sample.value > to_seconds(kMaxScrapeAge)) {
          add_stale_host(labels);
        }
        break;
      case FleetMetric::kDaemonDown:
        add_host_fault(labels, HostFaultKind::kDaemonDown);
        break;
      case FleetMetric::kUnreachable:
        add_host_fault(labels, HostFaultKind::kUnreachable);
        break;
      case FleetMetric::kLastReportAge: {
        UnixTime& time = last_report_times_[find_host(labels)];
        time = std::max(time, subtract_age(sample.value));
      }
    }
  }

  FleetObservation take_observation() {
    for (const auto& [site, stale_count] : stale_counts_) {
      SiteCounts& counts = observation_.sites[site];
      counts.host_count -= std::min(counts.host_count, stale_count);
      for (auto& [server, poller_count] : counts.poller_counts) {
        poller_count -= std::min(poller_count, stale_count);
      }
    }
    for (ObservedHostFault& fault : observation_.host_faults) {
      if (fault.kind == HostFaultKind::kRebooted) {
        *fault.begin -= get_scrape_age(observation_.hosts[fault.host_index].name);
      }
      if (const auto time = last_report_times_.find(fault.host_index);
          time != last_report_times_.end() && !fault.begin) {
        fault.begin = time->second;
      }
      if (fault.kind == HostFaultKind::kUnreachable) {
        ++observation_.sites[observation_.hosts[fault.host_index].site].host_count;
      }
    }
    // A scrape between two queries can add one of a delay's two series.
    std::erase_if(observation_.path_faults, [](const ObservedPathFault& fault) {
      return fault.begin == UnixTime{} ||
             (is_delay(fault.kind) && fault.delay_increase == Duration::zero());
    });
    for (ObservedPathFault& fault : observation_.path_faults) {
      fault.begin -= get_scrape_age(observation_.hosts[fault.host_index].name);
    }
    return std::move(observation_);
  }

 private:
  [[nodiscard]] UnixTime subtract_age(double age_s) const {
    return observation_.time - round_to_duration(1e9 * limit_value(age_s));
  }

  [[nodiscard]] Duration get_scrape_age(std::string_view instance) const {
    const auto age = instance.empty() ? scrape_ages_.end() : scrape_ages_.find(instance);
    return age == scrape_ages_.end() ? Duration{} : age->second;
  }

  /// The counts of its site include the host. It may have a newer series with other labels.
  void add_stale_host(const FleetLabels& labels) {
    ++stale_counts_[labels.site];
    if (const Duration age = get_scrape_age(labels.instance); age > kMaxScrapeAge) {
      add_host_fault(labels, HostFaultKind::kUnreachable).begin = observation_.time - age;
    }
  }

  std::size_t find_host(const FleetLabels& labels) {
    const auto [entry, is_new] = host_indexes_.try_emplace(labels.instance, host_indexes_.size());
    if (is_new) {
      observation_.hosts.push_back({labels.instance});
    }
    if (std::string& site = observation_.hosts[entry->second].site; site.empty()) {
      site = labels.site;
    }
    return entry->second;
  }

  ObservedHostFault& add_host_fault(const FleetLabels& labels, HostFaultKind kind) {
    const std::size_t host_index = find_host(labels);
    const auto [entry, is_new] =
        host_fault_indexes_.try_emplace({host_index, kind}, host_fault_indexes_.size());
    return is_new ? observation_.host_faults.emplace_back(ObservedHostFault{host_index, kind})
                  : observation_.host_faults[entry->second];
  }

  /// Ignores the kinds of a later release.
  void add_path_sample(const FleetSample& sample) {
    const FleetLabels& labels = sample.labels;
    const auto kind = find_by_name<PathFaultKind>(kPathFaultKindNames, labels.fault);
    if (!kind) {
      return;
    }
    const PathDirection direction =
        find_by_name<PathDirection>(kPathDirectionNames, labels.direction)
            .value_or(PathDirection::kUnknown);
    const std::size_t host_index = find_host(labels);
    const auto [entry, is_new] = path_fault_indexes_.try_emplace(
        {host_index, labels.server, *kind, direction}, path_fault_indexes_.size());
    if (is_new) {
      observation_.path_faults.push_back({host_index, labels.server, *kind, direction});
    }
    ObservedPathFault& fault = observation_.path_faults[entry->second];
    if (sample.metric == FleetMetric::kFaultAge) {
      fault.begin = subtract_age(sample.value);
    } else if (is_delay(*kind)) {
      fault.delay_increase = round_to_duration(1e9 * limit_value(sample.value));
    }
  }

  FleetObservation observation_;
  // The keys point into the samples.
  std::unordered_map<std::string_view, std::size_t> host_indexes_;
  std::unordered_map<std::string_view, Duration> scrape_ages_;
  std::map<std::pair<std::size_t, HostFaultKind>, std::size_t> host_fault_indexes_;
  std::map<std::tuple<std::size_t, std::string_view, PathFaultKind, PathDirection>, std::size_t>
      path_fault_indexes_;
  std::map<std::size_t, UnixTime> last_report_times_;
  /// By site.
  std::map<std::string, std::size_t> stale_counts_;
};

}  // namespace

void FleetLabels::set_label(std::string_view name, std::string value) {
  // Prometheus renames the exporter's label if the target has one of the same name.
  if (name == "exported_server" || (name == "server" && server.empty())) {
    server = std::move(value);
    return;
  }
  for (const auto& [known_name, member] : {std::pair{"instance", &instance},
                                           {"site", &site},
                                           {"fault", &fault},
                                           {"direction", &direction},
                                           {"limit", &limit}}) {
    if (name == known_name) {
      *member = std::move(value);
      return;
    }
  }
}

FleetObservation make_observation(std::span<const FleetSample> samples, UnixTime time) {
  ObservationBuilder builder(time);
  for (const FleetSample& sample : samples) {
    if (sample.metric == FleetMetric::kScrapeAge) {
      builder.add_scrape_age(sample);
    }
  }
  for (const FleetSample& sample : samples) {
    builder.add_sample(sample);
  }
  return builder.take_observation();
}

}  // namespace curlew
