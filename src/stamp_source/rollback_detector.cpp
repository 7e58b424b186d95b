#include "stamp_source/rollback_detector.h"

#include <algorithm>
#include <ranges>

namespace curlew {
namespace {

/// Of each list.
constexpr std::size_t kMaxObservationCount = 16;

bool includes_listing(const ObservedListing& later, const ObservedListing& earlier) {
  return later.index_id == earlier.index_id && later.run_id == earlier.run_id &&
         later.sequence_number >= earlier.sequence_number;
}

}  // namespace

bool RollbackDetector::is_rejected(std::uint64_t index_id) const {
  return std::ranges::count(rejected_index_ids_, index_id) != 0;
}

void RollbackDetector::reject_index(std::uint64_t index_id) {
  if (!is_rejected(index_id)) {
    rejected_index_ids_.push_back(index_id);
  }
  if (rejected_index_ids_.size() > kMaxObservationCount) {
    rejected_index_ids_.erase(rejected_index_ids_.begin());
  }
}

void RollbackDetector::add_listing(const ObservedListing& listing, SteadyTime now) {
  const auto count_including = [this](const ObservedListing& earlier) {
    return std::ranges::count_if(observations_, [&earlier](const Observation& known) {
      return includes_listing(known.listing, earlier);
    });
  };
  if (is_rejected(listing.index_id) || count_including(listing) != 0) {
    return;
  }
  observations_.push_back({listing, now});
  if (observations_.size() > kMaxObservationCount) {
    const auto redundant = std::ranges::find_if(observations_, [&](const Observation& known) {
      return count_including(known.listing) > 1;
    });
    observations_.erase(redundant != observations_.end() ? redundant : observations_.begin());
  }
}

Result<> RollbackDetector::check_listing(const StampIndex& listing, SteadyTime request_time,
                                         SteadyTime now) {
  const std::uint64_t index_id = listing.version.index_id;
  const std::uint64_t number = listing.sequence_number;
  std::uint64_t expected_number = 0;
  for (auto& [observed, time, first_stale_number] : observations_) {
    if (observed.index_id != index_id) {
      continue;
    }
    bool is_lost = false;
    if (observed.sequence_number <= number) {
      is_lost = listing.find_run_id(observed.sequence_number).value_or(observed.run_id) !=
                observed.run_id;
    } else if (time < request_time) {
      // A cache repeats one old listing until it reads the current one. Only a host that was rolled
      // back advances below an observed listing.
      first_stale_number = first_stale_number.value_or(number);
      is_lost = number > *first_stale_number;
      expected_number = std::max(expected_number, observed.sequence_number);
    }
    if (is_lost) {
      reject_index(index_id);
    }
  }
  if (is_rejected(index_id)) {
    return make_input_error(
        "the host's disk was rolled back, as to a snapshot, or another index has had this source's "
        "name: delete {} on the host and restart its publisher",
        kIndexDirectoryName);
  }
  if (expected_number != 0) {
    return make_failure(
        "the listing has the sequence number {}, but a merger has read {}: a cache serves it, or "
        "the host's disk was rolled back",
        number, expected_number);
  }
  // A power loss can undo the newest listing, so only its predecessor is certainly durable.
  const std::uint64_t durable_number = std::max<std::uint64_t>(number, 1) - 1;
  for (const Observation& observation : observations_) {
    if (observation.listing.index_id != index_id && observation.time < request_time) {
      reject_index(observation.listing.index_id);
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
  // All but the last identifier count as old, so that an outdated list cannot evict a current one.
  for (const std::uint64_t index_id : observations.rejected_index_ids | std::views::reverse) {
    if (index_id == observations.rejected_index_ids.back()) {
      reject_index(index_id);
    } else if (!is_rejected(index_id) && rejected_index_ids_.size() < kMaxObservationCount) {
      rejected_index_ids_.insert(rejected_index_ids_.begin(), index_id);
    }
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
