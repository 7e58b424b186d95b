#include "bench/reference/reference_estimators.h"

#include <gtest/gtest.h>

#include "support/scripted_network.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;

constexpr EstimatorSettings kSettings{.server_count = 6};
constexpr double kTrueRatePpb = 30'000;

/// A noiseless host that polls every server once a second.
class PollingHost {
 public:
  explicit PollingHost(EstimatorFactory make_estimator)
      : make_estimator_(std::move(make_estimator)), estimator_(make_estimator_(kSettings)) {
    network_.rate = {kTrueRatePpb};
  }

  void poll_servers(Duration duration, Duration extra_forward_delay = 0s) {
    network_.paths.assign(
        kSettings.server_count,
        {.forward_delay = 20us + extra_forward_delay, .reverse_delay = 20us, .queue_mean = 0s});
    for (const Duration end = network_.elapsed + duration; network_.elapsed < end;) {
      network_.run_second([&](const Exchange& exchange) { estimator_->add_exchange(exchange); },
                          [] {});
      estimate_ = estimator_->update_estimate(network_.counter).value();
    }
  }

  void restart_daemon() {
    Bytes state;
    ByteWriter writer(state);
    estimator_->save_state(writer);
    estimator_ = make_estimator_(kSettings);
    ByteReader reader(state);
    EXPECT_TRUE(estimator_->restore_state(reader, {.now = network_.counter}));
  }

  [[nodiscard]] double get_error_us() const {
    return to_microseconds(estimate_.time - network_.true_time);
  }
  [[nodiscard]] double get_rate_error_ppb() const { return estimate_.rate.ppb - kTrueRatePpb; }
  [[nodiscard]] Duration get_bound_width() const {
    return estimate_.bound.latest - estimate_.bound.earliest;
  }

 private:
  ScriptedNetwork network_;
  EstimatorFactory make_estimator_;
  std::unique_ptr<Estimator> estimator_;
  Estimate estimate_;
};

TEST(ReferenceEstimatorsTest, AllLearnTimeAndRateWithoutFaults) {
  for (const auto make_estimator :
       {make_mean_estimator, make_rfc5905_estimator, make_radclock_estimator}) {
    PollingHost host(make_estimator);
    for (const Duration duration : {1min, 120min}) {
      host.poll_servers(duration);
      EXPECT_NEAR(host.get_error_us(), 0, 1);
      EXPECT_NEAR(host.get_rate_error_ppb(), 0, 10);
      EXPECT_LT(host.get_bound_width(), 1ms);
    }
  }
}

TEST(ReferenceEstimatorsTest, MeanReadsAServerQueueAsDrift) {
  PollingHost host(make_mean_estimator);
  host.poll_servers(10min);
  host.poll_servers(30s, 400us);
  EXPECT_LT(host.get_rate_error_ppb(), -1'000);
}

TEST(ReferenceEstimatorsTest, RadclockIgnoresADetourUntilItAcceptsTheNewMinimum) {
  PollingHost host(make_radclock_estimator);
  host.poll_servers(30min);
  host.poll_servers(1'400s, 3ms);
  EXPECT_NEAR(host.get_error_us(), 0, 1);
  host.poll_servers(300s, 3ms);
  EXPECT_NEAR(host.get_error_us(), 1'500, 1);
  EXPECT_LT(host.get_bound_width(), 50us);
}

TEST(ReferenceEstimatorsTest, OnlyRfc5905KeepsItsRateAcrossARestart) {
  for (const auto& [make_estimator, expected_error_ppb] :
       {std::pair{&make_rfc5905_estimator, 0.0},
        {&make_mean_estimator, -kTrueRatePpb},
        {&make_radclock_estimator, -kTrueRatePpb}}) {
    PollingHost host(make_estimator);
    host.poll_servers(1h);
    host.restart_daemon();
    host.poll_servers(1s);
    EXPECT_NEAR(host.get_rate_error_ppb(), expected_error_ppb, 10);
  }
}

}  // namespace
}  // namespace curlew
