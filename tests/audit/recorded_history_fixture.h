#pragma once

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "audit/auditor.h"
#include "audit/restamper.h"
#include "client/page_reader.h"
#include "history/history_recorder.h"
#include "host/world/host_fixture.h"

namespace curlew {

inline Duration get_duration(const AuditReport& report, Grade grade) {
  return Duration{report.host.durations.get_duration(grade)};
}

/// Records a host's history as the daemon does, and every answer that the clock gave.
class RecordedHistoryTest : public HostFixture {
 public:
  void SetUp() override { synchronize_host(); }

  void start_host() override {
    HostFixture::start_host();
    recorder_.emplace(*page, settings, "capture-1");
  }

  void handle_publication(const Segment& /*segment*/) override {
    recorder_->record_page(read_counter());
  }

  [[nodiscard]] bool needs_undeclared_bound() const override { return records_undeclared_bound; }

  void handle_undeclared_bound(const std::optional<UndeclaredBound>& bound) override {
    recorder_->record_undeclared_bound(bound, read_counter());
  }

  void handle_withdrawal() override { recorder_->record_withdrawal(read_counter()); }

  void handle_alarm(const Alarm& alarm) override { recorder_->record_alarm(alarm, read_counter()); }

  void handle_probe(const Reading& reading) override {
    readings.push_back(reading);
    const std::int64_t true_ns = true_time.time_since_epoch().count();
    if (reading.has_time() && (true_ns < reading.earliest_ns || true_ns > reading.latest_ns)) {
      wrong_times.emplace_back(Duration{reading.time_ns});
    }
    if (host && !is_paused && readings.size() % 10 == 0) {
      recorder_->record_clock_sample(
          {{read_counter(), read_counter()}, true_ns + system_clock_error.count()});
      recorder_->record_status(get_status(), addresses, read_counter());
      if (recorder_->is_flush_due(read_counter())) {
        flush_history();
      }
    }
  }

  void flush_history() {
    const auto add_block = [this](const HistoryBlock& block) { blocks.push_back(block); };
    EXPECT_THAT(
        decode_history_blocks(
            recorder_->take_blocks(read_counter(), true_time + system_clock_error), add_block),
        testing::IsEmpty());
  }

  /// Checks every reading against its conversion, and returns how many have none.
  int restamp_readings() {
    run_for(20ms);
    readings.pop_back();
    flush_history();
    Restamper restamper(0, std::numeric_limits<CounterTicks>::max());
    for (const HistoryBlock& block : blocks) {
      restamper.add_block(block);
    }
    int unknown_count = 0;
    for (const Reading& expected_reading : readings) {
      const Reading reading = restamper.convert_counter(expected_reading.counter);
      if (reading.status == ClockStatus::kUnknown) {
        ++unknown_count;
      } else {
        EXPECT_EQ(reading, expected_reading);
      }
    }
    return unknown_count;
  }

  AuditReport audit_history(const AuditSettings& audit_settings) {
    flush_history();
    Auditor auditor(audit_settings);
    for (const HistoryBlock& block : blocks) {
      auditor.add_block(block);
    }
    AuditReport report = auditor.finish_report().value();
    EXPECT_EQ(Duration{report.host.durations.get_total()}, report.host.period.get_duration());
    violations = report.violations.read_elements(0, report.violations.size());
    return report;
  }

  /// Returns the contradicted duration, after checking that it covers every wrong answer.
  Duration audit_wrong_answers() {
    const AuditReport report = audit_history({.tolerance = 1ms});
    EXPECT_THAT(wrong_times, testing::Not(testing::IsEmpty()));
    EXPECT_EQ(std::ranges::count_if(
                  wrong_times,
                  [this](UnixTime time) {
                    return std::ranges::none_of(violations, [time](const GradedPeriod& violation) {
                      return violation.period.begin <= time && time < violation.period.end;
                    });
                  }),
              0);
    return get_duration(report, Grade::kContradicted);
  }

  HistoryRecorder& get_recorder() { return *recorder_; }

  /// Freezes the machine, and records the alarm of a suspension or of VMClock.
  void report_freeze(Duration duration) {
    freeze_machine(duration);
    handle_alarm({AlarmKind::kCounterDiscontinuity, true, "frozen"});
  }

  void run_outage(Duration duration) {
    stop_servers(6);
    run_for(duration);
    servers.assign(6, {});
    run_for(1min);
  }

  /// Starts the daemon with a system clock that is `error` ahead until before the first reply.
  void start_host_before_clock_correction(Duration error) {
    const std::vector<TestServer> original_servers = servers;
    for (TestServer& server : servers) {
      server.is_reachable = false;
    }
    system_clock_error = error;
    settings.system_time = true_time + error;
    start_host();
    run_for(3s);
    system_clock_error = 0s;
    run_for(10s);
    servers = original_servers;
  }

  /// Of the recorded system times.
  Duration system_clock_error{};
  /// Without it, the history is graded as one of version 4.
  bool records_undeclared_bound = false;
  std::vector<std::string> addresses{6, "192.0.2.1:123"};
  std::vector<Reading> readings;
  /// The served times of the answers that excluded true time.
  std::vector<UnixTime> wrong_times;
  std::vector<HistoryBlock> blocks;
  /// Of the last audit.
  std::vector<GradedPeriod> violations;

 private:
  std::optional<HistoryRecorder> recorder_;
};

class CarriedHistoryTest : public RecordedHistoryTest {
 public:
  CarriedHistoryTest() { settings.route_floors = kCarriedRouteFloors; }
};

}  // namespace curlew
