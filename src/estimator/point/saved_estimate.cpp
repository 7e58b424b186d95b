// The point estimator's part of the calibration. docs/reference/estimate.md specifies the bytes.

#include <cmath>
#include <concepts>
#include <cstdint>

#include "estimator/point/point_estimator.h"

namespace curlew::point {
namespace {

/// Far beyond any oscillator and any baseline.
constexpr double kMaxSlopePpm = 2e5;
constexpr double kMaxSpanS = 1e9;

struct SavedEstimateFormat : FixedWidthFormat {
  static constexpr std::size_t kMaxElementCount = ExchangeStore::kMaxBlockCount;

  /// Saturates below the decoder's limit, which the variance of a liar's delays can exceed.
  template <StoredNumber Value>
  static void write_number(auto& writer, Value value) {
    if constexpr (std::floating_point<Value>) {
      constexpr auto kLimit = static_cast<Value>(kTimestampLimit.count()) / 2;
      value = std::abs(value) < kLimit ? value : std::copysign(kLimit, value);
    }
    FixedWidthFormat::write_number(writer, value);
  }

  template <StoredNumber Value>
  static void read_number(ByteReader& reader, Value& value) {
    FixedWidthFormat::read_number(reader, value);
    reader.require_valid(std::abs(static_cast<double>(value)) < to_nanoseconds(kTimestampLimit));
  }
};

/// Returns an element of `saved` for each configured server, or a new one for a new server.
template <typename Value>
std::vector<Value> select_saved(const std::vector<Value>& saved, const RestoreContext& context,
                                std::size_t server_count) {
  std::vector<Value> values(server_count);
  for (std::size_t index = 0; index < std::min(server_count, context.saved_server_indexes.size());
       ++index) {
    if (const auto saved_index = context.saved_server_indexes[index];
        saved_index && *saved_index < saved.size()) {
      values[index] = saved[*saved_index];
    }
  }
  return values;
}

}  // namespace

void PointEstimator::save_state(ByteWriter& writer) const {
  FieldEncoder<SavedEstimateFormat> encoder(writer);
  encoder(origin_.has_value());
  if (origin_) {
    const Trajectory trajectory = get_served_trajectory();
    encoder(is_tracking_, origin_->counter, origin_->time, origin_->time_s, trajectory, offset_us_,
            drift_variance_us2_, run_start_s_, baseline_, clock_.get_paths(), offsets_, histories_,
            carried_, clock_.get_trajectory().slope_ppm,
            clock_.get_filter().get_slope_variance_ppm2());
  }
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
      carried_.get_paths().clear();
      decoder(carried_, fitted_slope_ppm, slope_variance_ppm2);
    }
  }
  const Baseline baseline = baseline_.value_or(Baseline{});
  reader.require_valid(
      std::abs(trajectory.slope_ppm) < kMaxSlopePpm && std::abs(fitted_slope_ppm) < kMaxSlopePpm &&
      std::abs(baseline.slope_ppm) < kMaxSlopePpm && std::abs(baseline.span_s) < kMaxSpanS);
  if (reader.has_failed() || !has_origin) {
    return;
  }
  const std::size_t server_count = histories_.size();
  origin_ = origin;
  offsets_ = select_saved(offsets, context, server_count);
  histories_ = select_saved(histories, context, server_count);
  carried_.get_paths() = select_saved(carried_.get_paths(), context, server_count);
  if (!votes_.has_saved_quorum(context)) {
    carried_ = CarriedInterval(votes_, max_curvature_ppm_per_s_, trajectory.time_s);
  }
  // The first block has its full length, so the first answers have the saved rate.
  block_start_s_ = origin.get_time_s(context.now);
  block_end_s_ = trajectory.time_s;
  is_tracking_ =
      was_tracking && context.is_same_boot && origin.get_time_s(context.now) >= trajectory.time_s;
  // The served slope lags behind a fast change, and so would a clock that continued with it.
  Trajectory resumed = trajectory;
  resumed.slope_ppm =
      is_tracking_ && context.format_version >= 3 ? fitted_slope_ppm : trajectory.slope_ppm;
  clock_ = LocalClock(*parameters_, votes_, select_saved(paths, context, server_count), resumed,
                      std::max(kSavedSlopeErrorPpm, std::sqrt(std::abs(slope_variance_ppm2))));
  // Another boot may have calibrated the counter differently, so its rate error stays the nominal
  // one.
  set_rate({trajectory.slope_ppm, is_tracking_ ? kSavedSlopeErrorPpm : 1e-3 * rate_error_.ppb});
  if (context.is_same_boot) {
    served_rate_ = {context.now, rate_};
  }
}

}  // namespace curlew::point
