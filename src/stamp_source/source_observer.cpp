#include "stamp_source/source_observer.h"

#include <algorithm>

namespace curlew {

void SourceObserver::register_index(std::size_t source_index, std::uint64_t index_id) {
  if (auto& indexes = index_sources_[index_id];
      !names_.empty() && std::ranges::count(indexes, source_index) == 0) {
    indexes.push_back(source_index);
  }
}

Result<std::vector<StreamInterval>> SourceObserver::check_listing(std::size_t source_index,
                                                                  const StampIndex& listing,
                                                                  SteadyTime request_time) {
  const std::uint64_t index_id = listing.version.index_id;
  const std::scoped_lock lock(mutex_);
  Source& source = sources_[source_index];
  source.served_index_id = index_id;
  for (const std::size_t other_index : index_sources_[index_id]) {
    // Two mergers may each have accepted one of the names. Both then fail until one line changes.
    if (const Source& other = sources_[other_index];
        other_index != source_index && other.detector.follows_index(index_id) &&
        (other.served_index_id == index_id || !source.detector.follows_index(index_id))) {
      return make_input_error(
          "its location has the index of source {}: correct one of the two lines, or delete {} on "
          "a cloned host and restart its publisher",
          names_[other_index], kIndexDirectoryName);
    }
  }
  CURLEW_RETURN_IF_ERROR(
      source.detector.check_listing(listing, request_time, std::chrono::steady_clock::now()));
  register_index(source_index, index_id);
  return source.detector.list_unproved_gaps(listing, poll_interval_ns_);
}

void SourceObserver::add_observations(std::size_t source_index,
                                      const SourceObservations& observations) {
  const std::scoped_lock lock(mutex_);
  sources_.at(source_index)
      .detector.add_observations(observations, std::chrono::steady_clock::now());
  for (const ObservedListing& listing : observations.listings) {
    register_index(source_index, listing.index_id);
  }
}

std::optional<IndexPosition> SourceObserver::get_rollback(std::size_t source_index) {
  const std::scoped_lock lock(mutex_);
  return sources_.at(source_index).detector.get_rollback();
}

SourceObservations SourceObserver::get_observations(std::size_t source_index) {
  const std::scoped_lock lock(mutex_);
  return sources_.at(source_index).detector.get_observations();
}

}  // namespace curlew
