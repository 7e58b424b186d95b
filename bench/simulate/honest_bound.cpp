#include "bench/simulate/honest_bound.h"

#include <algorithm>
#include <array>
#include <chrono>
#include <cmath>
#include <tuple>
#include <type_traits>
#include <utility>
#include <vector>

#include "bench/sim/liar_counter.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;

/// A vote that has not replied for this long is not part of the quorum.
constexpr Duration kMaxReplyAge = 8s;
/// The two estimators reach a quorum, and let old exchanges expire, up to this far apart.
constexpr Duration kWidthWindow = 30s;
/// The page rounds each end outward.
constexpr Duration kPageRoundingTolerance = 1us;
constexpr double kWidthTolerance = 1.1;

}  // namespace

/// Answers as the host's estimator does. It must override every virtual function of Estimator.
class HonestBound::EstimatorPair final : public Estimator {
 public:
  EstimatorPair(HonestBound& owner, std::unique_ptr<Estimator> estimator,
                const EstimatorSettings& settings)
      : owner_(owner), settings_(settings), estimator_(std::move(estimator)) {
    if (is_comparing()) {
      honest_ = make_feed_forward_estimator(settings_);
    }
  }

  void add_exchange(const Exchange& exchange) override {
    estimator_->add_exchange(exchange);
    if (honest_ && !owner_.comparisons_.front().liars[exchange.server_index]) {
      honest_->add_exchange(exchange);
      reply_deadlines_[settings_.get_vote_index(exchange.server_index)] =
          owner_.now_ + kMaxReplyAge;
    }
  }

  std::optional<Estimate> update_estimate(CounterTime now) override {
    std::optional<Estimate> estimate = estimator_->update_estimate(now);
    if (is_comparing() && !honest_) {
      copy_state(now);
    }
    const std::optional<Estimate> honest = honest_ ? honest_->update_estimate(now) : std::nullopt;
    owner_.latest_bound_.reset();
    if (estimate && honest && has_full_quorum()) {
      owner_.latest_bound_ = honest->proved_bound;
    }
    return estimate;
  }

  std::optional<Bound> find_undeclared_bound() override {
    return estimator_->find_undeclared_bound();
  }

  bool can_narrow_bound(Duration earliest_margin, Duration latest_margin) const override {
    return estimator_->can_narrow_bound(earliest_margin, latest_margin);
  }

  void handle_counter_discontinuity() override {
    call_both([](Estimator& estimator) { estimator.handle_counter_discontinuity(); });
  }

  void discard_bound() override {
    call_both([](Estimator& estimator) { estimator.discard_bound(); });
  }

  void handle_time_scale_step() override {
    call_both([](Estimator& estimator) { estimator.handle_time_scale_step(); });
  }

  bool reconfigure(const EstimatorSettings& settings, const StateIndexes& state_indexes) override {
    settings_ = settings;
    return call_both(
        [&](Estimator& estimator) { return estimator.reconfigure(settings, state_indexes); });
  }

  void apply_correction(const Correction& correction, CounterTime now) override {
    call_both([&](Estimator& estimator) { estimator.apply_correction(correction, now); });
  }

  void retract_exchanges(std::size_t server_index, CounterTime counter) override {
    call_both([&](Estimator& estimator) { estimator.retract_exchanges(server_index, counter); });
  }

  void require_full_quorum() override {
    call_both([](Estimator& estimator) { estimator.require_full_quorum(); });
  }

  void save_state(ByteWriter& writer) const override { estimator_->save_state(writer); }

  bool restore_state(ByteReader& reader, const RestoreContext& context) override {
    if (ByteReader copy = reader; honest_) {
      std::ignore = honest_->restore_state(copy, context);
    }
    return estimator_->restore_state(reader, context);
  }

  bool restore_rate(Rate rate) override {
    return call_both([rate](Estimator& estimator) { return estimator.restore_rate(rate); });
  }

  EstimatorDiagnostics get_diagnostics(CounterTime now) const override {
    return estimator_->get_diagnostics(now);
  }

  BlockSummary get_path_summary(std::size_t server_index) const override {
    return estimator_->get_path_summary(server_index);
  }

 private:
  /// Returns the result of the host's estimator.
  template <typename Function>
  std::invoke_result_t<Function, Estimator&> call_both(const Function& function) {
    if (honest_) {
      static_cast<void>(function(*honest_));
    }
    return function(*estimator_);
  }

  /// Also removes the comparisons that have ended, and their estimator.
  bool is_comparing() {
    std::deque<Comparison>& comparisons = owner_.comparisons_;
    while (!comparisons.empty() && comparisons.front().span.end <= owner_.now_) {
      comparisons.pop_front();
      honest_.reset();
    }
    return !comparisons.empty() && comparisons.front().span.start <= owner_.now_;
  }

