// The point estimator's saved state. docs/reference/calibration-file.md specifies the bytes.

#include <algorithm>
#include <cmath>
#include <cstdint>

#include "estimator/point/point_estimator.h"
#include "estimator/point/saved_numbers.h"

namespace curlew::point {
namespace {

/// Far beyond any oscillator and any baseline.
constexpr double kMaxSlopePpm = 2e5;
constexpr double kMaxSpanS = 1e9;
/// The burst of a start has polled each server several times by then.
constexpr double kMinSavedBlockS = 0.5;

/// More liars than are tolerated can cause any slope.
bool is_supported_slope(double slope_ppm) { return std::abs(slope_ppm) < kMaxSlopePpm; }

/// One of the exchanges of an unfinished acquisition.
struct SavedExchange {
  Exchange exchange;
};

void visit_fields(MaybeConst<SavedExchange> auto& saved, auto& visitor) {
  auto& exchange = saved.exchange;
  visitor(exchange.counter_send, exchange.server_receive, exchange.server_transmit,
          exchange.counter_receive, exchange.root_distance);
}

/// By server, oldest first.
using SavedExchanges = std::vector<std::vector<SavedExchange>>;

struct SavedExchangeFormat : FixedWidthFormat {
  static constexpr std::size_t kMaxElementCount = 128;
};

/// Appends a list of elements of `element_size` bytes, and `suffix_size` further bytes, to
/// `output`.
void copy_list(ByteReader& reader, std::size_t element_size, std::size_t suffix_size,
               Bytes& output) {
  const auto element_count = reader.read_number<std::uint8_t>();
  ByteWriter writer(output);
  writer.write_number(element_count);
  writer.write_bytes(reader.read_bytes(element_count * element_size + suffix_size));
}

/// Reads the clock's fitted slope and its variance, and returns the listener's state. Up to version
/// 5, that state has no size, and lies on both sides of the two numbers.
Bytes read_last_fields(ByteReader& reader, std::uint32_t version, double& slope_ppm,
                       double& variance_ppm2) {
  constexpr std::size_t kNumberSize = sizeof(double);
  Bytes state;
  ByteWriter writer(state);
  if (version == 3) {
    copy_list(reader, 1 + 38 * kNumberSize, 14 * kNumberSize, state);
  } else if (version <= 5) {
    copy_list(reader, 1 + 32 * kNumberSize, 10 * kNumberSize, state);
  } else {
    writer.write_bytes(reader.read_sized_bytes());
  }
  FieldDecoder<SavedEstimateFormat>{reader}(slope_ppm, variance_ppm2);
  if (version == 4 || version == 5) {
    writer.write_bytes(reader.read_bytes(2 * kNumberSize));
    copy_list(reader, kNumberSize, 0, state);
  }
  return state;
}

}  // namespace

void PointEstimator::save_state(ByteWriter& writer) const {
  // The open block is not saved, so processes that are shorter than a block would learn nothing.
  const auto has_closed_block = [](const PathHistory& history) {
    return history.get_summary().block_count > 0;
  };
  if (is_tracking_ && block_end_s_ - block_start_s_ >= kMinSavedBlockS &&
      std::ranges::none_of(histories_, has_closed_block)) {
    PointEstimator closed = *this;
    const std::unique_ptr<ClockListener> listener =
        listener_ != nullptr ? listener_->clone_listener() : nullptr;
    closed.listener_ = listener.get();
    closed.close_block();
    closed.save_state(writer);
    return;
  }
  FieldEncoder<SavedEstimateFormat> encoder(writer);
  const Trajectory trajectory = get_served_trajectory();
  const bool has_rate = origin_ && is_supported_slope(trajectory.slope_ppm) &&
                        is_supported_number(origin_->time.time_since_epoch().count()) &&
                        is_supported_number(origin_->counter.time_since_epoch().count());
  encoder(has_rate);
  if (has_rate) {
    encoder(is_tracking_, origin_->counter, origin_->time, origin_->time_s, trajectory, offset_us_,
            drift_variance_us2_, run_start_s_, baseline_, clock_.get_paths(), offsets_, histories_);
    Bytes listener_state;
    if (ByteWriter listener_writer(listener_state); listener_ != nullptr) {
      listener_->save_state(listener_writer);
    }
    writer.write_sized_bytes(listener_state);
    encoder(clock_.get_trajectory().slope_ppm, clock_.get_filter().get_slope_variance_ppm2());
  }
  save_first_exchanges(writer);
}

void PointEstimator::save_first_exchanges(ByteWriter& writer) const {
  SavedExchanges saved(first_exchanges_.empty() ? 0 : histories_.size());
  for (const FirstExchange& first : first_exchanges_) {
    std::vector<SavedExchange>& exchanges = saved[first.exchange.server_index];
    if (exchanges.size() == SavedExchangeFormat::kMaxElementCount) {
      // Dropping every second exchange keeps their span.
      for (std::size_t index = 0; 2 * index < exchanges.size(); ++index) {
        exchanges[index] = exchanges[2 * index];
      }
      exchanges.resize(exchanges.size() / 2);
    }
    exchanges.push_back({first.exchange});
  }
  FieldEncoder<SavedExchangeFormat>{writer}(saved);
}

void PointEstimator::restore_first_exchanges(ByteReader& reader, const RestoreContext& context) {
  SavedExchanges saved;
  FieldDecoder<SavedExchangeFormat>{reader}(saved);
  saved = select_states(saved, context.saved_server_indexes, votes_.get_server_count());
  for (std::size_t index = 0; index < saved.size(); ++index) {
    for (auto [exchange] : saved[index]) {
      exchange.server_index = index;
      reader.require_valid(exchange.is_in_range());
      if (!reader.has_failed() && context.is_same_boot && exchange.counter_receive <= context.now &&
          to_seconds(context.now - exchange.counter_receive) <= kMaxGapS) {
        first_exchanges_.push_back({exchange});
      }
    }
  }
  std::ranges::stable_sort(first_exchanges_, {}, [](const FirstExchange& first) {
    return first.exchange.counter_receive;
  });
  unfitted_count_ = first_exchanges_.size();
}

bool PointEstimator::restore_rate(Rate rate) {
  const double slope_ppm = to_slope_ppm(rate);
  if (!is_supported_slope(slope_ppm)) {
    return false;
  }
  origin_ = Origin{};
  clock_ = LocalClock(*parameters_, votes_, clock_.get_paths(), {.slope_ppm = slope_ppm},
                      kSavedSlopeErrorPpm);
  set_rate({slope_ppm, 1e-3 * rate_error_.ppb});
  return true;
}

void PointEstimator::restore_state(ByteReader& reader, const RestoreContext& context) {
  FieldDecoder<SavedEstimateFormat> decoder(reader);
  bool has_origin = false;
  bool was_tracking = false;
  Origin origin;
  Trajectory trajectory;
  double fitted_slope_ppm = 0;
  double slope_variance_ppm2 = 0;
  std::vector<PathLevels> paths;
  std::vector<PathOffset> offsets;
  std::vector<PathHistory> histories;
  Bytes listener_state;
  if (context.format_version == 1) {
    // Version 1 has learned floors instead of exchanges, so only its rates carry over.
    constexpr std::size_t kUnusedFieldsSize = 12;
    constexpr std::size_t kPathSize = 116;
    Baseline baseline;
    decoder(was_tracking, has_origin, origin.counter, origin.time, trajectory.slope_ppm, baseline);
    std::ignore = reader.read_bytes(kUnusedFieldsSize);
    std::ignore = reader.read_bytes(kPathSize * reader.read_number<std::uint8_t>());
    baseline_ = baseline.span_s > 0 ? std::optional(baseline) : std::nullopt;
    was_tracking = false;
  } else if (decoder(has_origin); has_origin) {
    decoder(was_tracking, origin.counter, origin.time, origin.time_s, trajectory, offset_us_,
            drift_variance_us2_, run_start_s_, baseline_, paths, offsets, histories);
    if (context.format_version >= 3) {
      listener_state =
          read_last_fields(reader, context.format_version, fitted_slope_ppm, slope_variance_ppm2);
    }
  }
  if (context.format_version >= 4) {
    restore_first_exchanges(reader, context);
  }
  if (baseline_ &&
      !(is_supported_slope(baseline_->slope_ppm) && std::abs(baseline_->span_s) < kMaxSpanS)) {
    baseline_.reset();
  }
  was_tracking = was_tracking && is_supported_slope(fitted_slope_ppm);
  reader.require_valid(is_supported_slope(trajectory.slope_ppm));
  if (reader.has_failed() || !has_origin) {
    return;
  }
  const std::size_t server_count = histories_.size();
  origin_ = origin;
  offsets_ = std::move(offsets);
  histories_ = std::move(histories);
  select_paths(context.saved_server_indexes);
  // The first block has its full length, so the first answers have the saved rate.
  block_start_s_ = origin.get_time_s(context.now);
  block_end_s_ = trajectory.time_s;
  is_tracking_ =
      was_tracking && context.is_same_boot && origin.get_time_s(context.now) >= trajectory.time_s;
  is_holdover_valid_ = context.is_same_boot;
  // The served slope lags behind a fast change, and so would a clock that continued with it.
  Trajectory resumed = trajectory;
  resumed.slope_ppm =
      is_tracking_ && context.format_version >= 3 ? fitted_slope_ppm : trajectory.slope_ppm;
  clock_ = LocalClock(*parameters_, votes_,
                      select_states(paths, context.saved_server_indexes, server_count), resumed,
                      std::max(kSavedSlopeErrorPpm, std::sqrt(std::abs(slope_variance_ppm2))));
  for (std::size_t index = 0; is_tracking_ && index < server_count; ++index) {
    for (const std::size_t direction : kDirections) {
      if (const DelayLevel& level = clock_.get_paths()[index].levels[direction];
          level.has_level()) {
        histories_[index].resume_route(direction, {level.get_level_us(), level.get_noise_us()},
                                       trajectory.time_s);
      }
    }
  }
  // Another boot may have calibrated the counter differently, so its rate error stays the nominal
  // one.
  set_rate({trajectory.slope_ppm, is_tracking_ ? kSavedSlopeErrorPpm : 1e-3 * rate_error_.ppb});
  if (context.is_same_boot) {
    served_rate_ = {context.now, rate_};
  }
  if (listener_ != nullptr) {
    listener_->restore_state(listener_state, context, get_clock_view());
  }
}

}  // namespace curlew::point
