#include <cmath>
#include <utility>

#include "bench/reference/estimator_base.h"
#include "bench/reference/reference_estimators.h"
#include "bench/reference/rfc5905_selection.h"

namespace curlew {
namespace reference {
namespace {

using namespace std::chrono_literals;

// The constants of RFC 5905 for a poll interval of 1 s.
constexpr std::size_t kFilterSize = 8;
constexpr Duration kReachabilityTimeout = 8s;
constexpr double kMaxRootDistanceNs = 1e9;
constexpr double kStepThresholdNs = 125e6;
constexpr Duration kStepoutTime = 900s;
constexpr double kPhaseTimeConstantNs = 16e9;
constexpr double kFrequencyTimeConstantNs = 4 * kPhaseTimeConstantNs;
// The RFC's MINDISP of 5 ms would put every bound over the limit for answers.
constexpr double kMinRoundTripNs = 1e3;
// The RFC's 900 s would exceed the warm-up of most scenarios.
constexpr Duration kInitialFrequencyInterval = 16s;

struct FilterStage {
  Sample sample;
  double server_root_distance_ns = 0;
};

/// The clock filter of section 10. `stages` is not empty.
Candidate filter_samples(std::vector<FilterStage> stages, const LinearClock& clock,
                         CounterTime now) {
  std::ranges::sort(stages, {},
                    [](const FilterStage& stage) { return stage.sample.round_trip_ns; });
  const auto compute_dispersion = [now](const FilterStage& stage) {
    return kDriftTolerance * to_nanoseconds(now - stage.sample.counter);
  };
  const FilterStage& best = stages.front();
  const double offset_ns = clock.get_offset_ns(best.sample);
  double dispersion_ns = 0;
  double square_sum = 0;
  double weight = 1;
  for (const FilterStage& stage : stages) {
    dispersion_ns += (weight /= 2) * compute_dispersion(stage);
    square_sum += std::pow(clock.get_offset_ns(stage.sample) - offset_ns, 2);
  }
  const double jitter_ns =
      std::sqrt(square_sum / std::max(static_cast<double>(stages.size() - 1), 1.0));
  return {offset_ns,
          std::max(kMinRoundTripNs, best.sample.round_trip_ns) / 2 + best.server_root_distance_ns +
              dispersion_ns + compute_dispersion(best) + jitter_ns,
          jitter_ns};
}

class Rfc5905Estimator final : public EstimatorBase {
 public:
  explicit Rfc5905Estimator(const EstimatorSettings& settings)
      : EstimatorBase(settings), filters_(settings.server_count) {}

  void add_exchange(const Exchange& exchange) override {
    std::vector<FilterStage>& stages = filters_[exchange.server_index];
    // Without a frequency, older samples would bias its first measurement.
    if (stages.size() == (has_frequency_ ? kFilterSize : 1)) {
      stages.erase(stages.begin());
    }
    newest_sample_ = make_sample(exchange);
    stages.push_back({*newest_sample_, to_nanoseconds(exchange.root_distance)});
  }

  /// Saves the frequency, as ntpd's drift file does.
  void save_state(ByteWriter& writer) const override {
    writer.write_number<std::uint8_t>(has_frequency_ ? 1 : 0);
    writer.write_number(clock_.drift);
  }

  bool restore_state(ByteReader& reader, const RestoreContext& /*context*/) override {
    const bool has_frequency = reader.read_number<std::uint8_t>() != 0;
    const auto drift = reader.read_number<double>();
    if (reader.has_failed() || std::abs(drift) > kMaxDrift) {
      return false;
    }
    has_frequency_ = has_frequency;
    clock_.drift = drift;
    return true;
  }

 private:
  std::optional<Solution> update_solution(CounterTime now) override {
    const std::optional<Sample> newest_sample = std::exchange(newest_sample_, std::nullopt);
    if (!newest_sample) {
      return std::nullopt;
    }
    if (!has_time_) {
      clock_ = {newest_sample->counter, newest_sample->time, clock_.drift};
    }
    const std::optional<Selection> selection = select_and_combine(collect_candidates(now));
    const UnixTime uncorrected_time = clock_.get_time(now);
    if (!selection || !discipline_clock(selection->offset_ns, now)) {
      return std::nullopt;
    }
    // Until the frequency is known, the combined offset is served directly.
    LinearClock served_clock = clock_;
    if (clock_.counter != now) {
      served_clock.apply_correction(now, selection->offset_ns, clock_.drift);
    }
    const double correction_ns = to_nanoseconds(served_clock.time - uncorrected_time);
    return Solution{served_clock, selection->min_offset_ns - correction_ns,
                    selection->max_offset_ns - correction_ns,
                    has_frequency_ ? kDriftTolerance : kMaxDrift};
  }

  [[nodiscard]] std::vector<Candidate> collect_candidates(CounterTime now) {
    std::vector<Candidate> candidates;
    for (std::vector<FilterStage>& stages : filters_) {
      std::erase_if(stages, [now](const FilterStage& stage) {
        return now - stage.sample.counter > kReachabilityTimeout;
      });
      if (!stages.empty()) {
        candidates.push_back(filter_samples(stages, clock_, now));
      }
    }
    std::erase_if(candidates, [](const Candidate& candidate) {
      return candidate.root_distance_ns > kMaxRootDistanceNs;
    });
    return candidates;
  }

  /// The clock discipline of section 11.3. Returns false if it ignores `offset_ns` as a spike.
  bool discipline_clock(double offset_ns, CounterTime now) {
    const Duration elapsed = now - clock_.counter;
    const double elapsed_ns = to_nanoseconds(elapsed);
    if (!has_time_ || std::abs(offset_ns) > kStepThresholdNs) {
      if (std::exchange(has_time_, true) && elapsed < kStepoutTime) {
        return false;
      }
      clock_.apply_correction(now, offset_ns, clock_.drift);
    } else if (has_frequency_) {
      const double interval_ns = std::min(elapsed_ns, kPhaseTimeConstantNs);
      clock_.apply_correction(
          now, offset_ns * interval_ns / kPhaseTimeConstantNs,
          clock_.drift + offset_ns * interval_ns / std::pow(kFrequencyTimeConstantNs, 2));
    } else if (elapsed >= kInitialFrequencyInterval) {
      clock_.apply_correction(now, offset_ns, clock_.drift + offset_ns / elapsed_ns);
      has_frequency_ = true;
      // `offset_ns` was extrapolated at the old frequency, so the next update steps again.
      has_time_ = false;
    }
    return true;
  }

  void discard_samples() override {
    filters_.assign(filters_.size(), {});
    newest_sample_.reset();
    has_time_ = false;
  }

  std::vector<std::vector<FilterStage>> filters_;
  /// Unset if no exchange was added since the last update.
  std::optional<Sample> newest_sample_;
  LinearClock clock_;
  bool has_time_ = false;
  bool has_frequency_ = false;
};

}  // namespace
}  // namespace reference

std::unique_ptr<Estimator> make_rfc5905_estimator(const EstimatorSettings& settings) {
  return std::make_unique<reference::Rfc5905Estimator>(settings);
}

}  // namespace curlew
