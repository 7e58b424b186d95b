#include "bound/liar_turn_trace.h"

#include <algorithm>
#include <memory>
#include <optional>
#include <random>
#include <span>
#include <tuple>
#include <utility>
#include <vector>

#include "estimator/estimator.h"
#include "support/scripted_network.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;

struct TurnNetwork {
  Duration queue_mean{};
  /// Of packets with a scheduling latency.
  double delayed_share = 0;
  /// Of both directions, from shortly before the first turn on.
  Duration detour{};
  bool has_equal_paths = false;
  bool is_declared = false;
};

constexpr std::array<TurnNetwork, kTurnNetworkCount> kTurnNetworks{{
    {.queue_mean = 1us},
    {.queue_mean = 30us},
    {.queue_mean = 60us},
    {.queue_mean = 1us, .delayed_share = 0.3},
    {.queue_mean = 1us, .detour = 150us},
    {.queue_mean = 5us, .has_equal_paths = true},
    {.queue_mean = 1us, .is_declared = true},
    {.queue_mean = 10us, .is_declared = true},
    {.queue_mean = 30us, .is_declared = true},
}};

/// The ground truth of one exchange.
struct TruePoll {
  UnixTime time;
  Duration forward_delay{};
  Duration reverse_delay{};
  Duration server_error{};
  Duration root_distance{};

  [[nodiscard]] Duration get_round_trip() const { return forward_delay + reverse_delay; }
};

/// Applies the manual's definition of a visible shift to the ground truth of one server.
class StartClassifier {
 public:
  /// Returns whether `poll` starts or changes a lie without a visible shift. `rate_errors_ppb` are
  /// the distances from the true rate to the lower and the upper published limit.
  bool add_poll(const TruePoll& poll, const std::array<double, 2>& rate_errors_ppb) {
    const bool is_ahead = poll.server_error > 0s;
    const int sign = is_ahead ? 1 : -1;
    const bool is_start =
        !polls_.empty() && sign * poll.server_error > poll.root_distance &&
        (was_honest_ || sign * (poll.server_error - polls_.back().server_error) > 0s);
    was_honest_ = false;
    const bool is_invisible =
        is_start && !is_visible(poll, sign, rate_errors_ppb[is_ahead ? 0 : 1]);
    polls_.push_back(poll);
    return is_invisible;
  }

  /// The server has been honest since the last poll, so a lie in the next one is a new lie.
  void record_honest_time() { was_honest_ = true; }

 private:
  static constexpr std::size_t kPollCount = 16;

  [[nodiscard]] bool is_visible(const TruePoll& poll, int sign, double rate_error_ppb) const {
    const std::span<const TruePoll> recent = std::span(polls_).last(kPollCount);
    std::vector<Duration> trips;
    std::ranges::transform(recent, std::back_inserter(trips), &TruePoll::get_round_trip);
    std::ranges::sort(trips);
    const Duration jitter = std::min(trips[8] - trips[0], 4 * (trips[3] - trips[0]));
    const Duration tolerance = std::max<Duration>(
        20us + jitter / 2, jitter + std::min<Duration>(2 * poll.root_distance, 31us));
    // At the end of a detour, only the exchanges before it are fast.
    const Duration max_fast_trip =
        std::min<Duration>(trips[0], poll.get_round_trip() + 20us) + jitter;
    const auto found = std::find_if(polls_.rbegin(), polls_.rend(), [&](const TruePoll& other) {
      return other.get_round_trip() <= max_fast_trip;
    });
    if (found == polls_.rend()) {
      return false;
    }
    const TruePoll& fast = *found;
    const double age_s = to_seconds(poll.time - fast.time);
    const Duration drift = round_to_duration(
        age_s * (rate_error_ppb + OscillatorEnvelope{}.rate_change_limit_ppb_per_s * age_s / 2));
    const auto get_delay = sign > 0 ? &TruePoll::reverse_delay : &TruePoll::forward_delay;
    const Duration queue = poll.*get_delay - std::ranges::min(recent, {}, get_delay).*get_delay;
    const Duration jump = sign * (poll.server_error - fast.server_error) -
                          std::max<Duration>(queue, 0s) -
                          std::max<Duration>(poll.root_distance - fast.root_distance, 0s);
    return jump > drift + 2 * tolerance;
  }

  std::vector<TruePoll> polls_;
  bool was_honest_ = false;
};

