#include "stamp_source/rollback_detector.h"

#include <algorithm>

namespace curlew {
namespace {

/// Of each list. The oldest element is dropped first.
constexpr std::size_t kMaxObservationCount = 16;

template <typename Value>
void append_bounded(std::vector<Value>& values, const Value& value) {
  if (values.size() == kMaxObservationCount) {
    values.erase(values.begin());
  }
  values.push_back(value);
}

}  // namespace

bool RollbackDetector::is_rejected(std::uint64_t index_id) const {
  return std::ranges::count(rejected_index_ids_, index_id) != 0;
}

void RollbackDetector::reject_index(std::uint64_t index_id) {
  if (!is_rejected(index_id)) {
    append_bounded(rejected_index_ids_, index_id);
  }
}

void RollbackDetector::add_listing(const ObservedListing& listing, SteadyTime now) {
  const auto includes_listing = [&listing](const Observation& known) {
    return known.listing.index_id == listing.index_id && known.listing.run_id == listing.run_id &&
           known.listing.sequence_number >= listing.sequence_number;
  };
  if (!is_rejected(listing.index_id) && std::ranges::none_of(observations_, includes_listing)) {
    append_bounded(observations_, {listing, now});
  }
}

Result<> RollbackDetector::check_listing(const StampIndex& listing, SteadyTime request_time,
                                         SteadyTime now) {
  const std::uint64_t index_id = listing.version.index_id;
  const auto is_lost = [&](const Observation& observation) {
    const ObservedListing& observed = observation.listing;
    return observed.index_id == index_id &&
           (observed.sequence_number > listing.sequence_number
                ? observation.time < request_time
                : listing.find_run_id(observed.sequence_number).value_or(observed.run_id) !=
                      observed.run_id);
  };
  if (std::ranges::any_of(observations_, is_lost)) {
    reject_index(index_id);
  }
  if (is_rejected(index_id)) {
    return make_failure(
        "the host's disk was rolled back, as to a snapshot: delete {} and restart its publisher",
        kIndexDirectoryName);
  }
  // A power loss can undo the newest listing, so only its predecessor is certainly durable.
  const std::uint64_t durable_number = std::max<std::uint64_t>(listing.sequence_number, 1) - 1;
  for (const auto& [observed, time] : observations_) {
    if (observed.index_id != index_id && time < request_time) {
      reject_index(observed.index_id);
    }
  }
  std::erase_if(observations_, [&](const Observation& observation) {
    const ObservedListing& observed = observation.listing;
    return observed.index_id == index_id ? observed.sequence_number < durable_number
                                         : is_rejected(observed.index_id);
  });
  add_listing({index_id, listing.find_run_id(durable_number).value_or(0), durable_number}, now);
  return {};
}

void RollbackDetector::add_observations(const SourceObservations& observations, SteadyTime now) {
  for (const std::uint64_t index_id : observations.rejected_index_ids) {
    reject_index(index_id);
  }
  for (const ObservedListing& listing : observations.listings) {
    add_listing(listing, now);
  }
}

SourceObservations RollbackDetector::get_observations() const {
  SourceObservations result{.rejected_index_ids = rejected_index_ids_};
  for (const Observation& observation : observations_) {
    result.listings.push_back(observation.listing);
  }
  return result;
}

}  // namespace curlew
