#include "daemon/daemon.h"

#include <unistd.h>

#include <algorithm>

#include "common/system_clock.h"
#include "daemon/chrony_output.h"
#include "daemon/history_output.h"
#include "daemon/nic_monitor.h"
#include "daemon/nts_session_output.h"
#include "daemon/status_log.h"
#include "daemon/trace_output.h"
#include "host/resume_plan.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;
using std::chrono::steady_clock;

// The status is written at the first wake-up after this interval, so it needs no timer of its own.
constexpr Duration kStatusInterval = 1s;
constexpr Duration kMaxPollTimeout = kMaxStatusInterval - kStatusInterval;
// A counter that fails in between is still caught by the servers' vote.
constexpr Duration kCounterCheckInterval = 10s;
constexpr Duration kFallbackPollInterval = 5ms;
constexpr Duration kFileCheckInterval = 2s;

/// Indexes into the poll entries.
enum PollIndex : std::size_t { kSignals, kResume, kCompletions, kFirstLink };

}  // namespace

Daemon::Daemon(DaemonContext& context, PublishedPage page, SteadyTime load_deadline)
    : context_(context),
      config_(context.config),
      log_(config_.log_level),
      page_(std::move(page)),
      suspend_monitor_([this] { return context_.platform.get_suspended_duration(); },
                       page_.get_page(), page_.get_page().counter_key == page_.counter.get_key(),
                       page_.counter.read_ticks()),
      scale_(page_.description.ticks_per_second),
      clocks_{.read_counter = [this] { return page_.counter.read_ticks(); },
              .ticks_per_second = static_cast<double>(scale_.get_ticks_per_second()),
              .get_max_slew_ppm = [this] { return config_.max_slew_ppm; },
              .hardware_timestamper = config_.nics.interface_names.empty()
                                          ? nullptr
                                          : std::make_shared<HardwareTimestamper>(
                                                config_.nics, scale_.get_ticks_per_second())},
      page_writer_(page_.get_page(), page_.description, clocks_.read_counter,
                   detect_startup_jump()),
      storage_(config_.state_directory,
               context.platform.open_state_directory(config_.state_directory), context.state_lock,
               completions_),
      host_settings_(make_host_settings()),
      nts_clients_(load_nts_sessions(config_, storage_.get_worker(), log_)),
      links_(make_link_environment()),
      status_{.process_id = ::getpid(),
              .start_time = read_host_monotonic_clock(),
              .counter_name = host_settings_.counter_identity.source_name,
              .ticks_per_second = scale_.get_ticks_per_second(),
              .program_version = CURLEW_VERSION,
              .freeze_detection = page_.get_freeze_detection()} {
  links_.start_lookups(config_);
  links_.wait_for_lookups(steady_clock::now() + kLookupTimeout);
  links_.assign_servers(config_);
  const LoadedCalibrations calibrations = storage_.load_calibrations(
      load_deadline, [this](const LoadedCalibrations& loaded) { restart_host(loaded); });
  if (const std::optional<CounterTicks> max_counter = detect_startup_jump()) {
    page_writer_.end_counter_run(*max_counter);
  }
  start_host(calibrations);
  add_outputs();
}

Result<Daemon::StopReason> Daemon::serve_time() {
  if (has_startup_jump_) {
    host_->handle_counter_discontinuity(Duration::zero(), read_event_counter());
  }
  completions_.run_completions();
  links_.synchronize_addresses(*host_, read_event_counter());
  collect_status(read_event_counter());
  CURLEW_RETURN_IF_ERROR(check_runtime_files());
  log_.write_line(LogLevel::kInfo,
                  "started on the {} counter {} a calibration; servers: {}, tolerated liars: {}",
                  status_.counter_name,
                  status_.host.progress.loaded_calibration ? "with" : "without", links_.size(),
                  status_.host.tolerated_liar_count);
  log_config_warnings();
  while (!stop_reason_) {
    wait_for_events();
    handle_events();
    CURLEW_RETURN_IF_ERROR(check_runtime_files());
  }
  return *stop_reason_;
}

