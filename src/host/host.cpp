#include "host/host.h"

#include <fmt/format.h>

#include <algorithm>
#include <iterator>

#include "common/duration_text.h"
#include "common/min_max.h"
#include "estimator/bound/fault_model.h"
#include "host/bound_assumptions.h"
#include "host/save_scheduler.h"
#include "host/server_set.h"
#include "host/timekeeper.h"

namespace curlew {
namespace {

/// The estimator's diagnostics cost too much for the packet path, so a timer reviews them.
constexpr Duration kReviewInterval = std::chrono::seconds{10};
constexpr Duration kFirstReviewDelay = std::chrono::seconds{1};

int get_leap_direction(LeapIndicator leap) {
  return (leap == LeapIndicator::kInsertSecond ? 1 : 0) -
         (leap == LeapIndicator::kDeleteSecond ? 1 : 0);
}

std::vector<SavedServer> get_saved_servers(const ResumePlan& plan) {
  return plan.calibration != nullptr ? plan.calibration->servers : std::vector<SavedServer>{};
}

ServerIdentities restore_identities(const ResumePlan& plan) {
  std::vector<ServerIdentity> identities;
  std::ranges::transform(get_saved_servers(plan), std::back_inserter(identities),
                         &SavedServer::identity);
  return {std::move(identities),
          plan.calibration != nullptr ? plan.calibration->tolerated_liar_count : 0U};
}

StateIndexes assign_servers(const HostSettings& settings, ServerIdentities& identities) {
  std::vector<ServerIdentity> servers;
  std::ranges::transform(settings.servers, std::back_inserter(servers),
                         &ServerSettings::make_identity);
  return identities.assign_servers(std::move(servers), settings.tolerated_liars);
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
  return plan.is_same_oscillator ? "the estimator rejected the calibration's state"
                                 : "the calibration is for another counter source or frequency";
}

}  // namespace

struct Host::State {
  State(const HostSettings& host_settings, const ResumePlan& plan, PageWriter& page_writer,
        NonceSource& host_nonce_source, HostActions& host_actions, CounterTicks now)
      : settings(host_settings),
        actions(host_actions),
        nonce_source(host_nonce_source),
        servers(settings, get_saved_servers(plan)),
        identities(restore_identities(plan)),
        saved_state_indexes(assign_servers(settings, identities)),
        poll_scheduler(settings.servers.size(), settings.poll_interval, settings.seed,
                       CounterScale(plan.ticks_per_second).to_counter_time(now)),
        save_scheduler(settings.seed, CounterScale(plan.ticks_per_second).to_counter_time(now)),
        next_review(CounterScale(plan.ticks_per_second).to_counter_time(now) + kFirstReviewDelay),
        alarms(host_actions),
        timekeeper(settings, plan, identities.get_votes(), saved_state_indexes, page_writer,
                   host_actions, alarms, now) {}

  /// Every event starts here.
  CounterTime advance_counter(CounterTicks now) {
    if (!timekeeper.advance_counter(now)) {
      handle_counter_discontinuity(Duration::zero(), now);
    }
    return timekeeper.get_counter_time();
  }

  void handle_counter_discontinuity(Duration suspended_duration, CounterTicks now) {
    timekeeper.handle_counter_discontinuity(suspended_duration, now);
    servers.handle_counter_discontinuity();
    next_review = {};
    poll_scheduler.start_burst(timekeeper.get_counter_time());
    save_scheduler.restart_interval(timekeeper.get_counter_time());
  }

  /// Call after each event that may have published an estimate.
  void observe_timekeeper() {
    progress.first_published_rate = timekeeper.get_first_published_rate();
    if (timekeeper.get_declaration_monitor().take_state_change()) [[unlikely]] {
      record_declarations();
    }
  }

  void send_request(const DuePoll& poll, CounterTicks now, CounterTime counter_time) {
    ServerState& server = servers.get_server(poll.server_index);
    if (!poll.is_skipped && servers.admit_request(poll.server_index, poll.kind, counter_time)) {
      if (poll.is_urgent) {
        server.association.skip_interleaved_mode();
      }
      const NtpPacket request = server.association.make_request(now, nonce_source);
      ++progress.request_count;
      const FlowId flow_id = server.poller.start_request(server.association.get_request_count(),
                                                         poll.kind, counter_time);
      actions.send_packet(poll.server_index, flow_id, request.get_bytes());
    }
    poll_scheduler.set_plan(poll.server_index, server.get_poll_plan(), counter_time);
  }