  bool has_full_quorum() const {
    const std::size_t reply_count = std::ranges::count_if(
        reply_deadlines_, [this](sim::ScenarioTime deadline) { return owner_.now_ < deadline; });
    return reply_count + settings_.get_liar_count() >= settings_.get_vote_count();
  }

  void copy_state(CounterTime now) {
    Bytes state;
    ByteWriter writer(state);
    estimator_->save_state(writer);
    RestoreContext context{.is_same_boot = true, .now = now};
    for (std::size_t index = 0; index < settings_.server_count; ++index) {
      context.saved_server_indexes.emplace_back(index);
    }
    ByteReader reader(state);
    honest_ = make_feed_forward_estimator(settings_);
    // The state of a reference estimator does not load, and the second one then starts empty.
    std::ignore = honest_->restore_state(reader, context);
  }

  HonestBound& owner_;
  EstimatorSettings settings_;
  std::unique_ptr<Estimator> estimator_;
  /// Null outside a comparison.
  std::unique_ptr<Estimator> honest_;
  /// By vote index.
  std::array<sim::ScenarioTime, kMaxServerCount> reply_deadlines_{};
};

HonestBound::HonestBound(const sim::Scenario& scenario, std::size_t host_index,
                         const sim::ScenarioTime& now)
    : now_(now) {
  plan_comparisons(scenario, host_index);
}

void HonestBound::plan_comparisons(const sim::Scenario& scenario, std::size_t host_index) {
  comparisons_.clear();
  can_lies_follow_ = scenario.duration == scenario.warmup;
  if (scenario.is_relay_fleet()) {
    // No score has the widths of a relay.
    return;
  }
  const sim::LiarCounter liars(scenario, host_index);
  std::vector<sim::TimeSpan> spans;
  for (std::size_t vote_index = 0; vote_index < liars.get_vote_count(); ++vote_index) {
    for (const sim::TimeSpan lie : liars.get_lies(vote_index)) {
      if (lie.end > scenario.warmup) {
        spans.push_back({std::max(lie.start, scenario.warmup) - kLeadTime, lie.end});
      }
    }
  }
  const std::size_t site_index = scenario.get_site_index(host_index);
  const std::vector<std::size_t> server_indexes = scenario.get_server_indexes(site_index);
  const std::vector<std::size_t> voter_indexes = scenario.get_voter_indexes(site_index);
  for (const sim::TimeSpan span : sim::merge_overlapping_spans(std::move(spans))) {
    Comparison& comparison = comparisons_.emplace_back(Comparison{span});
    for (std::size_t vote_index = 0; vote_index < voter_indexes.size(); ++vote_index) {
      if (liars.find_last_lie_end(vote_index, span.end - 1ns) > span.start - kLeadTime) {
        for (std::size_t index = 0; index < server_indexes.size(); ++index) {
          if (scenario.get_group_index(server_indexes[index]) ==
              scenario.get_group_index(voter_indexes[vote_index])) {
            comparison.liars.set(index);
          }
        }
      }
    }
  }
}

std::unique_ptr<Estimator> HonestBound::observe_estimator(std::unique_ptr<Estimator> estimator,
                                                          const EstimatorSettings& settings) {
  latest_bound_ = published_bound_ = previous_bound_ = std::nullopt;
  discard_widths();
  if (comparisons_.empty() && !can_lies_follow_) {
    return estimator;
  }
  return std::make_unique<EstimatorPair>(*this, std::move(estimator), settings);
}

void HonestBound::handle_publication(CounterTime segment_start) {
  previous_bound_ = std::exchange(published_bound_, latest_bound_);
  segment_start_ = segment_start;
}

std::optional<Duration> HonestBound::compute_width(CounterTime counter) {
  const std::optional<Bound>& bound = counter < segment_start_ ? previous_bound_ : published_bound_;
  if (!bound || counter - bound->counter > kMaxReplyAge) {
    discard_widths();
    return std::nullopt;
  }
  const double age_s = to_seconds(counter - bound->counter);
  const double growth_ns = age_s * (bound->max_rate.ppb - bound->min_rate.ppb +
                                    bound->rate_change_limit_ppb_per_s * age_s);
  recent_widths_.push_back({now_, bound->latest - bound->earliest + round_to_duration(growth_ns)});
  if (now_ - recent_widths_.front().time < kWidthWindow) {
    return std::nullopt;
  }
  while (now_ - recent_widths_[1].time >= kWidthWindow) {
    recent_widths_.pop_front();
  }
  const Duration max_width = std::ranges::max(recent_widths_, {}, &RecentWidth::width).width;
  return round_to_duration(kWidthTolerance * to_nanoseconds(max_width)) + kPageRoundingTolerance;
}

}  // namespace curlew
