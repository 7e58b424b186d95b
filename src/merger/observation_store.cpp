#include "merger/observation_store.h"

#include <algorithm>

namespace curlew {

void ObservationStore::add_observations(const StreamObservations& observations) {
  for (const auto& [name, source_observations] : observations.sources) {
    if (const auto source = std::ranges::lower_bound(sources_, name, {}, &StreamSource::name);
        source != sources_.end() && source->name == name) {
      source_set_.add_observations(source - sources_.begin(), source_observations);
    }
  }
}

Result<> ObservationStore::save_observations() {
  const std::scoped_lock lock(mutex_);
  StreamObservations current;
  current.sources.reserve(sources_.size());
  for (std::size_t index = 0; index < sources_.size(); ++index) {
    current.sources.push_back({sources_[index].name, source_set_.get_observations(index)});
  }
  if (current != saved_) {
    CURLEW_RETURN_IF_ERROR(store_.write_observations(current));
    saved_ = std::move(current);
  }
  return {};
}

}  // namespace curlew
