#include "bound/bound_driver.h"

#include <gtest/gtest.h>

namespace curlew {

using namespace std::chrono_literals;

BoundDriver::BoundDriver(const EstimatorSettings& initial_settings)
    : ScriptedNetwork(initial_settings.server_count),
      settings(initial_settings),
      estimator(make_feed_forward_estimator(settings)) {
  for (std::size_t index = 0; index < paths.size(); ++index) {
    saved_server_indexes.emplace_back(index);
  }
}

int BoundDriver::run_for(Duration duration, const std::function<void()>& prepare_second) {
  int unanswered_count = 0;
  for (const Duration end = elapsed + duration; elapsed < end;) {
    if (prepare_second) {
      prepare_second();
    }
    run_second([&](const Exchange& exchange) { estimator->add_exchange(exchange); },
               [&] { update_bound(); });
    unanswered_count += max_error_ > 1ms ? 1 : 0;
  }
  return unanswered_count;
}

void BoundDriver::poll_server(std::size_t server_index) {
  if (const std::optional<Exchange> exchange = make_exchange(server_index)) {
    estimator->add_exchange(*exchange);
  }
}

void BoundDriver::update_bound() {
  const std::optional<Estimate> estimate = estimator->update_estimate(counter);
  bound = estimate ? std::optional(estimate->bound) : std::nullopt;
  max_error_ =
      bound ? std::max(true_time - bound->earliest, bound->latest - true_time) : Duration::max();
  miss_ = bound ? std::max({bound->earliest - true_time, true_time - bound->latest, 0ns}) : 0ns;
  check_coverage();
}

void BoundDriver::check_coverage() const {
  if (bound && checks_coverage && !testing::Test::HasFailure()) {
    SCOPED_TRACE(testing::Message() << "second " << elapsed.count());
    EXPECT_LE(to_microseconds(bound->earliest - true_time), 0);
    EXPECT_GE(to_microseconds(bound->latest - true_time), 0);
    EXPECT_LE(bound->min_rate.ppb, rate.ppb);
    EXPECT_GE(bound->max_rate.ppb, rate.ppb);
  }
}

Bytes BoundDriver::save_state() const {
  Bytes state;
  ByteWriter writer(state);
  estimator->save_state(writer);
  return state;
}

bool BoundDriver::restart_from(ByteView state, bool is_same_boot) {
  estimator = make_feed_forward_estimator(settings);
  ByteReader reader(state);
  return estimator->restore_state(
      reader,
      {.is_same_boot = is_same_boot, .now = counter, .saved_server_indexes = saved_server_indexes});
}

}  // namespace curlew
