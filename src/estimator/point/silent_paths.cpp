#include "estimator/point/silent_paths.h"

#include <algorithm>
#include <array>
#include <functional>

#include "estimator/exchange.h"

namespace curlew::point {
namespace {

/// The local clock drifts too little to matter within a shorter silence.
constexpr double kMinSilenceS = 40;
/// These span about half a minute.
constexpr std::ptrdiff_t kRecentBlockCount = 4;

/// Returns how far the local clock has drifted at least since `start_s`.
double find_proven_drift_us(std::span<const ExchangeStore> stores, double start_s,
                            std::size_t liar_count) {
  std::array<std::array<double, kMaxServerCount>, 2> drifts_us{};
  for (std::size_t index = 0; index < stores.size(); ++index) {
    const std::span<const Block> blocks = stores[index].get_blocks();
    const auto later = std::ranges::upper_bound(blocks, start_s, {}, &Block::time_s);
    if (later == blocks.end()) {
      continue;
    }
    const Block& earlier = later == blocks.begin() ? *later : later[-1];
    const Block& recent =
        *std::ranges::min_element(blocks.end() - std::min(blocks.end() - later, kRecentBlockCount),
                                  blocks.end(), {}, &Block::round_trip_us);
    const double queueing_error_us =
        (earlier.round_trip_us + recent.round_trip_us) / 2 - stores[index].find_min_round_trip_us();
    const double change_us = recent.get_offset_us() - earlier.get_offset_us();
    for (const std::size_t direction : kDirections) {
      drifts_us[direction][index] = kDirectionSigns[direction] * change_us - queueing_error_us;
    }
  }
  double drift_us = 0;
  for (auto& direction_drifts_us : drifts_us) {
    std::ranges::sort(std::span(direction_drifts_us).first(stores.size()), std::greater{});
    drift_us = std::max(drift_us, direction_drifts_us[liar_count]);
  }
  return drift_us;
}

}  // namespace

void widen_silent_offsets(std::span<const ExchangeStore> stores, std::span<PathOffset> offsets,
                          std::size_t liar_count) {
  const auto get_last_time_s = [](const ExchangeStore& store) {
    return store.get_blocks().empty() ? -kInfinity : store.get_blocks().back().time_s;
  };
  const double time_s = get_last_time_s(*std::ranges::max_element(stores, {}, get_last_time_s));
  for (std::size_t index = 0; index < stores.size(); ++index) {
    PathOffset& offset = offsets[index];
    const double last_time_s = get_last_time_s(stores[index]);
    if (!offset.current_us.is_known() || time_s - last_time_s < kMinSilenceS) {
      continue;
    }
    const double drift_us = find_proven_drift_us(stores, last_time_s, liar_count);
    offset.current_us.error = std::max(offset.current_us.error, drift_us);
    if (offset.accepted_us) {
      offset.accepted_us->error = std::max(offset.accepted_us->error, drift_us);
    }
  }
}

}  // namespace curlew::point
