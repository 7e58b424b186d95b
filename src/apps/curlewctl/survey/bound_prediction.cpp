#include "apps/curlewctl/survey/bound_prediction.h"

#include <algorithm>
#include <set>
#include <utility>

#include "apps/curlewctl/advice/path_description.h"

namespace curlew {
namespace {

/// The daemon publishes an estimate this often, and readers widen its bound until the next one.
constexpr Duration kPublicationInterval = std::chrono::seconds{1};
constexpr int kMinPublicationCount = 30;
constexpr int kProbesPerPublication = 4;

Duration compute_bound(const Estimate& estimate, Duration age) {
  const Bound& bound = estimate.bound;
  const auto compute_drift = [age](Rate faster, Rate slower) {
    return round_to_duration((faster.ppb - slower.ppb) * to_seconds(age));
  };
  return std::max(estimate.time - bound.earliest + compute_drift(bound.max_rate, estimate.rate),
                  bound.latest - estimate.time + compute_drift(estimate.rate, bound.min_rate));
}

/// Keeps the first exchange of each train, which meets the queues as a daemon's poll does, and
/// sorts by arrival.
void thin_exchanges(std::vector<SurveyExchange>& exchanges) {
  std::ranges::stable_sort(exchanges, {}, &Exchange::counter_receive);
  std::set<std::pair<std::size_t, std::uint32_t>> trains;
  std::erase_if(exchanges, [&trains](const SurveyExchange& exchange) {
    return !trains.emplace(exchange.server_index, exchange.train_index).second;
  });
}

std::optional<Duration> find_median(std::vector<Duration> values) {
  if (values.empty()) {
    return std::nullopt;
  }
  const auto median = values.begin() + std::ssize(values) / 2;
  std::ranges::nth_element(values, median);
  return *median == Duration::max() ? std::nullopt : std::optional(*median);
}

PredictedPath summarize_source(std::span<const SourceDiagnostics> samples) {
  std::vector<Duration> half_widths;
  std::vector<Duration> forward_queueing;
  std::vector<Duration> reverse_queueing;
  for (const SourceDiagnostics& sample : samples) {
    half_widths.push_back(get_half_width(sample).value_or(Duration::max()));
    forward_queueing.push_back(sample.forward_queueing);
    reverse_queueing.push_back(sample.reverse_queueing);
  }
  return {find_median(half_widths), find_median(forward_queueing).value_or(Duration::zero()),
          find_median(reverse_queueing).value_or(Duration::zero())};
}

}  // namespace

BoundPrediction predict_bound(std::vector<SurveyExchange> exchanges,
                              std::span<const MinDelays> min_delays, EstimatorSettings settings) {
  settings.route_floors = {};
  const std::unique_ptr<Estimator> estimator = make_feed_forward_estimator(settings);
  thin_exchanges(exchanges);
  const CounterTime start = exchanges.front().counter_receive;
  const Duration span = exchanges.back().counter_receive - start;
  const Duration interval =
      std::clamp(span / kMinPublicationCount, Duration{1}, kPublicationInterval);

  std::vector<Duration> bounds;
  std::vector<std::vector<SourceDiagnostics>> missed_sources(settings.server_count);
  auto next_exchange = exchanges.begin();
  for (CounterTime now = start; now <= start + span; now += interval) {
    for (; next_exchange != exchanges.end() && next_exchange->counter_receive <= now;
         ++next_exchange) {
      next_exchange->min_delays = min_delays[next_exchange->server_index];
      estimator->add_exchange(*next_exchange);
    }
    const std::optional<Estimate> estimate = estimator->update_estimate(now);
    if (now < start + span / 3) {
      continue;
    }
    for (int probe = 1; probe <= kProbesPerPublication; ++probe) {
      const Duration age = interval * probe / kProbesPerPublication;
      bounds.push_back(estimate ? compute_bound(*estimate, age) : Duration::max());
    }
    if (bounds.back() > kTargetBound) {
      const EstimatorDiagnostics diagnostics = estimator->get_diagnostics(now);
      for (std::size_t index = 0; index < settings.server_count; ++index) {
        missed_sources[index].push_back(diagnostics.sources[index]);
      }
    }
  }

  const auto within_count =
      std::ranges::count_if(bounds, [](Duration bound) { return bound <= kTargetBound; });
  BoundPrediction prediction{
      .share_within_target = static_cast<double>(within_count) / static_cast<double>(bounds.size()),
      .median_bound = find_median(bounds)};
  std::ranges::transform(missed_sources, std::back_inserter(prediction.paths), summarize_source);
  return prediction;
}

}  // namespace curlew
