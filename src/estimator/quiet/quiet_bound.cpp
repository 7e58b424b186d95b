#include "estimator/quiet/quiet_bound.h"

#include <utility>

#include "common/tagged_codec.h"
#include "estimator/bound/fault_model.h"
#include "estimator/quiet/served_bound.h"

namespace curlew::quiet {
namespace {

constexpr std::chrono::seconds kBlockDuration{8};
constexpr double kBlockDurationS = kBlockDuration.count();
/// A block ends at its server's next exchange, or this long after its own end.
constexpr double kBlockTimeoutS = 2;
/// The stored proved bounds reach back to the middle of a block that ends.
constexpr double kProofSpacingS = 0.5;
constexpr std::size_t kMaxProofCount = 16;
/// Without the open block, a process that is shorter than a block would add none.
constexpr std::size_t kMaxSavedSampleCount = 16;

/// The carried interval's state starts with its path count, which is never this.
constexpr std::uint8_t kStateMarker = 0xff;

Pair to_pair_us(const MinDelays& delays) {
  return {to_microseconds(delays.forward), to_microseconds(delays.reverse)};
}

double get_max_curvature_ppm_per_s(const OscillatorEnvelope& envelope) {
  const double min_frequency_ratio = 1 - 1e-9 * envelope.max_nominal_error.ppb;
  return 1e-3 * envelope.rate_change_limit_ppb_per_s / (min_frequency_ratio * min_frequency_ratio);
}

}  // namespace

QuietBound::QuietBound(const EstimatorSettings& settings) : settings_(settings), votes_(settings) {
  state_.servers.resize(settings.server_count);
  state_.margin = settings.route_floors.quiet_margin;
}

double QuietBound::get_time_s(CounterTime counter) const {
  return to_seconds(counter - *state_.origin_counter);
}

double QuietBound::get_offset_us(UnixTime time, CounterTime counter) const {
  return to_microseconds(time - state_.origin_time) -
         to_microseconds(counter - *state_.origin_counter);
}

std::int64_t QuietBound::get_block_index(double time_s) const {
  return static_cast<std::int64_t>(std::floor((time_s + 1e-6 * offset_us_) / kBlockDurationS));
}

double QuietBound::get_margin_us() const { return to_microseconds(state_.margin); }

void QuietBound::add_exchange(const Exchange& exchange) {
  if (!limits_) {
    return;
  }
  Server& server = state_.servers[exchange.server_index];
  const Sample sample{{get_time_s(exchange.counter_send), get_time_s(exchange.counter_receive)},
                      {get_offset_us(exchange.server_receive, exchange.counter_send),
                       -get_offset_us(exchange.server_transmit, exchange.counter_receive)},
                      to_microseconds(get_max_honest_error(exchange))};
  const std::int64_t block_index = get_block_index(sample.times_s[kReverse]);
  if (block_index > server.block_index) {
    close_block(server);
    server.block_index = block_index;
  }
  if (block_index == server.block_index) {
    // A weaker declaration came with apply_correction(). A stronger one waits for the next block.
    if (server.samples.empty()) {
      server.min_delays = exchange.min_delays;
    }
    server.samples.push_back(sample);
  }
}

void QuietBound::close_block(Server& server) {
  if (server.samples.empty()) {
    return;
  }
  const double middle_s = (static_cast<double>(server.block_index++) + 0.5) * kBlockDurationS;
  Block block{
      .time_s = middle_s - 1e-6 * offset_us_, .slope_ppm = slope_ppm_, .delays_us = kUnlimited};
  const double previous_error_us = std::exchange(server.error_us, 0);
  for (const std::size_t end : kDirections) {
    double own_proof_us = kNoLimit;
    for (const auto& [times_s, delays_us, error_us] : server.samples) {
      const double drift_us = kDirectionSigns[end] * slope_ppm_ * (block.time_s - times_s[end]);
      block.delays_us[end] = std::min(block.delays_us[end], delays_us[end] + drift_us);
      own_proof_us = std::min(own_proof_us,
                              delays_us[end] + error_us +
                                  limits_->slopes.get_growth_us(end, times_s[end], block.time_s));
      server.error_us = std::max(server.error_us, error_us);
    }
    for (const OffsetLimits& proof : proofs_) {
      block.proofs_us[end] = std::min(block.proofs_us[end], proof.get_limit_us(end, block.time_s));
    }
    block.own_proofs_us[end] = own_proof_us - to_pair_us(server.min_delays)[end];
  }
  server.samples.clear();
  server.path.add_block(block, limits_->slopes, previous_error_us - server.error_us,
                        get_margin_us());
  refresh_server(server);
}

void QuietBound::refresh_server(Server& server) const {
  server.path.replay_blocks(get_margin_us());
  server.slopes = server.path.measure_slopes(get_margin_us() + server.error_us,
                                             get_max_curvature_ppm_per_s(settings_.envelope));
}

void QuietBound::require_own_proofs(Server& server, const MinDelays& min_delays) const {
  const MinDelays previous = server.min_delays;
  server.min_delays = {std::min(previous.forward, min_delays.forward),
                       std::min(previous.reverse, min_delays.reverse)};
  server.path.require_own_proofs(to_pair_us({previous.forward - server.min_delays.forward,
                                             previous.reverse - server.min_delays.reverse}));
  refresh_server(server);
}

OffsetLimits QuietBound::vote_on_limits(const OffsetLimits& proved) const {
  const double time_s = proved.slopes.time_s;
  OffsetLimits limits = proved;
  for (const std::size_t end : kDirections) {
    limits.slopes.limits_ppm[end] =
        std::min(proved.slopes.limits_ppm[end], votes_.find_honest_limit([&](std::size_t index) {
          return state_.servers[index].slopes.get_limit_ppm(end, time_s);
        }));
  }
  for (const std::size_t end : kDirections) {
    const double voted_us = votes_.find_honest_limit([&](std::size_t index) {
      const Server& server = state_.servers[index];
      return server.path.get_limit_us(end, time_s, limits.slopes) + server.error_us;
    });
    limits.limits_us[end] = std::min(proved.limits_us[end], voted_us + get_margin_us());
  }
  return limits;
}

void QuietBound::add_estimate(const Estimate& estimate) {
  const Bound& bound = estimate.proved_bound;
  if (!state_.origin_counter) {
    const Duration block_age = estimate.time.time_since_epoch() % kBlockDuration;
    state_.origin_counter = bound.counter - block_age;
    state_.origin_time = estimate.time - block_age;
  }
  const double time_s = get_time_s(bound.counter);
  offset_us_ = get_offset_us(estimate.time, bound.counter);
  const OffsetLimits proved{
      {get_offset_us(bound.latest, bound.counter), -get_offset_us(bound.earliest, bound.counter)},
      {time_s,
       {point::to_slope_ppm(bound.min_rate), -point::to_slope_ppm(bound.max_rate)},
       get_max_curvature_ppm_per_s(settings_.envelope)}};
  if (proofs_.empty() || time_s - proofs_.back().slopes.time_s >= kProofSpacingS) {
    proofs_.push_back(proved);
  }
  if (proofs_.size() > kMaxProofCount) {
    proofs_.pop_front();
  }
  if (!limits_) {
    limits_ = vote_on_limits(proved);
    slope_ppm_ = point::to_slope_ppm(estimate.rate);
  }
  for (Server& server : state_.servers) {
    if (server.block_index < get_block_index(time_s - kBlockTimeoutS)) {
      close_block(server);
    }
  }
  limits_ = vote_on_limits(proved);
  const auto is_empty = [](const Pair& limits) { return !(limits[0] + limits[1] >= 0); };
  if (is_empty(limits_->limits_us) || is_empty(limits_->slopes.limits_ppm)) {
    // The assumption is disproved.
    std::ranges::fill(state_.servers, Server{});
    limits_ = proved;
  }
  const Pair& limits_ppm = limits_->slopes.limits_ppm;
  slope_ppm_ = std::min(std::max(point::to_slope_ppm(estimate.rate), -limits_ppm[kReverse]),
                        limits_ppm[kForward]);
}

Bound QuietBound::select_bound(const Estimate& estimate, const point::ClockView& /*clock*/) {
  add_estimate(estimate);
  OffsetLimits limits = *limits_;
  for (const std::size_t end : kDirections) {
    limits.limits_us[end] -= kDirectionSigns[end] * offset_us_;
  }
  const std::optional<Bound> bound = select_served_bound(estimate, limits, get_margin_us());
  expire_proofs(bound && !bound->route_compensated);
  return bound.value_or(estimate.proved_bound);
}

// Without this, the assumption would have to hold since the host's start.
void QuietBound::expire_proofs(bool is_proved_answer) {
  const double time_s = limits_->slopes.time_s;
  if (is_proved_answer && time_s - state_.successor_start_s < to_seconds(kLiarWindow)) {
    return;
  }
  state_.successor_start_s = time_s;
  for (Server& server : state_.servers) {
    if (is_proved_answer) {
      server.path.promote_successor();
    }
    server.path.start_successor();
  }
}

void QuietBound::handle_lost_bound() { *this = QuietBound(settings_); }

void QuietBound::reconfigure(const EstimatorSettings& settings, const StateIndexes& state_indexes,
                             const point::ClockView& /*clock*/) {
  if (settings.route_floors.quiet_margin != state_.margin) {
    *this = QuietBound(settings);
    return;
  }
  settings_ = settings;
  votes_ = VoteMap(settings);
  state_.servers = select_states(state_.servers, state_indexes, settings.server_count);
  for (Server& server : state_.servers) {
    refresh_server(server);
  }
}

std::optional<point::OffsetLimits> QuietBound::apply_correction(
    std::span<const std::optional<MinDelays>> min_delays, CounterTime /*now*/,
    const point::ClockView& /*clock*/) {
  proofs_.clear();
  for (std::size_t index = 0; index < min_delays.size(); ++index) {
    if (min_delays[index]) {
      require_own_proofs(state_.servers[index], *min_delays[index]);
    } else {
      state_.servers[index] = {};
    }
  }
  return point::OffsetLimits{};
}

void QuietBound::retract_proofs(std::size_t server_index, CounterTime start,
                                const point::OffsetLimits& /*margins_us*/,
                                const point::ClockView& /*clock*/) {
  if (!state_.origin_counter) {
    return;
  }
  Server& server = state_.servers[server_index];
  const double start_s = get_time_s(start);
  std::erase_if(server.samples,
                [&](const Sample& sample) { return sample.times_s[kForward] >= start_s; });
  server.path.discard_proofs(start_s - kBlockDurationS / 2);
  proofs_.clear();
  for (Server& other : state_.servers) {
    require_own_proofs(other, other.min_delays);
  }
}

std::unique_ptr<point::ClockListener> QuietBound::clone_listener() const {
  return std::make_unique<QuietBound>(*this);
}

void QuietBound::save_state(ByteWriter& writer) const {
  State saved = state_;
  for (Server& server : saved.servers) {
    server.samples.resize(std::min(server.samples.size(), kMaxSavedSampleCount));
  }
  writer.write_number(kStateMarker);
  writer.write_string(TaggedEncoder::encode_message(saved));
}

void QuietBound::restore_state(ByteView state, const RestoreContext& context,
                               const point::ClockView& /*clock*/) {
  const auto is_valid_server = [](const Server& server) {
    return server.path.is_valid() && server.min_delays.forward >= Duration{} &&
           server.min_delays.reverse >= Duration{};
  };
  ByteReader reader(state);
  State saved;
  if (!context.is_same_boot || reader.read_number<std::uint8_t>() != kStateMarker ||
      !TaggedDecoder::decode_message(reader.read_sized_bytes(), saved) || !saved.origin_counter ||
      *saved.origin_counter > context.now || *saved.origin_counter < CounterTime{-kBlockDuration} ||
      !kSupportedTimes.contains(saved.origin_time) ||
      !std::ranges::all_of(saved.servers, is_valid_server)) {
    return;
  }
  state_ = std::move(saved);
  reconfigure(settings_, context.saved_server_indexes, {});
}

}  // namespace curlew::quiet