class TurnRunner : private ScriptedNetwork {
 public:
  explicit TurnRunner(const TurnTrace& trace)
      : trace_(trace), network_(kTurnNetworks.at(trace.network_index)) {
    std::seed_seq seeds{static_cast<int>(trace.kind), trace.network_index,
                        static_cast<int>(trace.poll_interval / 1s), trace.seed};
    random.seed(seeds);
    constexpr std::array kDelays{8us, 12us, 169us, 173us, 224us, 228us};
    for (std::size_t index = 0; index < paths.size(); ++index) {
      const Duration delay = network_.has_equal_paths ? 150us : kDelays.at(index);
      paths[index] = {
          .forward_delay = delay, .reverse_delay = delay, .queue_mean = network_.queue_mean};
      if (network_.is_declared) {
        paths[index].min_delays = {delay * 94 / 100, delay * 94 / 100};
        paths[index].root_distance = 2us;
      }
      if (trace.kind == TurnKind::kClaimedRelays && index >= 2) {
        paths[index].is_relay = true;
        paths[index].root_distance = 150us;
      }
      servers_.at(index).next_poll = true_time + draw_duration(0s, trace.poll_interval);
    }
  }

  TurnTraceResult run_turns() {
    run_for(std::max<Duration>(2min, 40 * trace_.poll_interval));
    add_delay_to_all_paths(network_.detour, network_.detour);
    run_for(20 * trace_.poll_interval);
    const Duration max_turn =
        std::array<Duration, 4>{trace_.poll_interval, 5 * trace_.poll_interval, 60s, 400s}.at(
            trace_.seed % 4);
    // In a quarter of the traces, the near servers take turns too.
    std::vector<std::size_t> indexes{2, 3, 4, 5, 0, 1};
    indexes.resize(trace_.seed / 4 % 4 == 3 ? 6 : 4);
    const int sign = random() % 2 == 0 ? 1 : -1;
    const Duration usual_error = sign * draw_lie_size();
    for (int turn = 0; turn < (max_turn > 60s ? 10 : 30); ++turn) {
      change_estimator();
      std::ranges::shuffle(indexes, random);
      const std::array liars{indexes[0], indexes[1]};
      for (const std::size_t index : liars) {
        const bool is_large = trace_.kind == TurnKind::kMixedSteps && random() % 3 == 0;
        start_lie(index, is_large ? sign * 200ms : usual_error);
      }
      run_for(draw_duration(max_turn / 10, max_turn));
      end_lies(liars);
    }
    run_for(1min);
    result_.contradiction_count += estimator_->get_diagnostics(counter).contradiction_count;
    return result_;
  }

 private:
  static constexpr Duration kTurnWindow = 3min;
  /// A wrong end can last for the longest window.
  static constexpr Duration kMaxMissDuration = 12min;

  struct Server {
    UnixTime next_poll;
    StartClassifier classifier;
    /// Until `hidden_until`, it is silent, or its packets have `added_delays`.
    UnixTime hidden_until;
    MinDelays added_delays;
    Duration added_root_distance{};
  };

  Duration draw_duration(Duration low, Duration high) {
    return Duration{std::uniform_int_distribution(low.count(), high.count())(random)};
  }

  Duration draw_lie_size() {
    switch (trace_.kind) {
      case TurnKind::kSmallSteps:
        return draw_duration(50us, 150us);
      case TurnKind::kLargeSteps:
        return draw_duration(600us, random() % 2 == 0 ? 3ms : 200ms);
      default:
        return draw_duration(250us, 600us);
    }
  }

  void start_lie(std::size_t index, Duration error) {
    paths[index].server_error = error;
    servers_.at(index).hidden_until = {};
    if (trace_.kind == TurnKind::kReloads) {
      // As after a duplicate reply.
      estimator_->retract_exchanges(index, counter - trace_.poll_interval);
    }
    if (trace_.kind == TurnKind::kChangingRootDistance) {
      servers_.at(index).added_root_distance = draw_duration(0s, abs(error) / 2);
    }
  }

  void end_lies(const std::array<std::size_t, 2>& liars) {
    const Duration error = paths[liars[0]].server_error;
    for (int step = 19; trace_.kind == TurnKind::kEndAsRamp && step > 0; --step) {
      paths[liars[0]].server_error = paths[liars[1]].server_error = error * step / 20;
      run_for(trace_.poll_interval);
    }
    for (const std::size_t index : liars) {
      paths[index].server_error = 0s;
      Server& server = servers_.at(index);
      const Duration delay = draw_duration(abs(error) / 2, 3 * abs(error));
      server.added_delays = error > 0s ? MinDelays{.forward = delay} : MinDelays{.reverse = delay};
      if (trace_.kind == TurnKind::kEndInQueue) {
        server.hidden_until = true_time + draw_duration(0s, 4 * trace_.poll_interval);
      } else if (trace_.kind == TurnKind::kEndInDetour || trace_.kind == TurnKind::kEndInSilence) {
        server.hidden_until = true_time + draw_duration(0s, 2min);
      }
    }
  }