  /// Returns false if the timekeeper drops the measurement.
  bool add_measurement(std::size_t server_index, const Measurement& measurement, CounterTime now) {
    ServerState& server = servers.get_server(server_index);
    // The chrony feed adds an error that no healthy state of the server removes.
    server.root_distance = server.error_limit.limit_error(
        measurement, measurement.is_fed_by_curlew ? std::nullopt : server.settings.max_error, now);
    const CounterScale& scale = timekeeper.get_scale();
    const Exchange exchange{.server_index = server_index,
                            .counter_send = scale.to_counter_time(measurement.counter_send),
                            .server_receive = measurement.server_receive,
                            .server_transmit = measurement.server_transmit,
                            .counter_receive = scale.to_counter_time(measurement.counter_receive),
                            .root_distance = *server.root_distance,
                            .min_delays = server.settings.min_delays};
    // A reply that waited in the socket during a long pause is too old to vote.
    if (now - exchange.counter_send > kLiarWindow) {
      return false;
    }
    if (!server.is_path_confirmed) [[unlikely]] {
      confirm_path(server_index);
    }
    const std::optional<Exchange> continuous_exchange =
        timekeeper.add_exchange(exchange, get_leap_direction(measurement.leap));
    if (!continuous_exchange) {
      return false;
    }
    server.poller.add_exchange(measurement.request_index, *continuous_exchange,
                               timekeeper.get_published_estimate());
    return true;
  }

  void confirm_path(std::size_t server_index) {
    const bool has_other_path = !identities.get_servers()[server_index].path_address.empty();
    const StateIndexes state_indexes = identities.confirm_path(server_index);
    servers.get_server(server_index).is_path_confirmed = true;
    if (has_other_path) {
      timekeeper.reconfigure(settings, identities.get_votes(), state_indexes);
      restore_declarations();
    }
  }

  [[nodiscard]] BoundAssumptions get_assumptions() const {
    return {servers.save_servers(identities.get_servers()), identities.get_votes().liar_count,
            settings.envelope};
  }

  /// Calls `change`, which changes the identity of `server_index` and returns StateIndexes.
  void change_identity(std::size_t server_index, const auto& change, CounterTicks now) {
    advance_counter(now);
    const BoundAssumptions previous = get_assumptions();
    if (const StateIndexes state_indexes = change();
        previous.needs_new_estimator(identities, state_indexes)) {
      timekeeper.reconfigure(settings, identities.get_votes(), state_indexes);
    }
    apply_identities();
    // A lookup that precedes the server's first exchange completes a start or a reload.
    const ServerState& server = servers.get_server(server_index);
    check_assumptions(previous,
                      server.exchange_count == server.exchange_count_at_reload.value_or(0));
  }

  void apply_identities() {
    servers.set_identities(identities.get_servers());
    restore_declarations();
  }

  /// Ends the bound if it may rest on something that no longer holds. If the operator made the
  /// change, a few withdrawn votes can be the last step of a larger correction.
  void check_assumptions(const BoundAssumptions& previous, bool is_correction = true) {
    const std::size_t vote_count = previous.count_withdrawn_votes(settings, identities);
    if (vote_count == 0) {
      return;
    }
    if (withdrawal_counter.add_votes(vote_count, timekeeper.get_counter_time()) >
        previous.tolerated_liar_count) {
      timekeeper.withdraw_bound();
    } else if (is_correction) {
      timekeeper.reacquire_bound();
    }
    save_scheduler.request_early_save();
  }

  /// Call after the timekeeper is created or reconfigured, and after a change of address.
  void restore_declarations() {
    for (std::size_t index = 0; index < servers.get_server_count(); ++index) {
      const ServerState& server = servers.get_server(index);
      timekeeper.get_declaration_monitor().restore_state(index, server.settings.min_delays,
                                                         server.declaration_state);
    }
  }

  void record_declarations() {
    for (std::size_t index = 0; index < servers.get_server_count(); ++index) {
      servers.get_server(index).declaration_state =
          timekeeper.get_declaration_monitor().get_state(index);
    }
    save_scheduler.request_early_save();
    update_declaration_alarm();
  }