bool Daemon::shut_down(SteadyTime deadline) {
  if (!is_descriptor_at_path(page_.file, page_.path)) {
    // No later daemon can reach this page, which a container may still have mounted.
    handle_publication(page_writer_.publish_unsynchronized());
  }
  const auto finish_save = [&] {
    const bool is_finished = storage_.get_worker().wait_until_idle(deadline);
    completions_.run_completions();
    return is_finished;
  };
  bool is_idle = finish_save();
  if (stop_reason_ == StopReason::kSignal) {
    host_->request_save(read_event_counter());
    is_idle = finish_save();
    publish_status();
  }
  for (const auto& output : outputs_) {
    is_idle = output->finish_writing(deadline) && is_idle;
  }
  log_.write_line(is_idle ? LogLevel::kInfo : LogLevel::kWarn, "stopped{}",
                  is_idle ? "" : " without waiting for a stalled write");
  return log_.get_worker().wait_until_idle(std::max(deadline, steady_clock::now() + 100ms)) &&
         is_idle && links_.is_idle() && nts_clients_.is_idle() && reload_worker_.is_idle();
}

void Daemon::send_packet(std::size_t server_index, FlowId flow_id, ByteView packet) {
  ServerLink& link = links_[server_index];
  link.send_request(flow_id, packet, steady_clock::now());
  needs_address_update_ = needs_address_update_ || link.needs_address_update();
}

void Daemon::read_hardware_clock(std::size_t server_index, const PhcRequest& request) {
  links_[server_index].get_clock_reader()->start_read(request);
}

void Daemon::start_save(ByteView encoded_calibration) {
  // Only a host that has passed the wait for a moved page saves.
  if (needs_runtime_link_) {
    std::ignore = storage_.get_worker().post_task(
        [runtime = config_.runtime_directory, state = config_.state_directory] {
          link_runtime_directory(runtime, state);
        });
  }
  storage_.start_save(encoded_calibration, [this](const Result<>& result) {
    host_->handle_save_result(result, read_event_counter());
    next_status_time_ = {};
  });
}

void Daemon::handle_exchange(const Exchange& exchange) {
  links_[exchange.server_index].record_exchange();
  path_monitor_.add_exchange(exchange);
  for (const auto& output : outputs_) {
    output->handle_exchange(exchange);
  }
}

void Daemon::handle_publication(const Segment& segment) {
  page_settings_.record_publication(settings_counter_);
  const bool is_answering = segment.span_ticks != 0;
  if (std::exchange(is_page_answering_, is_answering) != is_answering) {
    next_status_time_ = {};
  }
  for (const auto& output : outputs_) {
    output->handle_publication(segment);
  }
  // A merge takes the stamps of one page file as ordered, which a backward jump ends.
  if (std::exchange(page_time_ns_, segment.start_time_ns) > 0 && segment.start_time_ns <= 0) {
    page_.needs_new_file = true;
    runtime_error_.record_result(page_.claim_file(page_writer_));
  }
}

bool Daemon::needs_undeclared_bound() const {
  return std::ranges::any_of(outputs_, &Output::needs_undeclared_bound);
}

void Daemon::handle_undeclared_bound(const std::optional<UndeclaredBound>& bound) {
  for (const auto& output : outputs_) {
    output->handle_undeclared_bound(bound);
  }
}

void Daemon::handle_withdrawal() {
  for (const auto& output : outputs_) {
    output->handle_withdrawal();
  }
}

void Daemon::handle_alarm(const Alarm& alarm) {
  log_alarm(alarm, log_);
  next_status_time_ = {};
  for (const auto& output : outputs_) {
    output->handle_alarm(alarm);
  }
}

void Daemon::start_host(const LoadedCalibrations& calibrations) {
  if (page_.description.kind != CounterKind::kExternal) {
    host_settings_.system_time = read_system_clock();
    host_settings_.read_system_time = read_system_clock;
  }
  host_settings_.guards.may_have_moved_page =
      !calibrations.generations.empty() &&
      may_have_moved(config_.runtime_directory, config_.state_directory);
  host_settings_.page_settings_counter = page_settings_.get_inherited_counter();
  host_settings_.distrust_record = distrust_file_.get_record();
  copy_lookups_to_settings();
  settings_counter_ = page_.counter.read_ticks();
  const CounterIdentity& identity = host_settings_.counter_identity;
  path_monitor_ = {
      CounterScale(make_resume_plan(identity, calibrations, settings_counter_).ticks_per_second),
      identity.nominal_ticks_per_second};
  host_ = std::make_unique<Host>(host_settings_, calibrations, page_writer_, nonce_source_,
                                 static_cast<HostActions&>(*this), settings_counter_);
}

