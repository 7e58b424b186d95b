#include "merger/slice_listing.h"

#include <thread>

#include "common/system_clock.h"

namespace curlew {
namespace {

constexpr std::chrono::milliseconds kWatermarkRetryInterval{40};
/// A backlog lists many slices from one listing.
constexpr std::chrono::seconds kMaxCachedListingAge{2};

/// Returns the positions of the listings whose watermark is at least `min_ns` and below `end_ns`.
std::vector<std::size_t> find_awaited_listings(std::span<const Result<SourceListing>> listings,
                                               std::int64_t min_ns, std::int64_t end_ns) {
  std::vector<std::size_t> positions;
  for (std::size_t position = 0; position < listings.size(); ++position) {
    if (const Result<SourceListing>& listing = listings[position];
        listing && listing->watermark_ns >= min_ns && listing->watermark_ns < end_ns) {
      positions.push_back(position);
    }
  }
  return positions;
}

}  // namespace

std::vector<Result<SourceListing>> list_slice_sources(const BuilderContext& context,
                                                      const SliceJob& job, bool has_revision,
                                                      std::span<const std::size_t> source_indexes) {
  SourceSet& sources = *context.source_set;
  const auto list_now = [&](std::span<const std::size_t> indexes) {
    auto listings = sources.list_sources(
        indexes, job.interval, has_revision ? Duration{} : kMaxCachedListingAge,
        std::chrono::steady_clock::now() + context.source_timeout, get_wait_policy(job));
    context.observe_listings(indexes, listings);
    return listings;
  };
  std::vector<Result<SourceListing>> listings = list_now(source_indexes);
  if (job.kind != JobKind::kNew || has_revision) {
    return listings;
  }
  // The wait uses the monotonic clock, so that a step of the system clock cannot prolong it.
  const UnixTime start_time = read_system_clock();
  const SteadyTime steady_start_time = std::chrono::steady_clock::now();
  while (!sources.is_cancelled()) {
    // A source that already lags by the timeout delays no slice.
    const UnixTime min_watermark =
        start_time + (std::chrono::steady_clock::now() - steady_start_time) - context.seal_timeout;
    const std::vector<std::size_t> positions = find_awaited_listings(
        listings, min_watermark.time_since_epoch().count(), job.interval.end_ns);
    if (positions.empty()) {
      break;
    }
    std::vector<std::size_t> indexes(positions.size());
    std::ranges::transform(positions, indexes.begin(),
                           [&](std::size_t position) { return source_indexes[position]; });
    std::this_thread::sleep_for(kWatermarkRetryInterval);
    auto position = positions.begin();
    for (Result<SourceListing>& listing : list_now(indexes)) {
      listings[*position++] = std::move(listing);
    }
  }
  return listings;
}

}  // namespace curlew
