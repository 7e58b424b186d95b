#include "bench/simulate/simulated_host.h"

#include <algorithm>
#include <chrono>
#include <functional>

#include "bench/simulate/bound_sampler.h"
#include "bench/simulate/daemon_settings.h"
#include "bench/simulate/simulated_daemon.h"
#include "client/page_reader.h"
#include "client/recorded_span.h"
#include "common/min_max.h"
#include "common/prefetch.h"
#include "host/save_scheduler.h"

namespace curlew {
namespace {

/// A daemon that runs on a working disk replaces both calibration files within this time.
constexpr Duration kMaxSaveLifetime = 4 * SaveScheduler::kSaveInterval;

/// Extra probes after a restart time the first answer to 1 ms or 2%, whichever is larger.
constexpr Duration kMinResyncProbeInterval = std::chrono::milliseconds{1};
constexpr int kResyncProbeDivisor = 50;

/// A shorter epoch uses only a few of a host's paths, or of its page's segments.
constexpr Duration kMinPathPrefetchLength = std::chrono::milliseconds{500};
constexpr Duration kMinPagePrefetchLength = std::chrono::seconds{16};

/// Exceeds the rounding error of HostCounter::find_time().
constexpr Duration kWakeMargin = std::chrono::microseconds{1};

CounterTime to_counter_time(CounterTicks counter) { return CounterTime{Duration{counter}}; }

}  // namespace

SimulatedHost::SimulatedHost(const sim::Scenario& scenario, const RunDescription& run,
                             const SimulationOptions& options, std::size_t host_index,
                             FleetQueues& queues, const RelayRecordings& relays)
    : scenario_(scenario),
      options_(options),
      host_index_(host_index),
      observer_(options.observers.contains(host_index) ? options.observers.at(host_index)
                                                       : nullptr),
      counter_(scenario, host_index),
      network_(scenario, host_index, counter_, queues, relays, [this] { return read_bound(); }),
      ptp_network_(scenario, host_index, std::bind_front(&sim::HostCounter::get_ticks, &counter_),
                   [this] { return read_bound(); }),
      probe_schedule_(scenario, host_index),
      probe_time_(probe_schedule_.draw_next_time()),
      ground_truth_(scenario, host_index),
      honest_bound_(scenario, host_index, now_),
      scorer_(run, static_cast<std::uint32_t>(host_index)),
      faults_(sim::build_fault_schedule(scenario, host_index)),
      disk_random_(scenario.seed, sim::RandomStream::kDisk, host_index),
      history_(scenario, run, host_index, page_, disk_, observer_) {
  advance_clock(now_);
  start_daemon();
}

SimulatedHost::~SimulatedHost() = default;

void SimulatedHost::reload_events() {
  counter_.load_faults(scenario_, host_index_);
  probe_schedule_ = sim::ProbeSchedule(scenario_, host_index_);
  probe_time_ = probe_schedule_.draw_next_time();
  ground_truth_ = GroundTruth(scenario_, host_index_);
  honest_bound_.plan_comparisons(scenario_, host_index_);
  faults_ = sim::build_fault_schedule(scenario_, host_index_);
}

void SimulatedHost::skip_to_epoch(sim::TimeSpan epoch) {
  if (now_ < epoch.start) {
    advance_clock(epoch.start);
    network_.set_epoch_end(epoch.end);
  }
}

void SimulatedHost::run_epoch(sim::TimeSpan epoch, Tally& tally) {
  skip_to_epoch(epoch);
  set_tally(tally);
  // A large fleet does not fit in the cache, so each epoch starts with this host's state evicted.
  if (epoch.end - epoch.start >= kMinPathPrefetchLength) {
    counter_.prefetch_history();
    network_.prefetch_paths();
  }
  if (epoch.end - epoch.start >= kMinPagePrefetchLength) {
    prefetch_range(page_.segments);
  }
  network_.begin_epoch(tally);
  const bool is_running = condition_.is_daemon_running();
  const bool can_save = is_running && !disk_.is_stalled();
  // A real daemon sleeps on the kernel's clock, so a backward jump does not postpone its timer.
  if (is_running && std::exchange(has_counter_jumped_, false)) {
    daemon_->get_host().handle_timer(now_counter_);
  }
  while (true) {
    const sim::ScenarioTime timer_time = is_running ? daemon_->find_timer_time(now_) : sim::kNever;
    const sim::ScenarioTime save_time = can_save ? daemon_->get_save_time() : sim::kNever;
    const sim::ScenarioTime reply_time = network_.get_next_reply_time();
    const sim::ScenarioTime ptp_time = ptp_network_.get_next_time();
    const sim::ScenarioTime time =
        select_min(select_min(select_min(timer_time, reply_time), ptp_time),
                   select_min(select_min(probe_time_, resync_probe_time_), save_time));
    if (time >= epoch.end) {
      break;
    }
    if (time == timer_time) {
      now_ = std::max(now_, time);
      now_counter_ = std::max(now_counter_, daemon_->get_timer_counter());
      daemon_->get_host().handle_timer(now_counter_);
      continue;
    }
    advance_clock(std::max(now_, time));
    if (time == reply_time) {
      receive_reply();
    } else if (time == ptp_time) {
      run_ptp_event();
    } else if (time == probe_time_) {
      take_probe(true);
      probe_time_ = probe_schedule_.draw_next_time();
    } else if (time == save_time) {
      daemon_->complete_save();
    } else {
      take_resync_probe();
    }
  }
  advance_clock(epoch.end);
}

void SimulatedHost::plan_epoch(sim::ScenarioTime epoch_end, std::size_t worker_index) {
  counter_.discard_history(now_);
  while (next_fault_index_ < faults_.size() && faults_[next_fault_index_].time <= now_) {
    apply_fault(faults_[next_fault_index_++]);
    report_page();
  }
  network_.begin_plan(epoch_end, worker_index);
  if (!condition_.is_daemon_running()) {
    return;
  }
  if (has_unaccepted_suspend()) [[unlikely]] {
    accept_suspend();
  }
  daemon_->get_inbox().deliver_buffered_events(get_instant());
  daemon_->plan_polls(now_, epoch_end);
}

WakeTimes SimulatedHost::find_wake_times() {
  if (network_.has_plan() || has_counter_jumped_) {
    return {};
  }
  WakeTimes times{
      .event_time = std::min(
          {network_.get_next_reply_time(), ptp_network_.get_next_time(), probe_time_,
           resync_probe_time_,
           next_fault_index_ < faults_.size() ? faults_[next_fault_index_].time : sim::kNever}),
      .poll_time = sim::kNever};
  if (condition_.is_daemon_running()) {
    const Host& host = daemon_->get_host();
    const CounterTicks timer_counter = host.get_next_timer();
    const sim::ScenarioTime timer_time = counter_.find_time(timer_counter, now_) - kWakeMargin;
    times.event_time = std::min({times.event_time, timer_time, daemon_->get_save_time()});
    // No counter runs at twice its nominal rate. Its exact time could be beyond a WarmupPlan's end.
    const Duration poll_delay =
        host.get_poll_scheduler().get_next_due() - to_counter_time(timer_counter);
    times.poll_time = poll_delay < Duration::zero() || timer_time > sim::kNever - poll_delay
                          ? now_
                          : timer_time + poll_delay / 2;
  }
  return times;
}

void SimulatedHost::record_totals(Tally& tally) {
  set_tally(tally);
  history_.record_page(get_instant(), true);
  history_.flush_probes();
  stop_daemon();
  traffic_.path_count = static_cast<std::int64_t>(network_.get_path_count());
  traffic_.elapsed = now_;
  tally.record_traffic(traffic_);
  tally.record_metric("unplanned_request_count", network_.get_unplanned_request_count(),
                      MetricMerge::kSum);
}

WarmHostState SimulatedHost::export_state(Tally& tally) {
  set_tally(tally);
  if (condition_.is_daemon_running() && !disk_.is_stalled()) {
    daemon_->complete_save();
    daemon_->get_host().request_save(now_counter_);
    daemon_->complete_save();
  }
  stop_daemon();
  return {disk_.get_image(), disk_snapshots_, last_saved_, condition_.boot_index, page_};
}

void SimulatedHost::send_packet(std::size_t server_index, FlowId flow_id, ByteView packet) {
  if (ptp_network_.has_source(server_index)) {
    ptp_network_.send_message(server_index, packet, now_);
    return;
  }
  daemon_->get_inbox().record_request(get_instant());
  network_.send_request(server_index, flow_id, packet, now_counter_, now_);
}

void SimulatedHost::read_hardware_clock(std::size_t server_index, const PhcRequest& request) {
  ptp_network_.read_clock(server_index, request, now_);
}

void SimulatedHost::start_save(ByteView encoded_calibration) {
  daemon_->start_save(encoded_calibration, now_);
}

bool SimulatedHost::needs_save_contents() const {
  // Before the first publication, saves end with the inherited holdover, so any can be the last.
  if (!daemon_->get_host().get_progress().first_published_rate) {
    return true;
  }
  // The disk is read only after a fault, and by export_state() at the end of the warmup.
  const sim::TimeSpan lifetime{now_, now_ + kMaxSaveLifetime};
  return disk_.has_fault() || lifetime.contains_time(scenario_.warmup) ||
         (next_fault_index_ < faults_.size() && faults_[next_fault_index_].time < lifetime.end);
}

void SimulatedHost::handle_exchange(const Exchange& exchange) {
  if (observer_ != nullptr) {
    observer_->handle_exchange(exchange);
  }
}

void SimulatedHost::handle_publication(const Segment& segment) {
  honest_bound_.handle_publication(to_counter_time(segment.start_counter));
  report_page();
  history_.record_page(get_instant());
}

void SimulatedHost::handle_withdrawal() { history_.record_withdrawal(now_counter_); }

void SimulatedHost::handle_alarm(const Alarm& alarm) {
  if (alarm.is_active) {
    tally_->record_alarm(std::string(get_name(alarm.kind)));
  }
  history_.record_alarm(alarm, now_counter_);
  if (observer_ != nullptr) {
    observer_->handle_alarm(alarm);
  }
}

void SimulatedHost::set_tally(Tally& tally) {
  tally_ = &tally;
  history_.set_tally(tally);
}

void SimulatedHost::report_page() {
  if (observer_ != nullptr) {
    observer_->handle_page(now_, page_,
                           condition_.are_applications_running() && !has_unaccepted_suspend());
  }
}

void SimulatedHost::advance_clock(sim::ScenarioTime time) {
  now_ = time;
  now_counter_ = counter_.get_ticks(time);
}

void SimulatedHost::receive_reply() {
  if (const IncomingReply& reply = network_.get_next_reply(); network_.is_port_open(reply)) {
    daemon_->get_inbox().receive_reply(reply, get_instant(), condition_.is_daemon_running());
  }
  network_.remove_next_reply();
}

void SimulatedHost::run_ptp_event() {
  if (std::optional<PtpDelivery> delivery = ptp_network_.run_next_event(*tally_);
      delivery && daemon_) {
    daemon_->get_inbox().receive_ptp_result(std::move(*delivery), get_instant(),
                                            condition_.is_daemon_running());
  }
}

void SimulatedHost::take_probe(bool is_scored) {
  if (!condition_.are_applications_running()) {
    return;
  }
  Reading reading;
  Probe probe = read_page(reading);
  if (!is_scored) {
    scorer_.record_unscored_probe(probe, *tally_);
    return;
  }
  if (probe.answer) {
    probe.honest_width = honest_bound_.compute_width(to_counter_time(now_counter_));
  } else {
    honest_bound_.discard_widths();
    probe.estimate = observe_estimate(
        has_unaccepted_suspend() ? RecordedTime{} : find_recorded_time(page_, now_counter_));
  }
  scorer_.record_probe(probe, *tally_);
  if (probe.answer && is_bound_sampled(scenario_, host_index_, now_) &&
      condition_.is_daemon_running()) {
    if (const auto terms =
            split_answer_bound(reading, daemon_->get_host().get_status(now_counter_))) {
      record_bound_terms(*terms, *tally_);
    }
  }
  if (observer_ != nullptr) {
    observer_->handle_probe(probe, reading);
  }
  history_.record_probe(probe, now_counter_);
  if (condition_.is_daemon_running()) {
    history_.record_page(get_instant());
  }
}

void SimulatedHost::take_resync_probe() {
  take_probe(false);
  const Duration interval =
      std::max(kMinResyncProbeInterval, (now_ - restart_time_) / kResyncProbeDivisor);
  resync_probe_time_ = scorer_.is_resynchronizing() ? now_ + interval : sim::kNever;
}

Probe SimulatedHost::read_page(Reading& reading) {
  reading = has_unaccepted_suspend() ? Reading{.counter = now_counter_}
                                     : read_page_at(page_, now_counter_);
  return ground_truth_.make_probe(reading, now_, counter_.get_rate(now_));
}

sim::BoundOffsets SimulatedHost::read_bound() {
  Reading reading;
  const Probe probe = read_page(reading);
  return observe_bound(reading, probe.true_time);
}

void SimulatedHost::apply_fault(const sim::HostFault& fault) {
  using enum sim::HostFaultKind;
  const bool was_powered_off = condition_.is_powered_off;
  if (condition_.is_daemon_running() && !has_unaccepted_suspend()) {
    verified_counter_ = now_counter_;
  }
  condition_.apply_fault(fault);
  switch (fault.kind) {
    case kDiskSnapshot:
      disk_snapshots_[fault.time] = disk_.get_image();
      break;
    case kCrash:
      stop_daemon();
      scorer_.record_crash();
      break;
    case kPowerLoss:
      stop_daemon();
      disk_.lose_power();
      page_ = {};
      accepted_suspended_time_ = {};
      history_.flush_probes();
      break;
    case kStart:
      restart_daemon(fault, was_powered_off);
      break;
    case kPause:
    case kResume:
    case kFreeze:
    case kThaw:
      break;
    case kDiskMode:
      disk_.set_fault_mode(fault.disk_mode);
      break;
    case kCounterJump:
      has_counter_jumped_ = true;
      break;
  }
}

void SimulatedHost::accept_suspend() {
  const Duration earlier_time = std::exchange(accepted_suspended_time_, condition_.suspended_time);
  daemon_->get_host().handle_counter_discontinuity(condition_.suspended_time - earlier_time,
                                                   now_counter_);
  if (verified_counter_ < now_counter_) {
    daemon_->get_host().end_estimate_since(verified_counter_);
  }
}

void SimulatedHost::start_daemon() {
  HostSettings settings = make_daemon_settings(scenario_, host_index_, condition_.boot_index, now_);
  if (options_.configure_host) {
    options_.configure_host(host_index_, condition_.boot_index, settings);
  }
  settings.estimator_factory = [this, make_estimator = settings.estimator_factory](
                                   const EstimatorSettings& estimator_settings) {
    return honest_bound_.observe_estimator(make_estimator(estimator_settings), estimator_settings);
  };
  daemon_ = std::make_unique<SimulatedDaemon>(
      scenario_, host_index_, std::move(settings),
      SimulatedDaemon::Machine{disk_, page_, counter_, now_counter_, network_, ptp_network_,
                               *this});
  history_.handle_daemon_start(daemon_->get_settings(), get_instant());
}

void SimulatedHost::restart_daemon(const sim::HostFault& fault, bool is_reboot) {
  const bool is_disk_kept = fault.disk == sim::DiskState::kKept;
  if (!is_disk_kept) {
    disk_.restore_image(
        sim::replace_disk_image(disk_.get_image(), fault, disk_snapshots_, disk_random_));
    last_saved_.reset();
  }
  // Shows the scorer the rate of a surviving page, however short the downtime was.
  take_probe(false);
  scorer_.record_restart({now_, is_reboot, is_disk_kept, last_saved_}, *tally_);
  start_daemon();
  scorer_.record_loaded_calibration(
      observe_calibration(daemon_->get_host().get_progress().loaded_calibration,
                          daemon_->get_host().get_status(now_counter_).baseline_span),
      *tally_);
  restart_time_ = now_;
  resync_probe_time_ = now_;
}

void SimulatedHost::stop_daemon() {
  if (!daemon_) {
    return;
  }
  daemon_->interrupt_save(disk_random_);
  const HostProgress& progress = daemon_->get_host().get_progress();
  traffic_.request_count += static_cast<std::int64_t>(progress.request_count);
  traffic_.exchange_count += static_cast<std::int64_t>(progress.exchange_count);
  if (progress.saved_calibration) {
    last_saved_ = observe_calibration(progress.saved_calibration);
  }
  history_.handle_daemon_stop();
  daemon_.reset();
  network_.close_sockets();
  ptp_network_.cancel_reads();
}

}  // namespace curlew