void Daemon::restart_host(const LoadedCalibrations& calibrations) {
  log_.write_line(LogLevel::kWarn,
                  "the calibration load ended after its timeout; resuming from it");
  const HostStatus host_status = host_->get_status(read_event_counter());
  earlier_contradiction_count_ += host_status.contradiction_count;
  for (Alarm alarm : host_status.active_alarms) {
    alarm.is_active = false;
    handle_alarm(alarm);
  }
  start_host(calibrations);
  next_status_time_ = {};
}

LinkEnvironment Daemon::make_link_environment() {
  const auto open_transport = [this](const SocketAddress& address,
                                     const TransportOptions& options) {
    return context_.platform.open_transport(address, clocks_, options);
  };
  return {.log = log_,
          .completions = completions_,
          .open_transport = open_transport,
          .nts_clients = &nts_clients_,
          .open_hardware_clock = [this](const PhcPaths& paths) {
            return context_.platform.open_hardware_clock(paths, clocks_);
          }};
}

void Daemon::add_outputs() {
  outputs_.push_back(
      std::make_unique<NtsSessionOutput>(config_, nts_clients_, log_, storage_, completions_));
  if (config_.history.is_enabled) {
    outputs_.push_back(std::make_unique<HistoryOutput>(config_, host_settings_, status_, page_,
                                                       page_writer_, log_, storage_, completions_));
  }
  if (clocks_.hardware_timestamper) {
    outputs_.push_back(
        std::make_unique<NicMonitor>(clocks_.hardware_timestamper, log_, completions_));
  }
  if (!config_.trace_file.empty()) {
    outputs_.push_back(std::make_unique<TraceOutput>(config_, scale_, log_, completions_));
  }
  if (!config_.chrony_socket.empty()) {
    outputs_.push_back(std::make_unique<ChronyOutput>(config_, log_));
  }
}

EventCounter Daemon::sample_counter() const { return read_counter_sample(page_.counter, scale_); }

std::optional<CounterTicks> Daemon::detect_startup_jump() {
  const CounterSample previous = std::exchange(last_event_, sample_counter()).sample;
  const auto max_counter = find_max_counter_before_jump(previous, last_event_.sample, scale_);
  if (!max_counter) {
    return std::nullopt;
  }
  has_startup_jump_ = true;
  log_.write_line(LogLevel::kWarn, "the counter stopped or jumped backward before this start");
  return max_counter;
}

CounterTicks Daemon::read_event_counter() {
  CounterSample previous = std::exchange(last_event_, sample_counter()).sample;
  const auto report_discontinuity = [&](Duration suspended_duration) {
    host_->handle_counter_discontinuity(suspended_duration, last_event_.ticks,
                                        get_max_counter_advance(previous, last_event_.sample));
    previous = last_event_.sample;
    // The next daemon must not find this jump again.
    next_file_check_time_ = {};
  };
  const auto report_disruption = [&](CounterTicks begin_counter) {
    // The counter may have been read before the disruption.
    last_event_ = sample_counter();
    host_->handle_counter_disruption(begin_counter, last_event_.ticks,
                                     get_max_counter_advance(previous, last_event_.sample));
    previous = last_event_.sample;
    next_file_check_time_ = {};
  };
  page_.vmclock.check_marker(last_event_.ticks, report_disruption);
  suspend_monitor_.check_suspension(last_event_.ticks, [&](const auto& suspension) {
    last_event_ = sample_counter();
    report_discontinuity(suspension.duration);
    host_->end_estimate_since(suspension.begin_counter);
  });
  if (has_counter_lost_time(previous, last_event_.sample)) {
    report_discontinuity(Duration::zero());
  }
  return last_event_.ticks;
}

