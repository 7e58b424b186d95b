#include "bench/live/live_host.h"

#include <fcntl.h>

#include <csignal>
#include <cstring>
#include <thread>

#include "bench/emulation/fault_injection.h"
#include "bench/emulation/relay_page.h"
#include "bench/live/daemon_launch.h"
#include "bench/live/emulator_thread.h"
#include "bench/live/host_disk.h"
#include "bench/live/scored_host.h"
#include "bench/process/scratch_directory.h"
#include "bench/score/refinement_scorer.h"
#include "client/counter_description.h"
#include "client/page_reader.h"
#include "daemon/status_file.h"
#include "history/history_reader.h"
#include "host/counter_identification.h"

namespace curlew {
namespace {

InjectedDiskFault to_injected_fault(std::optional<sim::DiskFaultMode> mode) {
  constexpr std::array kFaultsByMode{InjectedDiskFault::kFull, InjectedDiskFault::kError,
                                     InjectedDiskFault::kStall};
  return mode ? kFaultsByMode[static_cast<std::size_t>(*mode)] : InjectedDiskFault::kNone;
}

void record_alarms(const HistoryBlock& block, Tally& tally) {
  for (const AlarmRecord& record : block.alarms) {
    if (record.alarm.is_active) {
      tally.record_alarm(std::string(get_name(record.alarm.kind)));
    }
  }
}

class LiveHost final : public ScoredHost {
 public:
  LiveHost(RunContext& run_context, std::size_t index, HostEnvironment environment,
           HostMachine& machine, WarmHostState state)
      : ScoredHost(run_context, index),
        environment_(std::move(environment)),
        machine_(machine),
        state_(std::move(state)),
        disk_random_(context.plan.scenario.seed, sim::RandomStream::kDisk, index),
        refinement_scorer_(static_cast<std::uint32_t>(index)) {}

  /// An orderly stop writes the last seconds of the history.
  void stop_task() override {
    report_daemon_exit();
    if (is_load_unchecked_) {
      read_status(daemon.get_process_id(), true);
    }
    daemon.send_signal(condition.is_daemon_running() && !condition.disk_mode ? SIGTERM : SIGKILL);
    stop_deadline_ = context.plan.clock.read_time() + std::chrono::seconds{2};
  }

  void finish_task() override {
    while (daemon.get_process_id() && daemon.check_running() &&
           context.plan.clock.read_time() < stop_deadline_) {
      std::this_thread::sleep_for(std::chrono::milliseconds{1});
    }
    score_history();
  }

 private:
  Result<> start_host() override {
    const sim::ScenarioTime time = context.plan.daemon_start_time;
    CURLEW_RETURN_IF_ERROR(
        write_disk_image(environment_.get_state_directory(), std::exchange(state_.disk, {})));
    CURLEW_RETURN_IF_ERROR(reset_memory(time));
    if (!condition.is_daemon_down) {
      CURLEW_RETURN_IF_ERROR(write_warm_page());
      CURLEW_RETURN_IF_ERROR(start_daemon());
      signal_daemon_condition();
    }
    update_applications(time);
    progress_time_ = context.plan.clock.read_time();
    return {};
  }

  Result<> apply_fault(const sim::HostFault& fault, const sim::HostCondition& previous) override {
    using enum sim::HostFaultKind;
    switch (fault.kind) {
      case kDiskSnapshot:
        state_.disk_snapshots[fault.time] = read_disk_image(environment_.get_state_directory());
        break;
      case kCrash:
        kill_daemon();
        scorer.record_crash();
        break;
      case kPowerLoss:
        machine_.stop_applications();
        kill_daemon();
        score_history();
        return reset_memory(fault.time);
      case kStart:
        CURLEW_RETURN_IF_ERROR(restart_daemon(fault, previous.is_powered_off));
        break;
      case kDiskMode:
      case kThaw:
        CURLEW_RETURN_IF_ERROR(write_fault_file());
        [[fallthrough]];
      case kPause:
      case kResume:
      case kFreeze:
        signal_daemon_condition();
        break;
      case kCounterJump:  // The counter table has it.
        score_history();
        break;
    }
    update_applications(fault.time);
    progress_time_ = context.plan.clock.read_time();
    return {};
  }

