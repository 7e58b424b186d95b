// The invariants of JumpGuard, through restarts, reboots and consents.

#include <algorithm>
#include <array>
#include <random>

#include "host/jump_fixture.h"

namespace curlew {
namespace {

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
    record_server_error();
  }

  void record_server_error() {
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
  record_server_error();
  run_for(20s);
  give_consent();
  EXPECT_LT(run_until_answer(), 10s);
}

INSTANTIATE_TEST_SUITE_P(Seeds, JumpModelTest, testing::Range(0, 40));

}  // namespace
}  // namespace curlew