void Daemon::wait_for_events() {
  poll_entries_ = {{context_.signals.get_descriptor(), POLLIN},
                   {suspend_monitor_.get_descriptor(), POLLIN},
                   {completions_.get_descriptor(), POLLIN}};
  poll_server_indexes_.resize(kFirstLink);
  const SteadyTime steady_now = steady_clock::now();
  for (std::size_t index = 0; index < links_.size(); ++index) {
    links_[index].append_poll_entries(steady_now, poll_entries_);
    poll_server_indexes_.resize(poll_entries_.size(), index);
  }
  const CounterTicks now = page_.counter.read_ticks();
  const CounterTicks due = host_->get_next_timer();
  Duration timeout = std::min(
      scale_.to_counter_time(is_counter_before(now, due) ? due - now : 0).time_since_epoch(),
      pending_config_ ? std::max<Duration>(reload_deadline_ - steady_now, 0s) : kMaxPollTimeout);
  if (!config_.chrony_socket.empty()) {
    // Each status update sends one sample.
    timeout = std::min(timeout, std::max<Duration>(next_status_time_ - steady_now, 0s));
  }
  const timespec native_timeout{timeout / 1s, (timeout % 1s).count()};
  // epoll would bias the transmit timestamps; see journal/daemon-structure.md.
  if (::ppoll(poll_entries_.data(), poll_entries_.size(), &native_timeout, nullptr) < 0) {
    // It keeps failing while RLIMIT_NOFILE is below the entry count. No descriptor blocks.
    std::this_thread::sleep_for(std::min(timeout, kFallbackPollInterval));
    for (pollfd& entry : poll_entries_) {
      entry.revents = POLLIN;
    }
  }
}

void Daemon::handle_events() {
  const auto is_ready = [this](std::size_t index) { return poll_entries_[index].revents != 0; };
  if (is_ready(kResume)) {
    suspend_monitor_.rearm_timer();
    std::ranges::for_each(outputs_, &Output::handle_clock_step);
  }
  for (std::size_t index = kFirstLink; index < poll_entries_.size(); ++index) {
    if (is_ready(index)) {
      receive_reply(poll_server_indexes_[index], poll_entries_[index].fd);
    }
  }
  if (is_ready(kCompletions)) {
    completions_.run_completions();
    deliver_clock_readings();
    needs_address_update_ = true;
  }
  if (pending_config_ &&
      (!links_.has_pending_lookup() || steady_clock::now() >= reload_deadline_)) {
    finish_reload(*std::exchange(pending_config_, std::nullopt));
  }
  // The lookups of a reload take effect together with it.
  if (!pending_config_ && !links_.is_refresh_pending(steady_clock::now()) &&
      std::exchange(needs_address_update_, false)) {
    links_.synchronize_addresses(*host_, read_event_counter());
  }
  host_->handle_timer(read_event_counter());
  if (is_ready(kSignals)) {
    handle_signals();
  }
  if (steady_clock::now() >= next_status_time_) {
    check_counter_kind();
    const bool has_quorum = status_.host.vote_count > status_.host.tolerated_liar_count;
    needs_address_update_ |= links_.refresh_lookups(
        steady_clock::now(), has_quorum ? kLookupInterval : kUrgentLookupInterval);
    publish_status();
  }
}

void Daemon::handle_signals() {
  while (const std::optional<signalfd_siginfo> signal = context_.signals.take_signal()) {
    if (signal->ssi_signo == SIGHUP) {
      start_reload();
      continue;
    }
    if (static_cast<int>(signal->ssi_signo) != get_consent_signal()) {
      stop_reason_ = StopReason::kSignal;
      continue;
    }
    const std::string sender =
        fmt::format("user ID {} (process {})", signal->ssi_uid, signal->ssi_pid);
    const CounterTicks now = read_event_counter();
    if (page_time_ns_ > 0 && host_->get_status(now).limit == ServiceLimit::kBehindServedTime) {
      if (const Result<> reserved = page_.reserve_file(); !reserved) {
        log_.write_line(LogLevel::kWarn, "refused the consent of {} to a backward jump: {}", sender,
                        reserved.error().message);
        continue;
      }
    }
    const bool has_effect = host_->accept_time_jump(sender, now);
    log_.write_line(LogLevel::kWarn, "{} consented to a time jump{}", sender,
                    has_effect ? "" : ", but none is pending");
    next_status_time_ = {};
  }
}

void Daemon::receive_reply(std::size_t server_index, int descriptor) {
  // One packet for each event keeps a flood from one server from starving the others and the timer.
  if (const std::optional<ReceivedReply> reply = links_[server_index].receive_reply(descriptor)) {
    if (!config_.chrony_socket.empty()) {
      host_->set_fed_reference_id(server_index, links_[server_index].get_own_reference_id());
    }
    host_->handle_packet(server_index, reply->bytes, reply->counter_receive, read_event_counter(),
                         reply->counter_send);
  }
  needs_address_update_ = needs_address_update_ || links_[server_index].needs_address_update();
}

