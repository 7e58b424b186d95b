// The members of Daemon that wait for packets, timers and signals, and dispatch them.

#include <algorithm>

#include "daemon/daemon.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;
using std::chrono::steady_clock;

constexpr Duration kFallbackPollInterval = 5ms;

/// Indexes into the poll entries.
enum PollIndex : std::size_t { kSignals, kResume, kCompletions, kFirstLink };

}  // namespace

void Daemon::wait_for_events() {
  poll_entries_ = {{context_.signals.get_descriptor(), POLLIN},
                   {suspend_monitor_.get_descriptor(), POLLIN},
                   {completions_.get_descriptor(), POLLIN}};
  poll_server_indexes_.resize(kFirstLink);
  const SteadyTime steady_now = steady_clock::now();
  Duration timeout =
      pending_config_ ? std::max<Duration>(reload_deadline_ - steady_now, 0s) : kMaxEventInterval;
  for (std::size_t index = 0; index < links_.size(); ++index) {
    timeout = std::min(timeout, links_[index].append_poll_entries(steady_now, poll_entries_));
    poll_server_indexes_.resize(poll_entries_.size(), index);
  }
  const CounterTicks now = page_.counter.read_ticks();
  const CounterTicks due = host_->get_next_timer();
  timeout = std::min(
      timeout,
      scale_.to_counter_time(is_counter_before(now, due) ? due - now : 0).time_since_epoch());
  timeout = std::min(timeout, std::max<Duration>(next_file_check_time_ - steady_now, 0s));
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
    // After a failure of ppoll(), every descriptor counts as ready.
    if (const std::size_t step_count = suspend_monitor_.take_step_count(); step_count != 0) {
      for (const auto& output : outputs_) {
        output->handle_clock_steps(step_count);
      }
    }
  }
  for (std::size_t index = kFirstLink; index < poll_entries_.size(); ++index) {
    if (const int descriptor = poll_entries_[index].fd; descriptor < 0 || is_ready(index)) {
      receive_replies(poll_server_indexes_[index], descriptor < 0 ? ~descriptor : descriptor);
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
    links_.review_sources(*host_, steady_clock::now());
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
    if (host_->get_status(now).limit == ServiceLimit::kBehindServedTime) {
      if (const Result<> reserved = page_time_ns_ > 0 ? page_.reserve_file() : Result<>{};
          !reserved) {
        log_.write_line(LogLevel::kWarn, "refused the consent of {} to a backward jump: {}", sender,
                        reserved.error().message);
        continue;
      }
      page_.record_consent(now);
    }
    const bool has_effect = host_->accept_time_jump(sender, now);
    log_.write_line(LogLevel::kWarn, "{} consented to a time jump{}", sender,
                    has_effect ? "" : ", but none is pending");
    next_status_time_ = {};
  }
}

void Daemon::receive_replies(std::size_t server_index, int descriptor) {
  ServerLink& link = links_[server_index];
  while (const std::optional<ReceivedReply> reply = link.receive_reply(descriptor)) {
    if (!config_.chrony_socket.empty()) {
      host_->set_fed_reference_id(server_index, link.get_own_reference_id());
    }
    const bool had_follow_up = host_->get_poll_scheduler().is_follow_up_due(server_index);
    host_->handle_packet(server_index, reply->bytes, reply->counter_receive, read_event_counter(),
                         reply->counter_send);
    if (!had_follow_up && host_->get_poll_scheduler().is_follow_up_due(server_index)) {
      link.prepare_follow_up();
    }
    // Without reading until the socket is empty, a flood cannot starve other servers or the timer.
    if (!reply->has_successor) {
      break;
    }
  }
  needs_address_update_ = needs_address_update_ || link.needs_address_update();
}

void Daemon::deliver_clock_readings() {
  for (std::size_t index = 0; index < links_.size(); ++index) {
    ClockReader* const reader = links_[index].get_clock_reader();
    if (const auto reading = reader != nullptr ? reader->take_reading() : std::nullopt) {
      host_->handle_clock_reading(index, *reading, read_event_counter());
    }
  }
}

}  // namespace curlew
