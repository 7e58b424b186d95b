#include "apps/curlewctl/survey/delay_proposal.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace curlew {
namespace {

/// The widest `max_nominal_error_ppm` that curlewd accepts.
constexpr double kMaxRate = 2'000e-6;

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
  std::size_t server_index;

  [[nodiscard]] double compute_min_delay_ns(OffsetLine line) const {
    return direction * (offset_ns - line.offset_ns - line.rate * elapsed_ns) - server_error_ns;
  }
};

double count_nanoseconds(Duration duration) { return static_cast<double>(duration.count()); }

std::vector<OneWaySample> split_directions(std::span<const Exchange> window) {
  std::vector<OneWaySample> samples;
  for (const Exchange& exchange : window) {
    const auto add_sample = [&](CounterTime counter, UnixTime server_time, double direction) {
      const Duration elapsed = counter - window.front().counter_send;
      samples.push_back({count_nanoseconds(elapsed),
                         count_nanoseconds(server_time - window.front().server_receive - elapsed),
                         direction, count_nanoseconds(exchange.root_distance),
                         exchange.server_index});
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
           count_nanoseconds(min_delay);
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

Duration subtract_slack(double delay_ns, const SurveySettings& settings) {
  const Duration reduced{static_cast<std::int64_t>(delay_ns * (1 - settings.slack_percent / 100))};
  return std::max<Duration>(
      std::chrono::floor<std::chrono::microseconds>(reduced - kSurveyFixedSlack), Duration::zero());
}

std::vector<PathSurvey> summarize_paths(std::span<const Exchange> exchanges,
                                        std::size_t server_count) {
  std::vector<PathSurvey> paths(server_count);
  for (const Exchange& exchange : exchanges) {
    PathSurvey& path = paths[exchange.server_index];
    if (path.exchange_count == 0) {
      path = {0, Duration::max(), Duration::max(), {Duration::max(), Duration::max()}};
    }
    ++path.exchange_count;
    path.min_round_trip =
        std::min(path.min_round_trip, (exchange.counter_receive - exchange.counter_send) -
                                          (exchange.server_transmit - exchange.server_receive));
    path.min_root_distance = std::min(path.min_root_distance, exchange.root_distance);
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

Result<std::vector<PathSurvey>> propose_min_delays(std::vector<Exchange> exchanges,
                                                   std::size_t server_count,
                                                   const SurveySettings& settings) {
  if (exchanges.empty()) {
    return make_failure("no server gave a valid reply");
  }
  std::ranges::sort(exchanges, {}, &Exchange::counter_send);
  std::vector<PathSurvey> paths = summarize_paths(exchanges, server_count);
  std::vector<Duration> assumed_delays(server_count);
  if (const std::size_t index = find_shortest_path(paths); settings.max_asymmetry) {
    assumed_delays[index] = subtract_slack(
        count_nanoseconds(paths[index].min_round_trip - *settings.max_asymmetry) / 2, settings);
  }

  // Windows of equal size, because a short last one would know the offset poorly.
  const CounterTime start = exchanges.front().counter_send;
  const Duration span = exchanges.back().counter_send - start;
  const Duration window_duration = span / (span / kSurveyWindow + 1) + Duration{1};
  const auto get_window_index = [&](const Exchange& exchange) {
    return (exchange.counter_send - start) / window_duration;
  };
  for (auto begin = exchanges.begin(); begin != exchanges.end();) {
    const auto end =
        std::ranges::upper_bound(exchanges, get_window_index(*begin), {}, get_window_index);
    const std::vector<OneWaySample> samples = split_directions({std::exchange(begin, end), end});
    // Wider than any exchange's interval: a root distance is below 16 s.
    constexpr double kMaxOffsetNs = 1e11;
    std::vector<OffsetLine> polygon{{-kMaxOffsetNs, -kMaxRate},
                                    {kMaxOffsetNs, -kMaxRate},
                                    {kMaxOffsetNs, kMaxRate},
                                    {-kMaxOffsetNs, kMaxRate}};
    for (const OneWaySample& sample : samples) {
      polygon = clip_polygon(polygon, sample, assumed_delays[sample.server_index]);
    }
    if (polygon.empty()) {
      return make_failure(
          "the servers disagree{}, so no delay can be proposed; `curlewctl sources` shows which "
          "one is wrong",
          settings.max_asymmetry ? " with each other or with --max-asymmetry" : "");
    }
    for (const OneWaySample& sample : samples) {
      MinDelays& delays = paths[sample.server_index].proposed_delays;
      Duration& delay = sample.direction > 0 ? delays.forward : delays.reverse;
      for (const OffsetLine line : polygon) {
        delay =
            std::max(std::min(delay, subtract_slack(sample.compute_min_delay_ns(line), settings)),
                     assumed_delays[sample.server_index]);
      }
    }
  }
  return paths;
}

}  // namespace curlew
