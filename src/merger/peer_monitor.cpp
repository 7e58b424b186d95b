#include "merger/peer_monitor.h"

#include "merger/stream_start.h"

namespace curlew {

Result<> PeerMonitor::fetch_settings(std::size_t merger_index, const MergerStatus* status) {
  const auto version = status != nullptr ? std::pair(status->run_id, status->settings_count)
                                         : std::pair<std::uint64_t, std::uint64_t>{};
  if (settings_versions_[merger_index] == version) {
    return {};
  }
  const Result<StreamSettings> settings = context_.peers->fetch_settings(merger_index);
  if (!settings && status != nullptr) {
    return tl::unexpected(settings.error());
  }
  settings_versions_[merger_index] = version;
  const std::scoped_lock lock(state_.mutex);
  state_.tracker->observe_peer(merger_index,
                               settings && settings->grid == context_.grid ? &*settings : nullptr);
  state_.tracker->update_scheduler(*state_.scheduler);
  const SourceRecord* record =
      state_.tracker->get_settings().table.find_differing_record(state_.options.sources);
  state_.log.report_condition(
      "--sources", record == nullptr ? ""
                                     : fmt::format("the stream has another line for {}, so slices "
                                                   "may wait for that source",
                                                   record->name));
  return {};
}

Result<> PeerMonitor::poll_peers() {
  std::vector<MergerSet::Status> statuses = context_.peers->poll_statuses(context_.grid);
  std::vector<bool> has_run(statuses.size(), true);
  for (std::size_t index = 0; index < statuses.size(); ++index) {
    if (MergerSet::Status& status = statuses[index]; status) {
      status = fetch_settings(index, &*status).map([&status] { return *status; });
    } else if (has_run[index] = context_.peers->has_run(index); !has_run[index]) {
      CURLEW_RETURN_IF_ERROR(fetch_settings(index, nullptr));
    }
  }
  std::unique_lock lock(state_.mutex);
  if (state_.is_stopping) {
    return {};  // The reads were cancelled.
  }
  state_.tracker->update_scheduler(*state_.scheduler);
  const StreamSettings& settings = state_.tracker->get_settings();
  if (const auto index = settings.is_refilling
                             ? find_overriding_peer(state_.options, settings,
                                                    context_.peers->get_statuses(std::nullopt))
                             : std::nullopt) {
    return make_failure("merger {} has another slice length, which the next start adopts", *index);
  }
  state_.log.report_condition(
      "past slices", settings.unconfirmed_end_slice <= settings.first_slice
                         ? ""
                         : "they wait for the unreachable peers, because only the peers know which "
                           "sources the stream has had");
  std::map<std::size_t, std::vector<RunningSlice>> copied_slices;
  for (std::size_t index = 0; index < statuses.size(); ++index) {
    if (const MergerSet::Status& status = statuses[index]; index != state_.options.merger_index) {
      state_.scheduler->observe_peer(index, status ? &*status : nullptr, has_run[index]);
      report_peer(index, status);
      copied_slices.emplace(index, select_copied_slices(index, status));
    }
  }
  state_.job_condition.notify_one();
  lock.unlock();
  for (const auto& [index, slices] : copied_slices) {
    context_.copier->observe_outputs(context_.peers->get_transport(index), *context_.store, slices);
  }
  return {};
}

std::vector<RunningSlice> PeerMonitor::select_copied_slices(std::size_t merger_index,
                                                            const MergerSet::Status& status) const {
  std::vector<RunningSlice> slices;
  if (status && state_.scheduler->get_peers().is_available(merger_index)) {
    std::ranges::copy_if(status->running_slices, std::back_inserter(slices),
                         [this](const RunningSlice& slice) {
                           return state_.scheduler->is_holder(slice.slice_index);
                         });
  }
  return slices;
}

void PeerMonitor::report_peer(std::size_t merger_index, const MergerSet::Status& status) {
  const PeerTracker& peers = state_.scheduler->get_peers();
  std::string problem;
  if (!status) {
    problem = status.error().message;
  } else if (!peers.is_compatible(merger_index, *status)) {
    problem = fmt::format("it runs as merger {} of {}, so its slices are taken over",
                          status->merger_index, status->merger_count);
  } else if (!peers.is_available(merger_index)) {
    problem = "it has stopped or lost its sources, so its slices are taken over";
  }
  state_.log.report_condition(fmt::format("merger {}", merger_index), problem);
}

void PeerMonitor::fetch_observations(std::size_t merger_index) {
  if (const std::scoped_lock lock(state_.mutex);
      !state_.scheduler->get_peers().is_reachable(merger_index)) {
    return;
  }
  const auto observations = context_.peers->fetch_observations(merger_index);
  if (observations) {
    context_.observations->add_observations(*observations);
  }
  if (const std::scoped_lock lock(state_.mutex); !state_.is_stopping) {
    state_.log.report_condition(fmt::format("observations of merger {}", merger_index),
                                observations ? "" : observations.error().message);
  }
}

Result<> PeerMonitor::exchange_observations() {
  if (const std::size_t peer_count = state_.options.merger_locations.size() - 1; peer_count > 0) {
    fetch_observations((state_.options.merger_index + 1 + exchange_count_++ % peer_count) %
                       (peer_count + 1));
  }
  return context_.observations->save_observations();
}

}  // namespace curlew
