// The invariants of JumpGuard, through restarts, reboots and consents.

#include <algorithm>
#include <array>
#include <random>

#include "host/jump_guard.h"
#include "host/world/host_fixture.h"
#include "support/known_failure.h"

namespace curlew {
namespace {

constexpr Duration kMonth = std::chrono::days{30};

class JumpInvariantTest : public HostFixture {
 protected:
  void SetUp() override { synchronize_host(); }

  void restart_host() {
    kill_host();
    start_host();
  }

  void restart_without_page() {
    kill_host();
    *page = {};
    start_host();
  }

  void set_reachability(bool is_reachable) {
    for (TestServer& server : servers) {
      server.is_reachable = is_reachable;
    }
  }

  void run_until_save() {
    const std::uint64_t sequence = host->get_progress().saved_calibration.value().sequence;
    while (host->get_progress().saved_calibration.value().sequence == sequence) {
      run_for(20ms);
    }
  }

  void expect_limit(ServiceLimit limit) {
    run_for(20s);
    EXPECT_FALSE(read_clock().has_time());
    EXPECT_EQ(get_status().limit, limit);
  }
};

TEST_F(JumpInvariantTest, AllowanceOfARebootEndsAtTheFirstAnswer) {
  reboot_machine(1min);
  start_host();
  run_for(15s);
  set_server_errors(6, kMonth);
  expect_limit(ServiceLimit::kForwardJump);
  restart_host();
  expect_limit(ServiceLimit::kForwardJump);
}

TEST_F(JumpInvariantTest, AllowanceOfARebootDoesNotReturnWithAnUnsavedCalibration) {
  reboot_machine(1min);
  disk.set_fault_mode(sim::DiskFaultMode::kFull);
  start_host();
  run_for(15s);
  set_server_errors(6, kMonth);
  expect_limit(ServiceLimit::kForwardJump);
  restart_host();
  expect_limit(ServiceLimit::kForwardJump);
}

TEST_F(JumpInvariantTest, RestartInTheSameBootGivesNoAllowance) {
  set_server_errors(6, kMonth);
  expect_limit(ServiceLimit::kForwardJump);
  settings.system_time = true_time;
  settings.counter_identity.source_name = "tsc";
  restart_without_page();
  expect_limit(ServiceLimit::kForwardJump);
}

TEST_F(JumpInvariantTest, AllowanceOfTheSystemClockEndsAtTheFirstAnswer) {
  settings.system_time = true_time + kMonth;
  restart_host();
  run_for(15s);
  set_server_errors(6, kMonth);
  expect_limit(ServiceLimit::kForwardJump);
}

TEST_F(JumpInvariantTest, LostPageDoesNotLetServersTurnTimeBack) {
  set_server_errors(6, -300s);
  expect_limit(ServiceLimit::kBehindServedTime);
  restart_without_page();
  expect_limit(ServiceLimit::kBehindServedTime);
}

TEST_F(JumpInvariantTest, LostPageStillOrdersHoldoverPastTheCeiling) {
  kill_host();
  run_for(60s);
  ASSERT_TRUE(read_clock().has_time());
  set_server_errors(6, -25s);
  restart_without_page();
  expect_limit(ServiceLimit::kBehindServedTime);
}

TEST_F(JumpInvariantTest, LostPageIsOrderedAfterSavesHaveFailed) {
  disk.set_fault_mode(sim::DiskFaultMode::kFull);
  run_for(1h);
  set_server_errors(6, -30s);
  restart_without_page();
  expect_limit(ServiceLimit::kBehindServedTime);
}

TEST_F(JumpInvariantTest, LostPageCostsMillisecondsWithHonestServers) {
  restart_without_page();
  EXPECT_LT(run_until_answer(), 100ms);
}

TEST(JumpGuardTest, AllowanceSavedByRelease040IsNotTakenForServedTime) {
  constexpr UnixTime kServedTime{1'800'000'000s};
  constexpr CounterTime kNow{100s};
  for (const Duration allowance : {Duration{25s}, 3 * kMonth}) {
    const Calibration calibration{.anchor = TimeAnchor{kNow, kServedTime + allowance},
                                  .ceiling = kServedTime + kCeilingLead,
                                  .format_version = 3};
    const ResumePlan plan{.calibration = &calibration,
                          .is_same_boot = true,
                          .is_same_oscillator = true,
                          .is_same_counter_run = true};
    JumpGuard guard;
    guard.restore_state(plan, kServedTime, kNow);
    EXPECT_FALSE(guard.find_ceiling_wait(kServedTime + 1ms));
    guard.restore_state(plan, {}, kNow);
    EXPECT_EQ(guard.find_ceiling_wait(kServedTime), kCeilingLead);
  }
}

TEST_F(JumpInvariantTest, UnreadCalibrationDoesNotStopAPageThatAnsweredLongAgo) {
  set_one_way_delay(3ms);
  run_for(10min);
  ASSERT_EQ(get_status().limit, ServiceLimit::kBoundTooWide);
  kill_host();
  set_one_way_delay(100us);
  is_load_stalled = true;
  start_host();
  EXPECT_LT(run_until_answer(), 1s);
}

TEST_F(JumpInvariantTest, KillAfterAContradictionDoesNotRestoreTheSavedBound) {
  run_until_save();
  counter_origin += 60'000'000'000;
  disk.set_fault_mode(sim::DiskFaultMode::kFull);
  expected_error.reset();
  run_for(8s);
  ASSERT_EQ(get_status().limit, ServiceLimit::kBehindServedTime);
  expected_error = 0s;
  set_reachability(false);
  restart_host();
  EXPECT_EQ(run_until_answer(10s), 10s);
  restart_without_page();
  EXPECT_EQ(run_until_answer(10s), 10s);
}

TEST_F(JumpInvariantTest, CeilingCoversTheFirstAnswersAfterAnOutage) {
  set_reachability(false);
  run_for(10min);
  run_until_save();
  disk.set_fault_mode(sim::DiskFaultMode::kFull);
  set_reachability(true);
  run_until_answer();
  run_for(1s);
  reboot_machine(1s);
  set_server_errors(6, -5s);
  expected_error = -5s;
  start_host();
  EXPECT_LT(run_until_answer(), 40s);
}

TEST_F(JumpInvariantTest, CeilingCoversTheHoldoverOfAnInheritedSegment) {
  set_reachability(false);
  settings.servers[0].name = "d1";
  host->reconfigure(settings, read_counter());
  run_for(45s);
  ASSERT_TRUE(read_clock().has_time());
  const Calibration saved = decode_calibration(disk.get_image().at("calibration")).value();
  EXPECT_GT(saved.ceiling, true_time);
}

TEST_F(JumpInvariantTest, CeilingCoversTheHoldoverAfterARestartIntoAnOutage) {
  for (const Duration run_duration : {25'000ms, 500ms}) {
    set_reachability(true);
    run_for(2min);
    run_until_save();
    run_for(7s);
    set_reachability(false);
    for (Duration elapsed{}; elapsed < 50s; elapsed += run_duration) {
      restart_host();
      run_for(run_duration);
      ASSERT_TRUE(read_clock().has_time());
      const Calibration saved = decode_calibration(disk.get_image().at("calibration")).value();
      ASSERT_GT(saved.ceiling, true_time);
      ASSERT_NEAR(saved.rate.value().ppb, kTrueRatePpb, 100);
    }
  }
}

TEST_F(JumpInvariantTest, CeilingCoversTheFirstAnswersAfterARebootAndAfterAStep) {
  for (const bool is_reboot : {true, false}) {
    expected_error.reset();
    if (is_reboot) {
      reboot_machine(1h);
      start_host();
    } else {
      run_until_save();
      set_server_errors(6, 500s);
      run_for(2s);
    }
    run_until_answer();
    run_for(100ms);
    const Calibration saved = decode_calibration(disk.get_image().at("calibration")).value();
    EXPECT_GT(saved.ceiling.time_since_epoch().count(), last_served_time_ns) << is_reboot;
  }
}

TEST_F(JumpInvariantTest, CeilingCoversTheFirstAnswersAfterARejectedCalibration) {
  reboot_machine(1h);
  disk.restore_image({{"calibration", {1, 2, 3}}});
  start_host();
  run_until_answer();
  run_for(100ms);
  EXPECT_TRUE(is_alarm_active(AlarmKind::kCalibrationRejected));
  reboot_machine(1s);
  set_server_errors(6, -5s);
  expected_error = -5s;
  start_host();
  EXPECT_LT(run_until_answer(), 40s);
}

TEST_F(JumpInvariantTest, BackwardConsentCoversNoOtherJump) {
  reboot_machine(1s);
  set_server_errors(6, -60s);
  start_host();
  expect_limit(ServiceLimit::kBehindServedTime);
  set_reachability(false);
  run_for(3min);
  ASSERT_TRUE(host->accept_time_jump("uid 0", read_counter()));
  set_reachability(true);
  set_server_errors(6, kMonth);
  expect_limit(ServiceLimit::kForwardJump);
  set_server_errors(6, -kMonth);
  expect_limit(ServiceLimit::kBehindServedTime);
}

TEST_F(JumpInvariantTest, ConsentToAnImplausibleTimeCoversNoOtherTime) {
  reboot_machine(1min);
  disk.restore_image({});
  settings.system_time = true_time;
  set_server_errors(6, std::chrono::years{11});
  start_host();
  expect_limit(ServiceLimit::kImplausibleTime);
  set_reachability(false);
  run_for(3min);
  ASSERT_TRUE(host->accept_time_jump("uid 0", read_counter()));
  set_reachability(true);
  set_server_errors(6, std::chrono::years{20});
  expect_limit(ServiceLimit::kImplausibleTime);
}

TEST_F(JumpInvariantTest, OrderSurvivesARebootAfterTheDiskHasFailed) {
  disk.set_fault_mode(sim::DiskFaultMode::kError);
  run_for(2min);
  const std::int64_t last_time_ns = std::exchange(last_served_time_ns, 0);
  reboot_machine(10s);
  set_server_errors(6, -60s);
  expected_error.reset();
  start_host();
  run_until_answer();
  EXPECT_KNOWN_FAILURE(read_clock().time_ns >= last_time_ns,
                       "journal/bug-ceiling-without-a-disk.md");
}

TEST_F(JumpInvariantTest, SystemClockOrdersARebootAfterAnswersPastTheCeiling) {
  for (const bool is_daemon_dead : {false, true}) {
    set_server_errors(6, 0s);
    disk.set_fault_mode(std::nullopt);
    settings.system_time = true_time;
    restart_host();
    run_for(2min);
    is_daemon_dead ? kill_host() : disk.set_fault_mode(sim::DiskFaultMode::kFull);
    run_for(70s);
    ASSERT_TRUE(read_clock().has_time());
    reboot_machine(10s);
    set_server_errors(6, -30s);
    expected_error.reset();
    settings.system_time = true_time;
    start_host();
    EXPECT_LT(run_until_answer(), 30s);
  }
}

TEST_F(JumpInvariantTest, WrongSystemClockDoesNotDelayTheAnswersAfterAReboot) {
  // An error of 5 minutes is small enough to count, but follows a boot with a wrong system clock.
  for (const Duration error : {0min, 30min, 5min, 5min, 0min, 0min}) {
    reboot_machine(1min);
    settings.system_time = true_time + error;
    start_host();
    EXPECT_LT(run_until_answer(), 100ms);
    run_for(20s);
  }
}

TEST_F(JumpInvariantTest, LateFirstAnswerKeepsTheCeilingExtension) {
  reboot_machine(1min);
  set_reachability(false);
  settings.system_time = true_time;
  start_host();
  run_for(2h);
  set_reachability(true);
  run_for(2min);
  EXPECT_TRUE(decode_calibration(disk.get_image().at("calibration"))->has_accurate_system_clock);
}

TEST_F(JumpInvariantTest, SuspendBeforeTheFirstAnswerKeepsTheCeilingExtension) {
  reboot_machine(1min);
  settings.system_time = true_time;
  start_host();
  freeze_machine(1h);
  host->handle_counter_discontinuity(1h, read_counter());
  run_for(1min);
  EXPECT_TRUE(decode_calibration(disk.get_image().at("calibration"))->has_accurate_system_clock);
}

TEST_F(JumpInvariantTest, PreviousCalibrationCoversTheAnswersAfterAStep) {
  expected_error.reset();
  run_until_save();
  set_server_errors(6, 500s);
  run_for(2s);
  run_until_answer();
  run_for(100ms);
  reboot_machine(1s);
  disk.restore_image(
      {{"calibration", {1, 2, 3}}, {"calibration.old", disk.get_image().at("calibration.old")}});
  set_server_errors(6, 490s);
  start_host();
  EXPECT_LT(run_until_answer(), 45s);
}

TEST_F(JumpInvariantTest, BackwardCounterJumpWithServersBehindKeepsTheOrder) {
  expected_error.reset();
  Duration error{};
  for (const Duration jump : {Duration{300ms}, Duration{2s}, Duration{1min}}) {
    for (Duration phase{}; phase < 1s; phase += 90ms) {
      run_for(30s + phase);
      counter_origin -= jump.count();
      set_server_errors(6, error -= 5s);
      // The timer of a real daemon does not depend on the counter.
      host->handle_timer(read_counter());
      EXPECT_LT(run_until_answer(), 10s);
    }
  }
}

TEST_F(JumpInvariantTest, BackwardCounterJumpAfterAPauseKeepsTheOrder) {
  expected_error.reset();
  is_paused = true;
  run_for(20s);
  counter_origin -= Duration{1min}.count();
  set_server_errors(6, -30s);
  is_paused = false;
  host->handle_counter_discontinuity(0s, read_counter(), 21s);
  EXPECT_LT(run_until_answer(), 32s);
}

TEST_F(JumpInvariantTest, BackwardCounterJumpWithoutADaemonKeepsTheOrder) {
  expected_error.reset();
  run_until_save();
  run_for(5s);
  kill_host();
  run_for(3s);
  // The counter is then between the last save and the last publication.
  counter_origin -= Duration{6s}.count();
  set_server_errors(6, -10s);
  start_host();
  EXPECT_LT(run_until_answer(), 40s);
}

TEST_F(JumpInvariantTest, BackwardCounterJumpWithinAPauseKeepsTheOrder) {
  expected_error.reset();
  is_paused = true;
  run_for(20s);
  counter_origin -= Duration{10s}.count();
  set_server_errors(6, -30s);
  is_paused = false;
  // The daemon reports this after has_counter_lost_time().
  host->handle_counter_discontinuity(0s, read_counter(), 21s);
  EXPECT_LT(run_until_answer(), 32s);
}

TEST_F(JumpInvariantTest, BackwardCounterJumpWithinADowntimeKeepsTheOrder) {
  expected_error.reset();
  kill_host();
  run_for(20s);
  const std::int64_t last_time_ns = std::exchange(last_served_time_ns, 0);
  counter_origin -= Duration{10s}.count();
  set_server_errors(6, -30s);
  start_host();
  run_for(3s);
  run_until_answer();
  EXPECT_KNOWN_FAILURE(read_clock().time_ns >= last_time_ns,
                       "journal/bug-counter-jump-lowers-served-time.md");
}

TEST_F(JumpInvariantTest, LyingMajorityCannotAdvanceTheHostInSmallSteps) {
  expected_error.reset();
  for (const Duration error : {300s, 600s, 900s}) {
    set_server_errors(4, error);
    run_for(10min);
    ASSERT_TRUE(read_clock().has_time());
    restart_host();
  }
  set_server_errors(4, 1200s);
  expect_limit(ServiceLimit::kForwardJump);
  restart_host();
  expect_limit(ServiceLimit::kForwardJump);
  ASSERT_TRUE(host->accept_time_jump("uid 0", read_counter()));
  EXPECT_LT(run_until_answer(), 1s);
}

TEST_F(JumpInvariantTest, LyingMajorityCannotAdvanceTheHostInTwoQuickSteps) {
  expected_error.reset();
  for (const Duration error : {900s, 1800s}) {
    set_server_errors(4, error);
    run_for(20s);
  }
  EXPECT_FALSE(read_clock().has_time());
}

TEST_F(JumpInvariantTest, RepeatedFreezesNeedNoConsentBesideASilentServerAndALiar) {
  servers[4].is_reachable = false;
  servers[5].server_error = -kMonth;
  for (int freeze_count = 0; freeze_count < 4; ++freeze_count) {
    expected_error.reset();
    freeze_machine(900s);
    run_for(10s);
    expected_error = 0s;
    run_for(30s);
    EXPECT_TRUE(read_clock().has_time());
  }
}

TEST_F(JumpInvariantTest, AllServersCannotAdvanceTheHostInSmallSteps) {
  expected_error.reset();
  for (const Duration error : {900s, 1800s}) {
    set_server_errors(6, error);
    run_for(20s);
  }
  EXPECT_KNOWN_FAILURE(!read_clock().has_time(), "journal/bug-majority-advances-in-steps.md");
}

/// The model knows only the last answer and the allowance. The fixture checks the order.
class JumpModelTest : public JumpInvariantTest, public testing::WithParamInterface<int> {
 protected:
  void handle_probe(const Reading& reading) override {
    if (reading.has_time()) {
      const Duration error = UnixTime{Duration{reading.time_ns}} - true_time;
      EXPECT_LE(error - served_error_, allowance_ + 1001s);
      served_error_ = error;
      allowance_ = {};
    }
  }

  int draw_index(int count) { return std::uniform_int_distribution(0, count - 1)(generator_); }

  void give_consent() {
    if (!needs_consent(get_status().limit)) {
      return;
    }
    if (get_status().limit == ServiceLimit::kBehindServedTime) {
      last_served_time_ns = 0;
    }
    // The refused time is one that the servers had since the last answer.
    allowance_ = std::max(allowance_, max_server_error_ - served_error_);
    EXPECT_TRUE(host->accept_time_jump("uid 0", read_counter()));
  }

  void apply_random_event() {
    constexpr std::array<Duration, 8> kErrors{0s, 0s, -5s, -300s, -kMonth, 20s, 900s, kMonth};
    switch (draw_index(7)) {
      case 0:
        set_reachability(draw_index(3) != 0);
        break;
      case 1:
        set_server_errors(6, kErrors.at(draw_index(kErrors.size())));
        break;
      case 2:
        restart_host();
        break;
      case 3:
        restart_without_page();
        break;
      case 4:
        reboot_machine(draw_index(2) == 0 ? 1s : 10min);
        allowance_ += 3 * kMonth + 1h;
        start_host();
        break;
      default:
        give_consent();
    }
    max_server_error_ = std::max(read_clock().has_time() ? served_error_ : max_server_error_,
                                 servers[0].server_error);
  }

 private:
  std::mt19937 generator_{static_cast<unsigned>(GetParam())};
  Duration served_error_{};
  Duration max_server_error_{};
  Duration allowance_{};
};

TEST_P(JumpModelTest, NoAnswerGoesBackwardOrJumpsWithoutAnAllowance) {
  expected_error.reset();
  constexpr std::array<Duration, 4> kDurations{100ms, 3s, 12s, 200s};
  for (int step = 0; step < 60 && !HasFailure(); ++step) {
    SCOPED_TRACE(step);
    apply_random_event();
    run_for(kDurations.at(draw_index(kDurations.size())));
  }
  set_reachability(true);
  set_server_errors(6, 0s);
  run_for(20s);
  give_consent();
  EXPECT_LT(run_until_answer(), 10s);
}

INSTANTIATE_TEST_SUITE_P(Seeds, JumpModelTest, testing::Range(0, 40));

}  // namespace
}  // namespace curlew