void Daemon::deliver_clock_readings() {
  for (std::size_t index = 0; index < links_.size(); ++index) {
    ClockReader* const reader = links_[index].get_clock_reader();
    if (const auto reading = reader != nullptr ? reader->take_reading() : std::nullopt) {
      host_->handle_clock_reading(index, *reading, read_event_counter());
    }
  }
}

void Daemon::check_counter_kind() {
  if (page_.description.kind != CounterKind::kTsc ||
      steady_clock::now() < next_counter_check_time_) {
    return;
  }
  next_counter_check_time_ = steady_clock::now() + kCounterCheckInterval;
  // A failed read, as without a free descriptor, is no evidence about the TSC.
  if (detect_counter_kind() == CounterKind::kMonotonicRaw) {
    log_.write_line(LogLevel::kWarn, "the kernel no longer uses the TSC; changing the counter");
    host_->handle_counter_discontinuity(Duration::zero(), page_.counter.read_ticks());
    stop_reason_ = stop_reason_.value_or(StopReason::kCounterChanged);
  }
}

Result<> Daemon::check_runtime_files() {
  if (stop_reason_ || steady_clock::now() < next_file_check_time_) {
    return {};
  }
  next_file_check_time_ = steady_clock::now() + kFileCheckInterval;
  storage_.retry_load();
  errno = 0;
  const Result<> result = restore_runtime_files();
  // ENOENT means that the directory was deleted again meanwhile.
  if (!result && errno != ENOENT && !is_transient_error(errno)) {
    // Another daemon has the directory, or only the service manager may create it.
    return make_failure("cannot restore the deleted runtime files: {}", result.error().message);
  }
  runtime_error_.record_result(result);
  return {};
}

Result<> Daemon::restore_runtime_files() {
  const std::filesystem::path& directory = config_.runtime_directory;
  CURLEW_RETURN_IF_ERROR(context_.runtime_lock.acquire_lock());
  const int page_descriptor = page_.file.get();
  CURLEW_RETURN_IF_ERROR(page_.claim_file(page_writer_));
  const bool is_page_restored = page_.file.get() != page_descriptor;
  if (is_page_restored) {
    log_.write_line(LogLevel::kWarn, "{} was deleted; restored it", page_.path.string());
  }
  if (is_page_restored || !page_settings_.has_file() || !distrust_file_.has_file()) {
    page_settings_.write_file();
    distrust_file_.write_file();
  }
  if (!status_writer_.has_file(directory)) {
    CURLEW_RETURN_IF_ERROR(status_writer_.create_file(directory, status_));
  }
  // Until the history has the alarm, the next daemon must find the jump again.
  if (!std::exchange(has_startup_jump_, false)) {
    counter_file_.write_sample(last_event_.sample);
  }
  return {};
}

void Daemon::collect_status(CounterTicks now) {
  HostStatus host_status = host_->get_status(now);
  host_status.contradiction_count += earlier_contradiction_count_;
  log_status_changes(status_.host, host_status, log_);
  status_.host = std::move(host_status);
  status_.tolerance = config_.tolerance;
  status_.site = config_.site;
  status_.min_delay_increase = config_.min_delay_increase;
  status_.update_time = read_host_monotonic_clock();
  status_.has_synchronized = status_.has_synchronized || status_.host.estimate;
  status_.links.clear();
  for (std::size_t index = 0; index < links_.size(); ++index) {
    status_.links.push_back(links_[index].get_status());
  }
  path_monitor_.update_faults(status_, config_.min_delay_increase, now);
  status_.output_errors.clear();
  if (!runtime_error_.get_error().empty()) {
    status_.output_errors.push_back(runtime_error_.get_error());
  }
  for (const auto& output : outputs_) {
    if (!output->get_error().empty()) {
      status_.output_errors.push_back(output->get_error());
    }
  }
}

void Daemon::publish_status() {
  const CounterTicks now = read_event_counter();
  collect_status(now);
  status_writer_.write_status(status_);
  next_status_time_ = steady_clock::now() + kStatusInterval;
  for (const auto& output : outputs_) {
    output->handle_status(status_.host, now);
  }
}

}  // namespace curlew
