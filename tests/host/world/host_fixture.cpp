#include "host/world/host_fixture.h"

#include <algorithm>

#include "client/page_reader.h"
#include "client/recorded_span.h"

namespace curlew {
namespace {

constexpr Duration kProbeInterval = 20ms;

}  // namespace

HostFixture::HostFixture() {
  settings.counter_identity = {.machine_id = "machine", .boot_id = "boot", .source_name = "table"};
  for (const char* name : {"a1", "a2", "b1", "b2", "c1", "c2"}) {
    settings.servers.push_back({.name = name});
  }
}

void HostFixture::start_host() {
  const CounterDescription description{.ticks_per_second =
                                           settings.counter_identity.nominal_ticks_per_second};
  page_writer_.emplace(
      *page, description, [this] { return read_counter(); },
      std::exchange(max_counter_before_jump, std::nullopt));
  store_.emplace(disk);
  host.emplace(settings,
               is_load_stalled ? LoadedCalibrations{.has_unread_calibration = true}
                               : store_->load_calibrations(),
               *page_writer_, nonce_source_, *this, read_counter());
}

void HostFixture::kill_host() {
  host.reset();
  replies_.clear();
  pending_save_.reset();
}

void HostFixture::delete_runtime_files() {
  *page = {};
  settings.distrust_record.clear();
  settings.settings_record = Bytes{};
}

void HostFixture::reboot_machine(Duration downtime) {
  kill_host();
  disk.lose_power();
  delete_runtime_files();
  boot_time_ = true_time += downtime;
  settings.counter_identity.boot_id += "+";
}

void HostFixture::synchronize_host() {
  start_host();
  run_for(2min);
  ASSERT_EQ(read_clock().status, ClockStatus::kSynchronized);
  unanswered_probe_count = 0;
}

void HostFixture::run_for(Duration duration) {
  const UnixTime end_time = true_time + duration;
  while (true_time < end_time && !HasFailure()) {
    const UnixTime probe_time = std::min(end_time, true_time + kProbeInterval);
    while (host && !is_paused && true_time < probe_time) {
      deliver_events();
      const auto timer_delay = static_cast<std::int64_t>(host->get_next_timer() - read_counter());
      true_time =
          std::min({probe_time, true_time + Duration{std::max<std::int64_t>(timer_delay, 1)},
                    replies_.empty() ? probe_time : replies_.front().arrival_time});
    }
    true_time = probe_time;
    const Reading reading = read_clock();
    unanswered_probe_count += reading.has_time() ? 0 : 1;
    handle_probe(reading);
  }
}

Duration HostFixture::run_until_answer(Duration timeout) {
  Duration elapsed{};
  for (; elapsed < timeout && !read_clock().has_time() && !HasFailure(); elapsed += 1ms) {
    run_for(1ms);
  }
  return elapsed;
}

void HostFixture::freeze_machine(Duration duration) {
  replies_.clear();
  true_time += duration;
  boot_time_ += duration;
}

void HostFixture::set_server_errors(std::size_t server_count, Duration error) {
  for (std::size_t index = 0; index < server_count; ++index) {
    servers[index].server_error = error;
  }
}

void HostFixture::stop_servers(std::size_t server_count) {
  TestServer server;
  server.is_reachable = false;
  std::fill_n(servers.begin(), server_count, server);
}

void HostFixture::set_one_way_delay(Duration delay) {
  for (TestServer& server : servers) {
    server.forward_delay = server.reverse_delay = delay;
  }
}

Reading HostFixture::read_clock() {
  const Reading reading = read_page_at(*page, read_counter());
  if (reading.has_time()) {
    EXPECT_GE(reading.time_ns, std::exchange(last_served_time_ns, reading.time_ns));
  }
  const auto expect_true_time = [this](const auto& interval) {
    const std::int64_t expected_ns = (get_utc() + *expected_error).time_since_epoch().count();
    EXPECT_LE(interval.earliest_ns, expected_ns);
    EXPECT_GE(interval.latest_ns, expected_ns);
  };
  if (expected_error && reading.has_time()) {
    expect_true_time(reading);
  } else if (const RecordedTime time = find_recorded_time(*page, reading.counter);
             expected_error && time.evidence == TimeEvidence::kWideInterval &&
             !was_alarm_raised(AlarmKind::kOperatorConsent)) {
    expect_true_time(time);
  }
  return reading;
}

CounterTicks HostFixture::read_counter() const { return to_counter(true_time); }

UnixTime HostFixture::get_utc() const { return to_utc(true_time); }

bool HostFixture::is_alarm_active(AlarmKind kind) const {
  return std::ranges::count(get_status().active_alarms, kind, &Alarm::kind) != 0;
}

bool HostFixture::was_alarm_raised(AlarmKind kind) const {
  return std::ranges::count(alarms, kind, &Alarm::kind) != 0;
}

void HostFixture::declare_max_error(std::size_t server_index, Duration max_error) {
  const TestServer& server = servers[server_index];
  ReferenceReading reading{.root_dispersion = server.root_distance};
  if (server.modify_reading) {
    server.modify_reading(reading);
  }
  settings.servers[server_index].max_error = max_error;
  // The header rounds the root distance up.
  settings.servers[server_index].healthy_state = {reading.root_dispersion + 16us, reading.stratum,
                                                  1min, reading.reference_id};
}

void HostFixture::send_packet(std::size_t server_index, FlowId flow_id, ByteView packet) {
  TestServer& server = servers[server_index];
  ++server.request_count;
  if (server.select_route) {
    server.select_route(flow_id);
  }
  const UnixTime service_time = true_time + server.draw_forward_delay(random_);
  const UnixTime server_time = to_utc(service_time) + server.server_error;
  ReferenceReading reading{
      .receive = server_time, .transmit = server_time, .root_dispersion = server.root_distance};
  if (leap_second.direction != 0 && to_utc(service_time) == service_time) {
    reading.leap =
        leap_second.direction > 0 ? LeapIndicator::kInsertSecond : LeapIndicator::kDeleteSecond;
  }
  if (server.modify_reading) {
    server.modify_reading(reading);
  }
  const UnixTime arrival_time = service_time + server.draw_reverse_delay(random_) +
                                (server.draw_queue_delay ? server.draw_queue_delay() : 0s);
  Reply reply{arrival_time, to_counter(arrival_time), server_index};
  if (server.is_reachable &&
      is_answered(responder_.answer_request(packet, reading, reply.packet))) {
    replies_.insert(std::ranges::upper_bound(replies_, arrival_time, {}, &Reply::arrival_time),
                    reply);
  }
}

void HostFixture::deliver_events() {
  for (; !replies_.empty() && replies_.front().arrival_time <= true_time; replies_.pop_front()) {
    const Reply& reply = replies_.front();
    // A reload closes the sockets of the servers that it removes.
    if (reply.server_index >= host->get_server_identities().size()) {
      continue;
    }
    host->handle_packet(reply.server_index, reply.packet.get_bytes(), reply.arrival_counter,
                        read_counter());
  }
  host->handle_timer(read_counter());
  if (pending_save_ && !disk.is_stalled()) {
    host->handle_save_result(store_->save_with_ceiling(*std::exchange(pending_save_, std::nullopt),
                                                       settings.guards.requires_durable_ceiling),
                             read_counter());
  }
}

UnixTime HostFixture::to_utc(UnixTime time) const {
  const UnixTime leap_start = leap_second.leap_time - (leap_second.direction < 0 ? 1s : 0s);
  return time - (time >= leap_start ? leap_second.direction : 0) * 1s;
}

CounterTicks HostFixture::to_counter(UnixTime time) const {
  const Duration uptime = time - boot_time_;
  return counter_origin +
         (uptime + round_to_duration(to_seconds(uptime) * counter_rate_ppb)).count();
}

}  // namespace curlew
