// The members of Daemon that start and stop it.

#include "daemon/daemon.h"

#include <unistd.h>

#include <algorithm>

#include "common/system_clock.h"
#include "daemon/chrony_output.h"
#include "daemon/history_output.h"
#include "daemon/nic_monitor.h"
#include "daemon/nts_session_output.h"
#include "daemon/trace_output.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;
using std::chrono::steady_clock;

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

void Daemon::start_host(const LoadedCalibrations& calibrations) {
  if (page_.description.kind != CounterKind::kExternal) {
    host_settings_.system_time = read_system_clock();
    host_settings_.read_system_time = read_system_clock;
  }
  host_settings_.guards.may_have_moved_page =
      !calibrations.generations.empty() &&
      may_have_moved(config_.runtime_directory, config_.state_directory);
  host_settings_.settings_record = page_settings_.get_record();
  host_settings_.distrust_record = distrust_file_.get_record();
  copy_lookups_to_settings();
  host_ = std::make_unique<Host>(host_settings_, calibrations, page_writer_, nonce_source_,
                                 static_cast<HostActions&>(*this), page_.counter.read_ticks());
  path_monitor_ = {host_->get_counter_scale(),
                   host_settings_.counter_identity.nominal_ticks_per_second};
}

void Daemon::restart_host(const LoadedCalibrations& calibrations) {
  log_.write_line(LogLevel::kWarn, "a calibration was loaded after the start; resuming from it");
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

}  // namespace curlew