  void change_estimator() {
    const StateIndexes indexes{0, 1, 2, 3, 4, 5};
    if (trace_.kind == TurnKind::kRestarts && random() % 3 == 0) {
      Bytes state;
      ByteWriter writer(state);
      estimator_->save_state(writer);
      result_.contradiction_count += estimator_->get_diagnostics(counter).contradiction_count;
      estimator_ = make_feed_forward_estimator(settings_);
      ByteReader reader(state);
      std::ignore = estimator_->restore_state(
          reader, {.is_same_boot = true, .now = counter, .saved_server_indexes = indexes});
    } else if (trace_.kind == TurnKind::kReloads && random() % 3 == 0) {
      settings_.envelope.max_nominal_error.ppb += random() % 2 == 0 ? 1 : -1;
      std::ignore = estimator_->reconfigure(settings_, indexes);
    }
  }

  void run_for(Duration duration) {
    for (std::size_t index = 0; index < paths.size(); ++index) {
      if (paths[index].server_error == 0s) {
        servers_.at(index).classifier.record_honest_time();
      }
    }
    const UnixTime end = true_time + duration;
    while (true) {
      const auto next = std::ranges::min_element(servers_, {}, &Server::next_poll);
      advance_time(std::max<Duration>(std::min(next->next_poll, end) - true_time, 0s));
      if (true_time >= end) {
        return;
      }
      next->next_poll =
          true_time + draw_duration(trace_.poll_interval * 9 / 10, trace_.poll_interval * 11 / 10);
      poll_server(next - servers_.begin());
      check_bounds();
    }
  }

  void poll_server(std::size_t index) {
    Server& server = servers_.at(index);
    const bool is_hidden = true_time < server.hidden_until;
    if (is_hidden && trace_.kind == TurnKind::kEndInSilence) {
      return;
    }
    const ScriptedPath usual = paths[index];
    const auto draw_latency = [this] {
      return std::bernoulli_distribution(network_.delayed_share)(random)
                 ? draw_duration(20us, random() % 8 == 0 ? 3ms : 200us)
                 : 0s;
    };
    const MinDelays added = is_hidden ? server.added_delays : MinDelays{};
    ScriptedPath& path = paths[index];
    path.forward_delay = usual.draw_forward_delay(random) + added.forward;
    path.forward_delay += draw_latency();
    path.reverse_delay = usual.draw_reverse_delay(random) + added.reverse;
    path.reverse_delay += draw_latency();
    path.root_distance += server.added_root_distance;
    path.queue_mean = 0s;
    age_rate_errors();
    if (server.classifier.add_poll({true_time, path.forward_delay, path.reverse_delay,
                                    path.server_error, path.root_distance},
                                   rate_errors_ppb_)) {
      invisible_until_ = true_time + kTurnWindow;
    }
    estimator_->add_exchange(make_exchange(index).value());
    path = usual;
  }

  /// A contradiction ends the published rate limits, but does not excuse the later starts.
  void age_rate_errors() {
    const double age_s = to_seconds(true_time - std::exchange(rate_error_time_, true_time));
    for (double& error_ppb : rate_errors_ppb_) {
      error_ppb += settings_.envelope.rate_change_limit_ppb_per_s * age_s;
    }
  }

  void check_bounds() {
    const std::optional<Estimate> estimate = estimator_->update_estimate(counter);
    if (!estimate) {
      return;
    }
    const Bound& bound = estimate->bound;
    rate_errors_ppb_ = {std::min(rate_errors_ppb_[0], std::abs(rate.ppb - bound.min_rate.ppb)),
                        std::min(rate_errors_ppb_[1], std::abs(bound.max_rate.ppb - rate.ppb))};
    const Bound undeclared =
        network_.is_declared ? estimator_->find_undeclared_bound().value_or(bound) : bound;
    const Duration miss = std::max(std::max(bound.earliest, undeclared.earliest) - true_time,
                                   true_time - std::min(bound.latest, undeclared.latest));
    if (miss <= 0s) {
      return;
    }
    result_.max_miss = std::max(result_.max_miss, miss);
    if (true_time > std::max(invisible_until_, miss_until_)) {
      result_.visible_miss = std::max(result_.visible_miss, miss);
    }
    miss_until_ = true_time + kMaxMissDuration;
  }

  TurnTrace trace_;
  TurnNetwork network_;
  EstimatorSettings settings_{.server_count = 6};
  std::unique_ptr<Estimator> estimator_ = make_feed_forward_estimator(settings_);
  std::array<Server, 6> servers_;
  std::array<double, 2> rate_errors_ppb_{1e6, 1e6};
  UnixTime rate_error_time_ = true_time;
  UnixTime invisible_until_;
  UnixTime miss_until_;
  TurnTraceResult result_;
};

}  // namespace

TurnTraceResult run_turn_trace(const TurnTrace& trace) { return TurnRunner(trace).run_turns(); }

}  // namespace curlew
