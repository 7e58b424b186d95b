#include "host/host.h"

#include <algorithm>
#include <iterator>

#include "common/machine_id.h"
#include "common/min_max.h"
#include "host/host_state.h"

namespace curlew {
namespace {

std::vector<SavedServer> get_saved_servers(const ResumePlan& plan) {
  return plan.calibration != nullptr ? plan.calibration->servers : std::vector<SavedServer>{};
}

Calibration read_distrust_record(const HostSettings& settings) {
  return decode_calibration(settings.distrust_record).value_or(Calibration{});
}

std::optional<BoundAssumptions> read_settings_record(ByteView bytes) {
  return BoundAssumptions::load_record(decode_calibration(bytes).value_or(Calibration{}));
}

/// The record and the calibration may each be the newer one, so both apply.
std::vector<SavedServer> get_known_servers(const HostSettings& settings, const ResumePlan& plan) {
  std::vector<SavedServer> servers = get_saved_servers(plan);
  if (plan.calibration != nullptr) {
    std::ranges::copy(plan.calibration->distrusted_servers, std::back_inserter(servers));
  }
  const Calibration record = read_distrust_record(settings);
  std::ranges::copy(record.servers, std::back_inserter(servers));
  std::ranges::copy(record.distrusted_servers, std::back_inserter(servers));
  return servers;
}

/// Without a calibration, the page's record has the addresses of names that have not resolved yet.
std::vector<SavedServer> get_previous_servers(const HostSettings& settings,
                                              const ResumePlan& plan) {
  if (plan.calibration != nullptr || !settings.settings_record) {
    return get_saved_servers(plan);
  }
  return read_settings_record(*settings.settings_record).value_or(BoundAssumptions{}).servers;
}

ServerIdentities restore_identities(const HostSettings& settings, const ResumePlan& plan) {
  std::vector<ServerIdentity> identities;
  std::ranges::transform(get_previous_servers(settings, plan), std::back_inserter(identities),
                         &SavedServer::identity);
  if (!plan.is_same_counter_run) {
    for (ServerIdentity& identity : identities) {
      identity.destinations.clear();
    }
  }
  return ServerIdentities(std::move(identities));
}

/// Returns why saved state was not used, or an empty string if there is nothing to report.
std::string describe_rejected_state(const LoadedCalibrations& calibrations, const ResumePlan& plan,
                                    bool is_restored) {
  if (is_restored || calibrations.generations.empty()) {
    return calibrations.errors.empty() ? "" : calibrations.errors.front();
  }
  if (plan.calibration == nullptr) {
    return "the calibration is from another machine";
  }
  if (plan.has_outdated_rate()) {
    return "the calibration is from before a disruption of the counter";
  }
  return plan.is_same_oscillator ? "the estimator rejected the calibration's state"
                                 : "the calibration is for another counter source or frequency";
}

}  // namespace

Host::State::State(const HostSettings& host_settings, const ResumePlan& plan,
                   PageWriter& page_writer, NonceSource& host_nonce_source,
                   HostActions& host_actions, CounterTicks now)
    : settings(complete_settings(host_settings)),
      actions(host_actions),
      nonce_source(host_nonce_source),
      servers(settings, get_known_servers(settings, plan)),
      identities(restore_identities(settings, plan)),
      saved_state_indexes(assign_servers()),
      poll_scheduler(settings.servers.size(), settings.poll_interval, settings.seed,
                     CounterScale(plan.ticks_per_second).to_counter_time(now)),
      save_scheduler(settings.seed, CounterScale(plan.ticks_per_second).to_counter_time(now)),
      next_review(CounterScale(plan.ticks_per_second).to_counter_time(now) + kFirstReviewDelay),
      alarms(host_actions),
      timekeeper(settings, plan, identities.get_votes(), saved_state_indexes, page_writer,
                 host_actions, alarms, now) {}

Duration Host::State::get_timer_delay() const {
  return select_min(select_min(poll_scheduler.get_next_due(), save_scheduler.get_deadline()),
                    select_min(timekeeper.get_next_timer(), leap_poll_counter)) -
         timekeeper.get_counter_time();
}

void Host::State::handle_counter_discontinuity(Duration suspended_duration, CounterTicks now,
                                               Duration idle_duration) {
  timekeeper.handle_counter_discontinuity(suspended_duration, now,
                                          std::max(idle_duration, get_timer_delay()));
  servers.handle_counter_discontinuity();
  next_review = {};
  leap_poll_counter = CounterTime::max();
  poll_scheduler.start_burst(timekeeper.get_counter_time());
  save_scheduler.restart_interval(timekeeper.get_counter_time());
}

void Host::State::review_sources(CounterTime now) {
  next_review = now + kReviewInterval;
  servers.review_verdicts(timekeeper.get_sources(), now);
  update_declaration_alarm();
  expire_destinations(now);
  update_duplicate_alarm();
  schedule_leap_poll(now);
}

Host::Host(const HostSettings& settings, const LoadedCalibrations& calibrations,
           PageWriter& page_writer, NonceSource& nonce_source, HostActions& actions,
           CounterTicks now) {
  const Calibration distrust_record = read_distrust_record(settings);
  ResumePlan plan = make_resume_plan(settings.counter_identity, calibrations, now);
  plan.epochs = distrust_record.epochs.value_or(
      plan.calibration != nullptr ? plan.get_saved_epochs() : StateEpochs{});
  plan.confirmed_ceiling = distrust_record.ceiling;
  state_ = std::make_unique<State>(settings, plan, page_writer, nonce_source, actions, now);
  state_->confirmed_ceiling = plan.confirmed_ceiling;
  state_->apply_identities();

  Calibration& calibration = state_->calibration;
  calibration.counter_identity = settings.counter_identity;
  calibration.counter_identity.machine_id =
      get_calibration_machine_id(settings.counter_identity.machine_id);
  calibration.counter_identity.nominal_ticks_per_second = plan.ticks_per_second;
  for (const Calibration& generation : calibrations.generations) {
    calibration.sequence = std::max(calibration.sequence, generation.sequence);
  }
  if (plan.calibration != nullptr) {
    calibration.ceiling = plan.calibration->ceiling;
  }
  const bool is_restored = state_->timekeeper.has_restored_estimator();
  if (is_restored) {
    state_->progress.loaded_calibration = {plan.calibration->sequence, plan.calibration->rate};
  }
  state_->pending_rejection_message = describe_rejected_state(calibrations, plan, is_restored);
  state_->is_load_pending = calibrations.is_pending;
  const std::optional<BoundAssumptions> saved =
      plan.calibration != nullptr ? BoundAssumptions::load_record(*plan.calibration) : std::nullopt;
  state_->check_assumptions(saved,
                            settings.settings_record
                                ? read_settings_record(*settings.settings_record)
                                : saved.value_or(state_->get_assumptions()),
                            state_->saved_state_indexes);
  state_->timekeeper.restore_leap_cancellation(distrust_record.leap_state);
  if (distrust_record.is_contradicted ||
      (plan.calibration != nullptr && plan.calibration->is_contradicted)) {
    state_->timekeeper.restore_contradiction();
  }
}

Host::~Host() = default;

bool Host::has_outdated_page(const HostSettings& host_settings) {
  const std::optional<BoundAssumptions> record =
      read_settings_record(host_settings.settings_record.value_or(Bytes{}));
  if (!record) {
    return false;
  }
  const HostSettings settings = State::complete_settings(host_settings);
  ServerIdentities identities = restore_identities(settings, {});
  std::ignore = identities.assign_servers(settings.make_identities(), settings.tolerated_liars);
  ServerSet servers(settings, record->servers);
  servers.set_identities(identities.get_servers());
  BoundAssumptions current = State::make_assumptions(settings, servers, identities);
  // If at most as many of a longer list lie, the page's proof still holds.
  current.servers.resize(std::min(current.servers.size(), record->servers.size()));
  return !record->has_same_settings(current) || !record->has_same_machines(current);
}

CounterTicks Host::get_next_timer() const {
  const Timekeeper& timekeeper = state_->timekeeper;
  return timekeeper.get_counter_ticks() +
         timekeeper.get_scale().to_ticks(state_->get_timer_delay());
}

void Host::handle_timer(CounterTicks now) {
  State& state = *state_;
  const CounterTime counter_time = state.advance_counter(now);
  // Requests come first, so that no computation lies between `now` and their departure.
  while (state.poll_scheduler.get_next_due() <= counter_time) {
    state.send_request(state.poll_scheduler.take_due_poll(counter_time), now, counter_time);
  }
  if (!state.pending_rejection_message.empty()) [[unlikely]] {
    state.alarms.raise_alarm(AlarmKind::kCalibrationRejected,
                             std::exchange(state.pending_rejection_message, {}));
  }
  state.timekeeper.handle_timer();
  state.observe_timekeeper();
  if (counter_time >= select_min(state.next_review, state.leap_poll_counter)) {
    state.review_sources(counter_time);
  }
  if (counter_time >= state.save_scheduler.get_deadline()) {
    state.handle_save_deadline(counter_time);
  }
}

void Host::handle_counter_discontinuity(Duration suspended_duration, CounterTicks now,
                                        Duration idle_duration) {
  state_->handle_counter_discontinuity(suspended_duration, now, idle_duration);
  state_->observe_timekeeper();
}

void Host::end_estimate_since(CounterTicks begin_counter) {
  state_->timekeeper.end_estimate_since(begin_counter);
}

void Host::handle_counter_disruption(CounterTicks begin_counter, CounterTicks now,
                                     Duration idle_duration) {
  state_->alarms.clear_alarm(AlarmKind::kCounterDiscontinuity);
  state_->alarms.raise_alarm(AlarmKind::kCounterDiscontinuity,
                             "VMClock reported a disruption of the counter");
  state_->handle_counter_discontinuity(Duration::zero(), now, idle_duration);
  state_->timekeeper.handle_counter_disruption(state_->settings, begin_counter);
  state_->observe_timekeeper();
}

bool Host::accept_time_jump(const std::string& operator_name, CounterTicks now) {
  state_->advance_counter(now);
  if (!state_->timekeeper.accept_time_jump(operator_name)) {
    return false;
  }
  state_->observe_timekeeper();
  state_->save_scheduler.request_early_save();
  return true;
}

const HostProgress& Host::get_progress() const { return state_->progress; }

const CounterScale& Host::get_counter_scale() const { return state_->timekeeper.get_scale(); }

bool Host::is_server_refusing(std::size_t server_index) const {
  const ServerState& server = state_->servers.get_server(server_index);
  return server.backoff.is_refused() ||
         (server.ptp_source &&
          !server.ptp_source->describe_problem(state_->timekeeper.get_counter_time()).empty());
}

const PollScheduler& Host::get_poll_scheduler() const { return state_->poll_scheduler; }

HostStatus Host::get_status(CounterTicks now) const {
  const CounterTime counter_time = state_->timekeeper.get_scale().to_counter_time(now);
  HostStatus status{.progress = state_->progress,
                    .active_alarms = state_->alarms.get_active_alarms()};
  if (state_->last_save_end) {
    status.last_save_age = std::max(counter_time - *state_->last_save_end, Duration::zero());
  }
  status.servers.resize(state_->servers.get_server_count());
  state_->timekeeper.fill_status(now, status);
  const VoteTable& votes = state_->identities.get_votes();
  ServerMask polled_servers;
  for (std::size_t index = 0; index < status.servers.size(); ++index) {
    status.servers[index].vote_index = votes.vote_indexes[index];
    polled_servers[index] = !state_->servers.get_server(index).is_duplicate;
    state_->servers.fill_status(index, counter_time, status.servers[index]);
    if (const std::string& reason = get_server_identities()[index].shared_vote_reason;
        !reason.empty()) {
      status.servers[index].reason += "; " + reason;
    }
    if (const Duration interval = state_->poll_scheduler.get_poll_interval(index);
        interval < state_->settings.poll_interval ||
        interval > status.servers[index].poll_interval) {
      status.servers[index].poll_interval = interval;
    }
  }
  status.vote_count = votes.count_votes(polled_servers);
  return status;
}

}  // namespace curlew
