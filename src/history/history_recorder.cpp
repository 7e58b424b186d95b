#include "history/history_recorder.h"

#include <algorithm>

#include "common/machine_id.h"
#include "history/undeclared_margins.h"
#include "ntp/local_reference.h"

namespace curlew {
namespace {

/// The most history that a power loss can take; the same as for the calibration.
constexpr Duration kFlushInterval = std::chrono::seconds{10};

/// The writer prepares the next segment in the ring's oldest slot.
std::uint64_t get_oldest_sequence(const ClockPage& page) {
  const std::uint64_t newest_sequence = page.head / 2;
  return newest_sequence - std::min(newest_sequence - page.first_sequence, kSegmentRingSize - 2);
}

bool is_same_configuration(const ServerRecord& left, const ServerRecord& right) {
  return left.has_settings_of(right) && (left.address.empty() || left.address == right.address);
}

std::size_t count_local_references(std::span<const ServerRecord> servers) {
  return std::ranges::count_if(servers, [](const ServerRecord& server) {
    return is_local_reference(server.stratum, server.reference_id);
  });
}

bool has_declared_delays(const ServerRecord& server) {
  return server.declarations.min_delays != MinDelays{};
}

}  // namespace

HistoryRecorder::HistoryRecorder(const ClockPage& page, const HostSettings& settings,
                                 std::string host_name)
    : page_(page),
      settings_(settings),
      block_{.counter_identity = settings.counter_identity,
             .host_name = std::move(host_name),
             .is_continued = true,
             .is_freeze_detectable = settings.freeze_detection != FreezeDetection::kNone,
             .withdrawals = CounterRange{}},
      last_flush_counter_(page.publish_counter) {
  block_.counter_identity.machine_id = get_history_machine_id(settings.counter_identity.machine_id);
  start_run();
}

void HistoryRecorder::record_page(CounterTicks now) {
  if (page_.first_sequence != block_.run_id || open_sequence_ < get_oldest_sequence(page_)) {
    close_block();
    start_run();
  }
  for (; open_sequence_ < page_.head / 2; ++open_sequence_) {
    const Segment& successor = page_.get_segment(open_sequence_ + 1);
    if (successor.start_counter > now) {
      break;
    }
    close_span(successor.start_counter);
    open_span_.segment = successor;
    open_undeclared_bound_ = next_undeclared_bound_;
  }
  block_.end_counter = std::max(block_.end_counter, now);
}

void HistoryRecorder::record_undeclared_bound(const std::optional<UndeclaredBound>& bound,
                                              CounterTicks now) {
  record_page(now);
  next_undeclared_bound_ = bound;
}

void HistoryRecorder::record_status(const HostStatus& status,
                                    std::span<const std::string> addresses, CounterTicks now) {
  record_page(now);
  record_servers(status, addresses);
  StatusRecord record{.counter = now, .limit = status.limit};
  for (const ServerStatus& server : status.servers) {
    record.verdicts.push_back(server.verdict);
  }
  if (block_.statuses.empty() || block_.statuses.back().limit != record.limit ||
      block_.statuses.back().verdicts != record.verdicts) {
    block_.statuses.push_back(std::move(record));
  }
}

void HistoryRecorder::record_clock_sample(const ClockSample& sample, std::size_t step_count) {
  // The bracket is reversed if the counter restarted inside it.
  if (sample.counter.earliest <= sample.counter.latest && sample.system_time_ns >= 0 &&
      sample.system_time_ns < kTimestampLimit.count()) {
    record_page(sample.counter.latest);
    block_.clock_samples.insert(block_.clock_samples.end(),
                                1 + std::min<std::size_t>(step_count, 2), sample);
    has_unwritten_assumption_ |= step_count != 0;
  }
}

void HistoryRecorder::record_max_slew(std::optional<std::uint32_t> max_slew_ppm) {
  if (max_slew_ppm != block_.max_slew_ppm && !block_.clock_samples.empty()) {
    close_block();
  }
  block_.max_slew_ppm = max_slew_ppm;
}

void HistoryRecorder::record_alarm(const Alarm& alarm, CounterTicks now) {
  record_page(now);
  block_.alarms.push_back({now, alarm});
}

void HistoryRecorder::record_withdrawal(CounterTicks now) {
  record_page(now);
  const CounterRange earlier = block_.withdrawals.value_or(CounterRange{});
  block_.withdrawals = {earlier.latest != 0 ? earlier.earliest : now, now};
}

bool HistoryRecorder::is_flush_due(CounterTicks now, Duration max_call_interval) const {
  const auto interval_ticks = static_cast<CounterTicks>(
      to_seconds(kFlushInterval - max_call_interval) * static_cast<double>(page_.ticks_per_second));
  return now - last_flush_counter_ >= interval_ticks || !block_.alarms.empty() ||
         !closed_blocks_.empty() || has_unwritten_assumption_ || is_ring_half_unwritten() ||
         has_unwritten_stall();
}

Bytes HistoryRecorder::take_blocks(CounterTicks now, UnixTime system_time) {
  Bytes bytes;
  take_blocks(now, system_time,
              [&bytes](const HistoryBlock& block) { append_history_block(block, bytes); });
  return bytes;
}

void HistoryRecorder::take_blocks(CounterTicks now, UnixTime system_time,
                                  const BlockHandler& handle_block) {
  record_page(now);
  close_block();
  last_flush_counter_ = now;
  for (HistoryBlock& block : closed_blocks_) {
    block.system_time = system_time;
    handle_block(block);
  }
  closed_blocks_.clear();
  has_unwritten_assumption_ = false;
}

void HistoryRecorder::record_path_faults(std::size_t server_index,
                                         std::span<const PathFault> faults) {
  std::vector<PathFault> delay_faults;
  std::ranges::copy_if(faults, std::back_inserter(delay_faults), is_stored_in_history,
                       &PathFault::kind);
  block_.servers[server_index].delay_faults = current_servers_[server_index].delay_faults =
      delay_faults;
}

void HistoryRecorder::record_servers(const HostStatus& status,
                                     std::span<const std::string> addresses) {
  std::vector<ServerRecord> servers;
  for (std::size_t index = 0; index < status.servers.size(); ++index) {
    const ServerStatus& server = status.servers[index];
    const ServerSettings& settings = settings_.servers[index];
    servers.push_back(
        {.name = server.name,
         .address = addresses[index],
         .declarations = {settings.min_delays, settings.max_error,
                          settings.max_error ? std::optional{settings.healthy_state}
                                             : std::nullopt},
         .is_declaration_disproved = server.declaration_state == DeclarationState::kDisproved,
         .stratum = server.stratum,
         .reference_id = server.reference_id,
         .group = settings.group,
         .min_round_trip = server.diagnostics.min_round_trip});
  }
  const OscillatorEnvelope& envelope = settings_.envelope;
  const HostDeclarations declarations{static_cast<std::uint32_t>(status.tolerated_liar_count),
                                      envelope.max_nominal_error, envelope.max_baseline_deviation,
                                      envelope.rate_change_limit_ppb_per_s};
  // A disproof gets its own block, whose start dates it.
  if (block_.declarations &&
      (block_.declarations != declarations ||
       !std::ranges::equal(block_.servers, servers, is_same_configuration))) {
    close_block();
    block_.statuses.clear();
    block_.servers.clear();
  }
  current_servers_ = servers;
  // A block for each change of reference would let one server multiply the history's size.
  for (std::size_t index = 0; index < std::min(block_.servers.size(), servers.size()); ++index) {
    if (const ServerRecord& earlier = block_.servers[index];
        is_local_reference(earlier.stratum, earlier.reference_id)) {
      servers[index].stratum = earlier.stratum;
      servers[index].reference_id = earlier.reference_id;
    }
  }
  has_unwritten_assumption_ |=
      (!block_.declarations && std::ranges::any_of(servers, has_declared_delays)) ||
      count_local_references(servers) > std::max(closed_local_count_, status.tolerated_liar_count);
  block_.declarations = declarations;
  block_.servers = std::move(servers);
}

void HistoryRecorder::start_run() {
  open_sequence_ = get_oldest_sequence(page_);
  open_span_.segment = page_.get_segment(open_sequence_);
  open_span_.begin_counter = open_span_.segment.start_counter;
  open_undeclared_bound_ = next_undeclared_bound_ = std::nullopt;
  block_.run_id = page_.first_sequence;
  block_.end_counter = 0;
  block_.statuses.clear();
}

void HistoryRecorder::close_span(CounterTicks end_counter) {
  if (open_span_.begin_counter < end_counter) {
    ServedSpan& span = block_.spans.emplace_back(open_span_);
    span.end_counter = end_counter;
    if (open_undeclared_bound_) {
      span.undeclared_margins =
          compute_undeclared_margins(span, *open_undeclared_bound_, page_.ticks_per_second);
    }
    open_span_.begin_counter = end_counter;
  }
}

void HistoryRecorder::close_block() {
  // No later segment can start before a counter value that has already passed.
  close_span(block_.end_counter);
  closed_blocks_.push_back(block_);
  closed_local_count_ = count_local_references(block_.servers);
  block_.spans.clear();
  block_.alarms.clear();
  block_.clock_samples.clear();
  block_.stalled_commits.clear();
  block_.withdrawals = CounterRange{};
  block_.servers = current_servers_;
  if (!block_.statuses.empty()) {
    block_.statuses.erase(block_.statuses.begin(), block_.statuses.end() - 1);
    block_.statuses.back().counter = block_.end_counter;
  }
}

}  // namespace curlew