  void update_declaration_alarm() {
    std::vector<std::string_view> names;
    for (std::size_t index = 0; index < servers.get_server_count(); ++index) {
      if (servers.get_server(index).declaration_state != DeclarationState::kTrusted) {
        names.emplace_back(settings.servers[index].name);
      }
    }
    if (names.empty()) {
      alarms.clear_alarm(AlarmKind::kDeclarationDisproved);
    } else {
      alarms.raise_alarm(AlarmKind::kDeclarationDisproved,
                         fmt::format("measurements contradict the declared minimum delays, which "
                                     "are now ignored, for {}",
                                     fmt::join(names, ", ")));
    }
  }

  void review_sources(CounterTime now) {
    next_review = now + kReviewInterval;
    servers.review_verdicts(timekeeper.get_sources(), now);
    update_declaration_alarm();
  }

  bool start_save() {
    // Until the first publication, the stored calibration is at least as good as a new one.
    if (save_scheduler.is_saving() || !progress.first_published_rate) {
      return false;
    }
    save_scheduler.record_save_start(timekeeper.get_counter_time());
    ++calibration.sequence;
    calibration.servers = servers.save_servers(identities.get_servers());
    calibration.tolerated_liar_count = static_cast<std::uint8_t>(identities.get_votes().liar_count);
    calibration.envelope = settings.envelope;
    timekeeper.save_state(calibration, encoded_calibration);
    actions.start_save(encoded_calibration);
    return true;
  }

