#include "stamp_source/rollback_detector.h"

#include <algorithm>
#include <ranges>

namespace curlew {
namespace {

/// Of each list.
constexpr std::size_t kMaxObservationCount = 16;
/// Each boot of a listing may need its predecessor.
constexpr std::size_t kMaxObservedBootCount = kMaxBootCount + 2;
/// How far a writer's watermark can be ahead of the last listing that a connected merger has read,
/// in addition to the time between two listings.
constexpr std::int64_t kMaxPublicationDelayNs = 500'000'000;
/// By how much the age of a watermark at its first read varies on a running host.
constexpr std::int64_t kMaxAgeVariationNs = 1'500'000'000;

bool includes_listing(const ObservedListing& later, const ObservedListing& earlier) {
  return later.index_id == earlier.index_id && later.run_id == earlier.run_id &&
         later.sequence_number >= earlier.sequence_number;
}

}  // namespace

bool RollbackDetector::is_rejected(std::uint64_t index_id) const {
  return std::ranges::count(rejected_index_ids_, index_id) != 0;
}

bool RollbackDetector::follows_index(std::uint64_t index_id) const {
  return !is_rejected(index_id) && std::ranges::any_of(observations_, [=](const auto& known) {
    return known.listing.index_id == index_id;
  });
}

void RollbackDetector::reject_index(std::uint64_t index_id) {
  if (!is_rejected(index_id)) {
    rejected_index_ids_.push_back(index_id);
  }
  if (rejected_index_ids_.size() > kMaxObservationCount) {
    rejected_index_ids_.erase(rejected_index_ids_.begin());
  }
}

void RollbackDetector::add_rollback(const ObservedListing& lost) {
  reject_index(lost.index_id);
  if (!rollback_ || rollback_->index_id != lost.index_id ||
      rollback_->watermark_ns < lost.watermark_ns) {
    rollback_ = {lost.watermark_ns, lost.index_id};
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

void RollbackDetector::add_boot(const ObservedBoot& boot) {
  const auto known = std::ranges::find(boots_, boot.boot_key, &ObservedBoot::boot_key);
  if (known == boots_.end()) {
    boots_.push_back(boot);
  } else {
    known->max_watermark_ns = std::max(known->max_watermark_ns, boot.max_watermark_ns);
  }
  std::ranges::sort(boots_, {}, &ObservedBoot::max_watermark_ns);
  if (boots_.size() > kMaxObservedBootCount) {
    boots_.erase(boots_.begin());
  }
}

// The observation of the next boot proves all that one of its predecessor does, except the downtime
// between the two.
void RollbackDetector::remove_unneeded_boots(const StampIndex& listing) {
  for (std::size_t index = 1; index < listing.boots.size(); ++index) {
    const HostBoot& next = listing.boots[index];
    if (next.unclosed_watermark_ns == stamp_format::kNoTimeNs &&
        listing.watermark_ns > next.first_watermark_ns &&
        std::ranges::count(boots_, next.boot_key, &ObservedBoot::boot_key) != 0) {
      std::erase_if(boots_, [&](const ObservedBoot& boot) {
        return boot.boot_key == listing.boots[index - 1].boot_key;
      });
    }
  }
}

// Until its publisher has started, a host that was rolled back serves the snapshot's listing. So a
// watermark counts only if it has kept pace with the time since the previous one.
void RollbackDetector::observe_watermark(const ObservedBoot& boot, SteadyTime request_time) {
  if (last_boot_ && last_boot_->boot_key == boot.boot_key) {
    if (boot.max_watermark_ns == last_boot_->max_watermark_ns || request_time < last_boot_time_) {
      return;
    }
    const std::int64_t elapsed_ns =
        std::chrono::nanoseconds{request_time - last_boot_time_}.count();
    if (boot.max_watermark_ns >=
            add_time_offset(last_boot_->max_watermark_ns, elapsed_ns - kMaxAgeVariationNs) &&
        last_boot_->max_watermark_ns != stamp_format::kNoTimeNs) {
      add_boot(boot);
    }
  }
  last_boot_ = boot;
  last_boot_time_ = request_time;
}

std::vector<StreamInterval> RollbackDetector::list_unproved_gaps(
    const StampIndex& listing, std::int64_t poll_interval_ns) const {
  std::vector<StreamInterval> gaps;
  for (auto boot = listing.boots.begin(); boot != listing.boots.end(); ++boot) {
    const StreamInterval gap{
        add_time_offset(boot->unclosed_watermark_ns, -kMaxPublicationDelayNs - poll_interval_ns),
        boot->first_watermark_ns};
    const auto proves_end = [&](const ObservedBoot& observed) {
      return observed.max_watermark_ns >= gap.begin_ns &&
             std::ranges::count(boot, listing.boots.end(), observed.boot_key,
                                &HostBoot::boot_key) == 0;
    };
    if (boot->unclosed_watermark_ns != stamp_format::kNoTimeNs && gap.begin_ns < gap.end_ns &&
        (boot->follows_unlisted_boot || std::ranges::none_of(boots_, proves_end))) {
      gaps.push_back(gap);
    }
  }
  return gaps;
}

bool RollbackDetector::Observation::check_older_listing(const StampIndex& current) {
  first_stale_number = first_stale_number.value_or(current.sequence_number);
  if (current.sequence_number <= *first_stale_number) {
    return false;
  }
  needs_nonce = true;
  // No cache has an older listing with a later watermark.
  return listing.nonce == 0 || current.watermark_ns > listing.watermark_ns;
}

bool RollbackDetector::Observation::check_later_listing(const StampIndex& current) const {
  const std::uint32_t nonce = listing.nonce != 0 ? current.find_nonce(listing.sequence_number) : 0;
  return current.find_run_id(listing.sequence_number).value_or(listing.run_id) != listing.run_id ||
         (nonce != 0 ? nonce != listing.nonce : needs_nonce);
}

Result<> RollbackDetector::check_listing(const StampIndex& listing, SteadyTime request_time,
                                         SteadyTime now) {
  const std::uint64_t index_id = listing.version.index_id;
  const std::uint64_t number = listing.sequence_number;
  std::uint64_t expected_number = 0;
  bool has_unlisted_run = false;
  bool has_listed_run = false;
  for (Observation& observation : observations_) {
    const ObservedListing& observed = observation.listing;
    if (observed.index_id != index_id) {
      continue;
    }
    bool is_lost = false;
    if (observed.sequence_number <= number) {
      const std::optional<std::uint32_t> run_id = listing.find_run_id(observed.sequence_number);
      is_lost = observation.check_later_listing(listing);
      observation.needs_nonce = false;
      has_listed_run = has_listed_run || run_id.has_value();
      has_unlisted_run = has_unlisted_run || (!run_id && observed.run_id != 0);
    } else if (observation.time < request_time) {
      is_lost = observation.check_older_listing(listing);
      expected_number = std::max(expected_number, observed.sequence_number);
    }
    if (is_lost) {
      add_rollback(observed);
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
  // The index is not rejected for this, because a peer may have followed it through those runs.
  if (has_unlisted_run && !has_listed_run) {
    return make_input_error(
        "the host's publisher has had over {} runs since a merger read it, so its disk may have "
        "been rolled back: delete {} on the host and restart its publisher",
        listing.runs.size(), kIndexDirectoryName);
  }
  // Before version 3, a power loss can undo the newest listing.
  const std::uint64_t durable_number =
      listing.boots.empty() ? std::max<std::uint64_t>(number, 1) - 1 : number;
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
  add_listing({index_id, listing.find_run_id(durable_number).value_or(0), durable_number,
               listing.watermark_ns, listing.find_nonce(durable_number)},
              now);
  const HostBoot boot = listing.boots.empty() ? HostBoot{} : listing.boots.back();
  observe_watermark({boot.boot_key, std::max(listing.watermark_ns, boot.max_writer_watermark_ns)},
                    request_time);
  remove_unneeded_boots(listing);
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
  for (const ObservedBoot& boot : observations.boots) {
    add_boot(boot);
  }
}

SourceObservations RollbackDetector::get_observations() const {
  SourceObservations result{.rejected_index_ids = rejected_index_ids_, .boots = boots_};
  for (const Observation& observation : observations_) {
    result.listings.push_back(observation.listing);
  }
  return result;
}

}  // namespace curlew