  Result<std::optional<Probe>> take_probe() override {
    if (is_load_unchecked_) {
      read_status(daemon.get_process_id(), false);
    }
    const std::shared_ptr<const CheckedClock> clock = machine_.get_clock();
    const std::optional<TimedReading> answer = clock ? clock->read_clock() : std::nullopt;
    if (!answer) {
      return std::nullopt;
    }
    Probe probe = ground_truth.make_probe(answer->reading, answer->time,
                                          clock->get_counter().get_rate(answer->time));
    probe.estimate = observe_estimate(answer->recorded);
    probe_counter_ = answer->reading.counter;
    return probe;
  }

  void record_scheduled_probe(const Probe& probe, Tally& tally) override {
    refinement_scorer_.record_probe(probe, probe_counter_, tally);
  }

  /// A daemon stores its counter in the page at each event, and its longest wait is known. So this
  /// also finds a stalled daemon for which no reply waits, or which never resumes.
  void check_daemon_progress() override {
    if (!condition.is_daemon_running() || !daemon.get_process_id()) {
      return;
    }
    Duration lag = measure_timer_lag();
    if (lag > Duration::zero()) {
      // The daemon may have a new file.
      page_ = map_read_only(environment_.runtime_directory / kClockPageFileName);
      lag = measure_timer_lag();
    }
    context.timer_lag.record_lag(lag);
  }

  Duration measure_timer_lag() {
    const sim::ScenarioTime now = context.plan.clock.read_time();
    if (page_.byte_count >= kClockPageFileSize) {
      const auto& record = get_suspend_record(*static_cast<const ClockPage*>(page_.address.get()));
      const CounterTicks counter = SharedMemory::load(record.verified_counter);
      if (std::exchange(event_counter_, counter) != counter) {
        // A value that is newer than `now`, or from another boot, still shows an event.
        progress_time_ = std::max(progress_time_,
                                  machine_.get_counter(now).find_time(counter, now).value_or(now));
      }
    }
    return now - progress_time_ - kMaxEventInterval;
  }

  /// Reads the blocks on the disk that no earlier call has read, for their alarms and to refine the
  /// waiting probes.
  void score_history() {
    const std::filesystem::path directory = environment_.get_state_directory();
    Tally tally(context.plan.description);
    std::size_t block_count = 0;
    // Without a history, the probes keep their served intervals.
    static_cast<void>(
        merge_history_files(list_host_files({&directory, 1}).value_or(std::vector<HistoryFile>()),
                            [&](const StoredBlock& stored) {
                              if (++block_count > scored_block_count_) {
                                refinement_scorer_.add_block(stored.block, tally);
                                record_alarms(stored.block, tally);
                              }
                            }));
    scored_block_count_ = block_count;
    refinement_scorer_.flush_probes(tally);
    context.update_tally([&](Tally& total) { total.merge_from(tally); });
  }

  /// An application keeps its Clock across a crash of the daemon.
  void update_applications(sim::ScenarioTime time) {
    if (!condition.are_applications_running()) {
      machine_.stop_applications();
    } else if (!machine_.get_clock()) {
      machine_.start_applications(environment_.runtime_directory, time, context.plan.clock);
    }
  }

  /// Discards the clock page and sets up the counter of the boot that includes `time`.
  Result<> reset_memory(sim::ScenarioTime time) {
    CURLEW_RETURN_IF_ERROR(recreate_directory(environment_.runtime_directory));
    if (const std::error_code error = write_counter_table(
            environment_.runtime_directory, make_boot_id(host_index, condition.boot_index),
            machine_.get_counter(time).make_table_knots(context.plan.clock))) {
      return make_failure("cannot write a counter table in {}: {}",
                          environment_.runtime_directory.string(), error.message());
    }
    return write_fault_file();
  }

  /// A daemon that finds no page discards its saved bound, and starts as after a reboot.
  Result<> write_warm_page() {
    state_.page.counter_key =
        compute_counter_key(state_.page.counter_kind, make_boot_id(host_index, state_.boot_index));
    std::string contents(kClockPageFileSize, '\0');
    std::memcpy(contents.data(), &state_.page, sizeof state_.page);
    const std::filesystem::path path = environment_.runtime_directory / kClockPageFileName;
    CURLEW_ASSIGN_OR_RETURN(const auto file, open_file(path, O_WRONLY | O_CREAT));
    return write_all(file, view_as_bytes(contents), path);
  }

  [[nodiscard]] std::filesystem::path get_fault_path() const {
    return environment_.runtime_directory / kFaultFileName;
  }

