#include "bench/score/bound_terms.h"

#include <fmt/core.h>

#include <algorithm>

#include "bench/score/statistics.h"

namespace curlew {
namespace {

constexpr const char* kTermSampleCountMetric = "bound_term_sample_count";

std::string make_term_metric_name(std::size_t term_index) {
  return fmt::format("bound_term_{}_ns", kBoundTermDescriptions.at(term_index).name);
}

}  // namespace

void record_bound_terms(const AnswerBoundTerms& terms, Tally& tally) {
  tally.record_metric(kTermSampleCountMetric, 1, MetricMerge::kSum);
  for (std::size_t index = 0; index < kBoundTermCount; ++index) {
    tally.record_metric(make_term_metric_name(index), terms.at(index).count(), MetricMerge::kSum);
  }
}

std::optional<MeanBoundTerms> extract_bound_terms(std::map<std::string, std::int64_t>& metrics) {
  const auto extract_sum = [&metrics](const std::string& name) {
    const auto node = metrics.extract(name);
    return node ? std::max(static_cast<double>(node.mapped()), 0.0) : 0.0;
  };
  const double sample_count = extract_sum(kTermSampleCountMetric);
  MeanBoundTerms means_us{};
  for (std::size_t index = 0; index < kBoundTermCount; ++index) {
    means_us.at(index) = extract_sum(make_term_metric_name(index)) / std::max(sample_count, 1.0) /
                         accumulators::kNanosecondsPerMicrosecond;
  }
  return sample_count > 0 ? std::optional{means_us} : std::nullopt;
}

}  // namespace curlew