  void handle_save_deadline(CounterTime now) {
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

  HostSettings settings;
  HostActions& actions;
  NonceSource& nonce_source;
  ServerSet servers;
  ServerIdentities identities;
  /// For the constructor of `timekeeper`.
  StateIndexes saved_state_indexes;
  PollScheduler poll_scheduler;
  SaveScheduler save_scheduler;
  CounterTime next_review;
  /// Raised by the first timer, because the constructor calls no action.
  std::string pending_rejection_message;
  HostProgress progress;
  AlarmSet alarms;
  Timekeeper timekeeper;
  std::optional<CounterTime> last_save_end;
  WithdrawalCounter withdrawal_counter;
  /// The latest save. Its buffers are reused.
  Calibration calibration;
  Bytes encoded_calibration;
};

Host::Host(const HostSettings& settings, const LoadedCalibrations& calibrations,
           PageWriter& page_writer, NonceSource& nonce_source, HostActions& actions,
           CounterTicks now) {
  const ResumePlan plan = make_resume_plan(settings.counter_identity, calibrations, now);
  state_ = std::make_unique<State>(settings, plan, page_writer, nonce_source, actions, now);
  state_->apply_identities();

  Calibration& calibration = state_->calibration;
  calibration.counter_identity = settings.counter_identity;
  calibration.counter_identity.nominal_ticks_per_second = plan.ticks_per_second;
  for (const Calibration& generation : calibrations.generations) {
    calibration.sequence = std::max(calibration.sequence, generation.sequence);
  }
  const bool is_restored = state_->timekeeper.has_restored_estimator();
  if (is_restored) {
    state_->progress.loaded_calibration = {plan.calibration->sequence, plan.calibration->rate};
  }
  state_->pending_rejection_message = describe_rejected_state(calibrations, plan, is_restored);
  if (settings.page_settings_counter &&
      (!plan.is_same_counter_run || *settings.page_settings_counter > now ||
       plan.calibration->saved_counter <
           state_->timekeeper.get_scale().to_counter_time(*settings.page_settings_counter))) {
    state_->timekeeper.withdraw_bound();
  } else if (plan.is_same_counter_run && plan.calibration->envelope) {
    // Version 1 has no envelope, and no addresses to compare.
    const Calibration& saved = *plan.calibration;
    state_->check_assumptions({saved.servers, saved.tolerated_liar_count, *saved.envelope});
  }
}

Host::~Host() = default;

CounterTicks Host::get_next_timer() const {
  const Timekeeper& timekeeper = state_->timekeeper;
  const CounterTime deadline = select_min(
      select_min(state_->poll_scheduler.get_next_due(), state_->save_scheduler.get_deadline()),
      timekeeper.get_next_timer());
  return timekeeper.get_counter_ticks() +
         timekeeper.get_scale().to_ticks(deadline - timekeeper.get_counter_time());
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
  if (counter_time >= state.next_review) {
    state.review_sources(counter_time);
  }
  if (counter_time >= state.save_scheduler.get_deadline()) {
    state.handle_save_deadline(counter_time);
  }
}

void Host::handle_packet(std::size_t server_index, ByteView packet, CounterTicks receive_counter,
                         CounterTicks now, std::optional<CounterTicks> transmit_counter) {
  State& state = *state_;
  const CounterTime counter_time = state.advance_counter(now);
  ServerState& server = state.servers.get_server(server_index);
  ReplyResult reply = server.association.process_reply(packet, receive_counter, transmit_counter);
  state.servers.reject_timing_loop(server_index, reply, counter_time);
  if (reply.status == ReplyStatus::kMeasured) {
    if (state.add_measurement(server_index, reply.measurement, counter_time)) {
      ++state.progress.exchange_count;
      state.observe_timekeeper();
    } else {
      reply.status = ReplyStatus::kInvalidTimestamp;
    }
  }
  state.progress.dropped_packet_count += is_drop_reason(reply.status) ? 1 : 0;
  state.servers.record_reply(server_index, reply, counter_time);
  const CounterScale& scale = state.timekeeper.get_scale();
  const std::optional<CounterTime> transmit_time =
      transmit_counter ? std::optional{scale.to_counter_time(*transmit_counter)} : std::nullopt;
  if (!is_drop_reason(reply.status) &&
      server.poller.record_reply(reply.measurement.answered_request_index, transmit_time,
                                 scale.to_counter_time(receive_counter))) {
    state.poll_scheduler.schedule_follow_up(server_index, counter_time);
  }
  state.poll_scheduler.set_plan(server_index, server.get_poll_plan(), counter_time);
}

void Host::handle_save_result(const Result<>& result, CounterTicks now) {
  State& state = *state_;
  const CounterTime counter_time = state.advance_counter(now);
  state.save_scheduler.record_save_end();
  state.alarms.clear_alarm(AlarmKind::kSaveStalled);
  if (!result) {
    ++state.progress.failed_save_count;
    state.alarms.raise_alarm(AlarmKind::kSaveFailed, result.error().message);
    return;
  }
  state.progress.saved_calibration = {state.calibration.sequence, state.calibration.rate};
  state.last_save_end = counter_time;
  state.alarms.clear_alarm(AlarmKind::kSaveFailed);
  state.alarms.clear_alarm(AlarmKind::kCalibrationRejected);
}

bool Host::request_save(CounterTicks now) {
  state_->advance_counter(now);
  return state_->start_save();
}

void Host::handle_counter_discontinuity(Duration suspended_duration, CounterTicks now) {
  state_->handle_counter_discontinuity(suspended_duration, now);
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

void Host::set_server_lookup(std::size_t server_index, const LookupResult& lookup,
                             CounterTicks now) {
  if (!lookup.addresses.empty() && lookup != get_server_identities()[server_index].lookup) {
    state_->change_identity(
        server_index, [&] { return state_->identities.set_lookup(server_index, lookup); }, now);
  }
}

void Host::select_next_address(std::size_t server_index, CounterTicks now) {
  state_->change_identity(
      server_index, [&] { return state_->identities.select_next_address(server_index); }, now);
}

const std::vector<ServerIdentity>& Host::get_server_identities() const {
  return state_->identities.get_servers();
}

void Host::reconfigure(const HostSettings& settings, CounterTicks now) {
  State& state = *state_;
  const CounterTime counter_time = state.advance_counter(now);
  const BoundAssumptions previous = state.get_assumptions();
  state.settings = settings;
  const StateIndexes state_indexes = assign_servers(settings, state.identities);
  state.servers.reconfigure(settings, previous.servers);
  state.next_review = counter_time + kFirstReviewDelay;
  state.timekeeper.reconfigure(settings, state.identities.get_votes(), state_indexes);
  state.apply_identities();
  state.withdrawal_counter = {};
  state.check_assumptions(previous);
  state.poll_scheduler = {settings.servers.size(), settings.poll_interval, settings.seed,
                          counter_time};
}

void Host::set_fed_reference_id(std::size_t server_index, std::uint32_t reference_id) {
  state_->servers.get_server(server_index).association.set_fed_reference_id(reference_id);
}

const HostProgress& Host::get_progress() const { return state_->progress; }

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
    if (const PollPlan& plan = state_->poll_scheduler.get_plan(index);
        plan.poll_count > 1 || plan.is_halved) {
      status.servers[index].poll_interval =
          state_->settings.poll_interval * (plan.is_halved ? 2 : 1) / plan.poll_count;
    }
  }
  status.vote_count = votes.count_votes(polled_servers);
  return status;
}

}  // namespace curlew
