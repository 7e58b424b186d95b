// The members of Host that save the calibration.

#include <fmt/format.h>

#include "common/duration_text.h"
#include "host/host_state.h"

namespace curlew {

void Host::State::record_distrust() {
  is_contradiction_recorded = timekeeper.is_contradicted();
  Calibration record;
  record.servers = servers.save_servers(identities.get_servers());
  record.distrusted_servers = servers.list_former_distrust();
  record.epochs = recorded_epochs = timekeeper.get_epochs();
  record.ceiling = confirmed_ceiling;
  record.leap_state = timekeeper.get_leap_state();
  record.is_contradicted = timekeeper.is_contradicted();
  Bytes bytes;
  encode_calibration(record, bytes);
  actions.write_distrust_record(bytes);
  record_settings();
}

void Host::State::record_settings() {
  Calibration record;
  get_assumptions().store_record(record);
  for (SavedServer& server : record.servers) {
    server.identity.path_address.clear();
    server.identity.destinations.clear();
  }
  Bytes bytes;
  encode_calibration(record, bytes);
  if (bytes != settings_record) {
    settings_record = std::move(bytes);
    actions.write_settings_record(settings_record);
  }
}

bool Host::State::has_state_to_save() const {
  // Until the page answers, the stored calibration is at least as good as a new one.
  return progress.first_published_rate || timekeeper.is_serving_inherited_segment();
}

void Host::State::save_changed_settings() {
  if (has_state_to_save()) {
    save_scheduler.request_immediate_save(timekeeper.get_counter_time());
  }
}

bool Host::State::start_save() {
  if (save_scheduler.is_saving() || !has_state_to_save()) {
    return false;
  }
  save_scheduler.record_save_start(timekeeper.get_counter_time());
  ++calibration.sequence;
  const UnixTime previous_ceiling = calibration.ceiling;
  if (actions.needs_save_contents()) {
    get_assumptions().store_record(calibration);
    calibration.distrusted_servers = servers.list_former_distrust();
    const std::vector<SourceDiagnostics> sources = timekeeper.get_sources();
    for (std::size_t index = 0; index < sources.size(); ++index) {
      const SourceVerdict verdict = sources[index].verdict;
      calibration.servers[index].is_accepted =
          verdict == SourceVerdict::kAccepted || verdict == SourceVerdict::kOutlier;
    }
    timekeeper.save_state(calibration, encoded_calibration);
  } else {
    timekeeper.update_calibration(calibration);
    encoded_calibration = Bytes();
  }
  needs_second_save =
      needs_second_save ||
      (previous_ceiling > UnixTime{} && calibration.ceiling - previous_ceiling > kCeilingLead / 2);
  actions.start_save(encoded_calibration);
  return true;
}

void Host::State::handle_save_deadline(CounterTime now) {
  if (save_scheduler.is_saving()) {
    alarms.raise_alarm(AlarmKind::kSaveStalled,
                       fmt::format("a calibration save has not completed within {}",
                                   format_duration(SaveScheduler::kSaveInterval)));
    save_scheduler.request_early_save();
  }
  if (!start_save()) {
    save_scheduler.restart_interval(now);
  }
}

void Host::handle_save_result(const SaveResult& save, CounterTicks now) {
  State& state = *state_;
  const CounterTime counter_time = state.advance_counter(now);
  state.save_scheduler.record_save_end();
  state.alarms.clear_alarm(AlarmKind::kSaveStalled);
  if (save.is_ceiling_durable) {
    state.timekeeper.record_durable_ceiling(state.calibration.ceiling);
    if (state.settings.guards.requires_durable_ceiling && state.actions.needs_save_contents()) {
      state.confirmed_ceiling = state.calibration.ceiling;
      state.record_distrust();
    }
  }
  if (!save.result) {
    ++state.progress.failed_save_count;
    state.alarms.raise_alarm(AlarmKind::kSaveFailed, save.result.error().message);
    return;
  }
  state.progress.saved_calibration = {state.calibration.sequence, state.calibration.rate};
  state.last_save_end = counter_time;
  state.alarms.clear_alarm(AlarmKind::kSaveFailed);
  // The first answer causes an extra save, and an operator must have time to see a rejection.
  if (!state.save_scheduler.is_extra_save() || state.is_load_pending) {
    state.alarms.clear_alarm(AlarmKind::kCalibrationRejected);
  }
  if (std::exchange(state.needs_second_save, false)) {
    state.save_scheduler.request_immediate_save(counter_time);
  }
}

bool Host::request_save(CounterTicks now) {
  state_->advance_counter(now);
  return state_->start_save();
}

}  // namespace curlew
