#include "apps/curlewctl/survey/delay_proposal.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <set>
#include <utility>

#include "apps/curlewctl/survey/delay_recurrence.h"

namespace curlew {
namespace {

/// The widest `max_nominal_error_ppm` that curlewd accepts.
constexpr double kMaxRate = 2'000e-6;
/// Covers the jitter of a network stack that is awake, and the error of the likely offset.
constexpr Duration kMinDelayResolution = std::chrono::microseconds{10};

/// A candidate for true time minus counter time, relative to the first exchange of a window.
struct OffsetLine {
  double offset_ns;
  double rate;
};

/// One packet. Its delay is at least compute_min_delay_ns() of the true line, and is not negative.
struct OneWaySample {
  double elapsed_ns;
  /// The server's timestamp minus the counter's.
  double offset_ns;
  /// 1 for a request and -1 for a reply.
  double direction;
  double server_error_ns;
  const SurveyExchange* exchange;

  [[nodiscard]] double compute_min_delay_ns(OffsetLine line) const {
    return direction * (offset_ns - line.offset_ns - line.rate * elapsed_ns) - server_error_ns;
  }
};

struct LikelyDelays {
  std::vector<SurveyedDelay> forward;
  std::vector<SurveyedDelay> reverse;
};

std::vector<OneWaySample> split_directions(std::span<const SurveyExchange> window) {
  std::vector<OneWaySample> samples;
  for (const SurveyExchange& exchange : window) {
    const auto add_sample = [&](CounterTime counter, UnixTime server_time, double direction) {
      const Duration elapsed = counter - window.front().counter_send;
      samples.push_back({to_nanoseconds(elapsed),
                         to_nanoseconds(server_time - window.front().server_receive - elapsed),
                         direction, to_nanoseconds(exchange.root_distance), &exchange});
    };
    add_sample(exchange.counter_send, exchange.server_receive, 1);
    add_sample(exchange.counter_receive, exchange.server_transmit, -1);
  }
  return samples;
}

/// Returns the part of the convex `polygon` in which `sample` may have taken `min_delay` or longer.
std::vector<OffsetLine> clip_polygon(std::span<const OffsetLine> polygon,
                                     const OneWaySample& sample, Duration min_delay) {
  const auto compute_margin_ns = [&](OffsetLine line) {
    return sample.compute_min_delay_ns(line) + 2 * sample.server_error_ns -
           to_nanoseconds(min_delay);
  };
  std::vector<OffsetLine> clipped;
  for (std::size_t index = 0; index < polygon.size(); ++index) {
    const OffsetLine start = polygon[index];
    const OffsetLine end = polygon[(index + 1) % polygon.size()];
    const double start_margin_ns = compute_margin_ns(start);
    const double end_margin_ns = compute_margin_ns(end);
    if (start_margin_ns >= 0) {
      clipped.push_back(start);
    }
    if ((start_margin_ns >= 0) != (end_margin_ns >= 0)) {
      const double share = start_margin_ns / (start_margin_ns - end_margin_ns);
      clipped.push_back({std::lerp(start.offset_ns, end.offset_ns, share),
                         std::lerp(start.rate, end.rate, share)});
    }
  }
  return clipped;
}

/// Returns the vertices of the convex set of lines that all `samples` allow.
std::vector<OffsetLine> find_possible_lines(std::span<const OneWaySample> samples,
                                            std::span<const Duration> assumed_delays) {
  // Wider than any exchange's interval: a root distance is below 16 s.
  constexpr double kMaxOffsetNs = 1e11;
  std::vector<OffsetLine> polygon{{-kMaxOffsetNs, -kMaxRate},
                                  {kMaxOffsetNs, -kMaxRate},
                                  {kMaxOffsetNs, kMaxRate},
                                  {-kMaxOffsetNs, kMaxRate}};
  for (const OneWaySample& sample : samples) {
    polygon = clip_polygon(polygon, sample, assumed_delays[sample.exchange->server_index]);
  }
  return polygon;
}

/// Adds the delay of each sample at the center of `polygon`.
void add_likely_delays(std::span<const OneWaySample> samples, std::span<const OffsetLine> polygon,
                       std::span<LikelyDelays> paths) {
  const auto [slowest, fastest] = std::ranges::minmax(polygon, {}, &OffsetLine::rate);
  const OffsetLine center{std::midpoint(slowest.offset_ns, fastest.offset_ns),
                          std::midpoint(slowest.rate, fastest.rate)};
  for (const OneWaySample& sample : samples) {
    const SurveyExchange& exchange = *sample.exchange;
    LikelyDelays& path = paths[exchange.server_index];
    (sample.direction > 0 ? path.forward : path.reverse)
        .push_back({round_to_duration(sample.compute_min_delay_ns(center) + sample.server_error_ns),
                    exchange.counter_send, exchange.train_index, exchange.port_index});
  }
}

void find_standing_queues(const LikelyDelays& delays, const SurveySettings& settings,
                          PathSurvey& path) {
  const auto has_queue = [&settings](Duration proposal, std::span<const SurveyedDelay> samples) {
    // On a long path, a quarter of the slack may go to jitter.
    const Duration resolution =
        std::max(kMinDelayResolution,
                 round_to_duration(to_nanoseconds(proposal) * settings.slack_percent / 100 / 4));
    // A proposal of zero holds behind any queue.
    return proposal > Duration::zero() && !does_minimum_recur(samples, resolution);
  };
  path.has_standing_forward_queue = has_queue(path.proposed_delays.forward, delays.forward);
  path.has_standing_reverse_queue = has_queue(path.proposed_delays.reverse, delays.reverse);
}

Duration subtract_slack(double delay_ns, const SurveySettings& settings) {
  const Duration reduced{static_cast<std::int64_t>(delay_ns * (1 - settings.slack_percent / 100))};
  return std::max<Duration>(
      std::chrono::floor<std::chrono::microseconds>(reduced - kSurveyFixedSlack), Duration::zero());
}

std::vector<PathSurvey> summarize_paths(std::span<const SurveyExchange> exchanges,
                                        std::size_t server_count) {
  std::vector<PathSurvey> paths(server_count);
  std::vector<std::vector<Duration>> round_trips(server_count);
  std::set<std::pair<std::size_t, std::uint32_t>> ports;
  for (const SurveyExchange& exchange : exchanges) {
    round_trips[exchange.server_index].push_back(exchange.get_round_trip());
    PathSurvey& path = paths[exchange.server_index];
    if (path.exchange_count == 0) {
      path = {.min_round_trip = Duration::max(),
              .min_root_distance = Duration::max(),
              .proposed_delays = {Duration::max(), Duration::max()},
              .max_possible_delays = {Duration::max(), Duration::max()}};
    }
    path.port_count += ports.emplace(exchange.server_index, exchange.port_index).second ? 1 : 0;
    ++path.exchange_count;
    path.min_round_trip = std::min(path.min_round_trip, exchange.get_round_trip());
    path.min_root_distance = std::min(path.min_root_distance, exchange.root_distance);
    path.is_relay = exchange.advertised_error && exchange.advertised_error->is_relay;
  }
  for (std::size_t index = 0; index < server_count; ++index) {
    if (std::vector<Duration>& values = round_trips[index]; !values.empty()) {
      const auto median = values.begin() + std::ssize(values) / 2;
      std::ranges::nth_element(values, median);
      paths[index].median_round_trip = *median;
    }
  }
  return paths;
}

}  // namespace

std::size_t find_shortest_path(std::span<const PathSurvey> paths) {
  const auto get_order = [](const PathSurvey& path) {
    return std::pair(path.exchange_count == 0, path.min_round_trip);
  };
  return std::ranges::min_element(paths, {}, get_order) - paths.begin();
}

Result<std::vector<PathSurvey>> propose_min_delays(std::vector<SurveyExchange> exchanges,
                                                   std::size_t server_count,
                                                   const SurveySettings& settings) {
  if (exchanges.empty()) {
    return make_failure("no server gave a valid reply");
  }
  std::ranges::sort(exchanges, {}, &Exchange::counter_send);
  std::vector<PathSurvey> paths = summarize_paths(exchanges, server_count);
  const std::size_t shortest_index = find_shortest_path(paths);
  std::vector<Duration> assumed_delays(server_count);
  if (settings.max_asymmetry) {
    const Duration assumed_delay = subtract_slack(
        to_nanoseconds(paths[shortest_index].min_round_trip - *settings.max_asymmetry) / 2,
        settings);
    // A relay's root distance exceeds a local delay, so its timestamps cannot prove one.
    for (std::size_t index = 0; index < server_count; ++index) {
      if (index == shortest_index || paths[index].is_relay) {
        assumed_delays[index] = assumed_delay;
      }
    }
  }

  // Windows of equal size, because a short last one would know the offset poorly.
  const CounterTime start = exchanges.front().counter_send;
  const Duration span = exchanges.back().counter_send - start;
  const Duration window_duration = span / (span / kSurveyWindow + 1) + Duration{1};
  const auto get_window_index = [&](const Exchange& exchange) {
    return (exchange.counter_send - start) / window_duration;
  };
  std::vector<LikelyDelays> likely_delays(server_count);
  for (auto begin = exchanges.begin(); begin != exchanges.end();) {
    const auto end =
        std::ranges::upper_bound(exchanges, get_window_index(*begin), {}, get_window_index);
    const std::vector<OneWaySample> samples = split_directions({std::exchange(begin, end), end});
    const std::vector<OffsetLine> polygon = find_possible_lines(samples, assumed_delays);
    if (polygon.empty()) {
      return make_failure(
          "the servers disagree{}, so no delay can be proposed; `curlewctl sources` shows which "
          "one is wrong",
          settings.max_asymmetry ? " with each other or with --max-asymmetry" : "");
    }
    add_likely_delays(samples, polygon, likely_delays);
    for (const OneWaySample& sample : samples) {
      const std::size_t server_index = sample.exchange->server_index;
      const auto direction = sample.direction > 0 ? &MinDelays::forward : &MinDelays::reverse;
      const auto get_delay_ns = [&](OffsetLine line) { return sample.compute_min_delay_ns(line); };
      const auto [fastest, slowest] = std::ranges::minmax(polygon, {}, get_delay_ns);
      Duration& proposal = paths[server_index].proposed_delays.*direction;
      proposal = std::max(std::min(proposal, subtract_slack(get_delay_ns(fastest), settings)),
                          assumed_delays[server_index]);
      Duration& limit = paths[server_index].max_possible_delays.*direction;
      limit =
          std::min(limit, round_to_duration(get_delay_ns(slowest) + 2 * sample.server_error_ns));
    }
  }

  for (std::size_t index = 0; index < server_count; ++index) {
    if (paths[index].exchange_count != 0) {
      find_standing_queues(likely_delays[index], settings, paths[index]);
    }
  }
  if (const PathSurvey& path = paths[shortest_index];
      settings.max_asymmetry &&
      (path.has_standing_forward_queue || path.has_standing_reverse_queue)) {
    return make_failure(
        "the shortest path shows a standing queue, so --max-asymmetry cannot split its round trip");
  }
  return paths;
}

}  // namespace curlew