  /// The daemon keeps the file open, so it has a fixed size and changes in place.
  Result<> write_fault_file() {
    const std::string text =
        fmt::format("{} {:019}", static_cast<char>(to_injected_fault(condition.disk_mode)),
                    condition.suspended_time.count());
    CURLEW_ASSIGN_OR_RETURN(const auto file, open_file(get_fault_path(), O_WRONLY | O_CREAT));
    return write_all(file, view_as_bytes(text), get_fault_path());
  }

  Result<> prepare_daemon() override {
    const CounterIdentity identity = identify_live_counter(host_index, condition.boot_index);
    const DaemonEmulation emulation{host_index, identity.machine_id, get_fault_path(),
                                    context.plan.hosts.get_host_count(),
                                    select_read_delay(context.plan)};
    CURLEW_ASSIGN_OR_RETURN(configuration_pipe_,
                            load_daemon(daemon, context.plan.scenario, environment_, emulation));
    return {};
  }

  Result<> start_daemon() {
    if (!configuration_pipe_.is_open()) {
      CURLEW_RETURN_IF_ERROR(prepare_daemon());
    }
    configuration_pipe_.reset();
    return {};
  }

  /// Precedes each signal that ends the daemon, after which its own exit could not be told apart.
  void report_daemon_exit() {
    if (const Result<> result = daemon.check_running(); !result) {
      context.record_failure(result.error());
    }
  }

  void kill_daemon() {
    const std::optional<pid_t> process_id = daemon.get_process_id();
    report_daemon_exit();
    daemon.kill_process();
    read_status(process_id, true);
    is_load_unchecked_ = false;
  }

  Result<> restart_daemon(const sim::HostFault& fault, bool is_reboot) {
    const bool is_disk_kept = fault.disk == sim::DiskState::kKept;
    if (!is_disk_kept) {
      score_history();
      scored_block_count_ = 0;
      const std::filesystem::path directory = environment_.get_state_directory();
      CURLEW_RETURN_IF_ERROR(write_disk_image(
          directory, sim::replace_disk_image(read_disk_image(directory), fault,
                                             state_.disk_snapshots, disk_random_)));
      state_.last_saved.reset();
    }
    CURLEW_RETURN_IF_ERROR(start_daemon());
    const ObservedRestart restart{context.plan.clock.read_time(), is_reboot, is_disk_kept,
                                  state_.last_saved};
    context.update_tally([&](Tally& tally) { scorer.record_restart(restart, tally); });
    is_load_unchecked_ = true;
    return {};
  }

  /// Notes what the process `process_id` has reported as loaded and as saved. A load can end
  /// after its timeout, but not after a save, so its absence counts only then or if `is_final`.
  void read_status(std::optional<pid_t> process_id, bool is_final) {
    const auto report = read_daemon_status(environment_.runtime_directory);
    if (!report || report->status.process_id != process_id) {
      return;
    }
    const HostStatus& status = report->status.host;
    if (status.progress.saved_calibration) {
      state_.last_saved = observe_calibration(status.progress.saved_calibration);
    }
    if ((is_final || status.progress.loaded_calibration || status.progress.saved_calibration) &&
        std::exchange(is_load_unchecked_, false)) {
      context.update_tally([&](Tally& tally) {
        scorer.record_loaded_calibration(
            observe_calibration(status.progress.loaded_calibration, status.baseline_span), tally);
      });
    }
  }

  HostEnvironment environment_;
  HostMachine& machine_;
  WarmHostState state_;
  sim::Random disk_random_;
  /// Open while the daemon is loaded and waits for its start.
  FileDescriptor configuration_pipe_;
  bool is_load_unchecked_ = false;
  RefinementScorer refinement_scorer_;
  CounterTicks probe_counter_ = 0;
  std::size_t scored_block_count_ = 0;
  sim::ScenarioTime stop_deadline_{};
  ReadOnlyMapping page_;
  CounterTicks event_counter_ = 0;
  /// Of the daemon's last known event, the host's start or its last fault, whichever is latest.
  sim::ScenarioTime progress_time_{};
};

}  // namespace

CounterIdentity identify_live_counter(std::size_t host_index, std::size_t boot_index) {
  return identify_counter({CounterKind::kExternal, make_boot_id(host_index, boot_index)},
                          fmt::format("host-{}", host_index));
}

std::unique_ptr<ScheduledTask> make_live_host(RunContext& context, std::size_t host_index,
                                              HostEnvironment environment, HostMachine& machine,
                                              WarmHostState state) {
  return std::make_unique<LiveHost>(context, host_index, std::move(environment), machine,
                                    std::move(state));
}

}  // namespace curlew
