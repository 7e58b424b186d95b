#include "merger/state_writer.h"

#include "merger/checkpoint_store.h"

namespace curlew {
namespace {

constexpr std::chrono::milliseconds kHeartbeatInterval{190};
/// The first application of the retention delays the start.
constexpr std::chrono::seconds kMaxExpiryCheckDuration{1};

}  // namespace

Result<> StateWriter::save_settings() {
  std::unique_lock lock(state_.mutex);
  const std::uint64_t change_count = state_.tracker->get_change_count();
  if (change_count == saved_change_count_) {
    return {};
  }
  StreamSettings settings = state_.tracker->get_settings();
  lock.unlock();
  CURLEW_RETURN_IF_ERROR(context_.store->write_settings(settings));
  // The retention moves the first slice all the time, and the peers need not read that.
  saved_settings_.first_slice = settings.first_slice;
  settings_count_ += settings != saved_settings_ ? 1 : 0;
  saved_settings_ = std::move(settings);
  saved_change_count_ = change_count;
  return {};
}

Result<> StateWriter::publish_status() {
  const std::scoped_lock status_lock(status_mutex_);
  status_time_ = std::chrono::steady_clock::now();
  std::unique_lock lock(state_.mutex);
  SettingsTracker& tracker = *state_.tracker;
  MergerStatus status = state_.scheduler->update_status();
  tracker.set_first_slice(std::min(status.first_slice, tracker.get_settings().first_slice));
  status.is_refilling = tracker.get_settings().is_refilling;
  lock.unlock();
  CURLEW_RETURN_IF_ERROR(save_settings());
  status.settings_count = settings_count_;
  status.progress_count = state_.progress_count;
  context_.outputs->describe_outputs(status.running_slices);
  return context_.store->write_status(status);
}

Result<> StateWriter::publish_heartbeat() {
  {
    const std::scoped_lock status_lock(status_mutex_);
    const std::scoped_lock lock(state_.mutex);
    if (std::chrono::steady_clock::now() < status_time_ + kHeartbeatInterval &&
        !state_.scheduler->has_new_delegation()) {
      return {};
    }
  }
  return publish_status();
}

Result<> StateWriter::replace_checkpoint() {
  std::unique_lock lock(state_.mutex);
  const SchedulerCheckpoint checkpoint = state_.tracker->make_checkpoint(*state_.scheduler);
  lock.unlock();
  // The next run does not repeat the jobs from which the table has learned.
  std::unique_lock status_lock(status_mutex_);
  CURLEW_RETURN_IF_ERROR(save_settings());
  status_lock.unlock();
  CURLEW_RETURN_IF_ERROR(write_checkpoint(context_.store->get_directory(), checkpoint));
  lock.lock();
  state_.scheduler->confirm_checkpoint();
  return {};
}

Result<> StateWriter::save_checkpoint() {
  const std::scoped_lock checkpoint_lock(checkpoint_mutex_);
  return replace_checkpoint();
}

bool StateWriter::needs_checkpoint(std::int64_t slice) {
  const std::scoped_lock lock(state_.mutex);
  return state_.scheduler->needs_checkpoint(slice);
}

Result<> StateWriter::prepare_job(std::int64_t slice) {
  if (!needs_checkpoint(slice)) {
    return {};
  }
  const std::scoped_lock checkpoint_lock(checkpoint_mutex_);
  return needs_checkpoint(slice) ? replace_checkpoint() : Result<>{};
}

Result<> StateWriter::apply_retention() {
  if (!state_.options.retention) {
    return {};
  }
  std::unique_lock status_lock(status_mutex_);
  std::unique_lock lock(state_.mutex);
  const std::int64_t first_slice = state_.scheduler->get_oldest_used_slice();
  state_.tracker->set_first_slice(
      std::max(first_slice, state_.tracker->get_settings().first_slice));
  lock.unlock();
  status_lock.unlock();
  // Neither a reader nor a later run with a longer retention must take the removed slices for lost.
  // If the disk is full, the next status repeats these writes.
  std::ignore = publish_status();
  const bool is_nearly_full = context_.store->is_nearly_full();
  const SteadyTime deadline = std::chrono::steady_clock::now() + kMaxExpiryCheckDuration;
  return context_.store->remove_expired_slices(first_slice, [&](const auto& directory) {
    return is_nearly_full || expiry_guard_.can_remove_group(directory, deadline);
  });
}

}  // namespace curlew
