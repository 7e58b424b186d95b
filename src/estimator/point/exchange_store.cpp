#include "estimator/point/exchange_store.h"

#include <algorithm>

namespace curlew::point {
namespace {

/// One cycle of the daily temperature and traffic.
constexpr double kMaxAgeS = 24 * 3600;
/// A period is at most this share of its age, and at most kMaxPeriodS long.
constexpr double kMaxPeriodShare = 0.75;
constexpr double kMaxPeriodS = 4 * 3600;

}  // namespace

void ExchangeStore::add_block(const Block& block) {
  blocks_.push_back(block);
  // Each call merges the newest pair that it can. The oldest block stays, for the baseline's span.
  for (auto next = blocks_.end() - 1; next - blocks_.begin() >= 3; --next) {
    Block& older = next[-2];
    const Block& newer = next[-1];
    const double age_s = block.start_s - next->start_s;
    if (next->start_s - older.start_s <= std::min(kMaxPeriodShare * age_s, kMaxPeriodS)) {
      const double start_s = older.start_s;
      older = newer.round_trip_us <= older.round_trip_us ? newer : older;
      older.start_s = start_s;
      blocks_.erase(next - 1);
      break;
    }
  }
  while (blocks_.size() > kMaxBlockCount || block.time_s - blocks_.front().time_s > kMaxAgeS) {
    blocks_.erase(blocks_.begin());
  }
}

double ExchangeStore::find_min_round_trip_us(double start_s) const {
  double min_us = kInfinity;
  for (const Block& block : blocks_) {
    min_us = block.time_s >= start_s ? std::min<double>(min_us, block.round_trip_us) : min_us;
  }
  return min_us;
}

void ExchangeStore::discard_shortcut(double round_trip_us, bool is_refuted) {
  const double tolerance_us =
      std::max(kRouteToleranceUs, (round_trip_us - find_min_round_trip_us()) / 4);
  const auto is_shorter = [&](const Block& block) {
    return block.round_trip_us < round_trip_us - tolerance_us;
  };
  const auto is_as_short = [&](const Block& block) {
    return block.round_trip_us < round_trip_us + tolerance_us;
  };
  if (is_refuted ||
      std::any_of(blocks_.begin(), std::ranges::find_if(blocks_, is_shorter), is_as_short)) {
    std::erase_if(blocks_, is_shorter);
  }
}

}  // namespace curlew::point
