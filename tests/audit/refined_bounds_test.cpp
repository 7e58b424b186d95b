// Refined bounds from the history of a real Host, against true time.

#include <functional>
#include <map>

#include "audit/indexed_history.h"
#include "audit/recorded_history_fixture.h"
#include "history/history_writer.h"
#include "support/temporary_directory.h"

namespace curlew {
namespace {

/// The queues are busy, so that fast exchanges are rare and the bound varies.
class RefinedBoundsTest : public RecordedHistoryTest {
 protected:
  void SetUp() override {
    for (TestServer& server : servers) {
      server.forward_delay = server.reverse_delay = 20us;
      server.queue_mean = 80us;
    }
    RecordedHistoryTest::SetUp();
  }

  void handle_probe(const Reading& reading) override {
    RecordedHistoryTest::handle_probe(reading);
    if (reading.has_time()) {
      answers.push_back(
          {reading, (get_utc() + servers[5].server_error).time_since_epoch().count()});
    }
  }

  IndexedHistory index_history(ValueKind kind) {
    flush_history();
    Bytes bytes;
    for (const HistoryBlock& block : blocks) {
      append_history_block(block, bytes);
    }
    const std::filesystem::path path = directory.get_path() / std::to_string(++history_count);
    std::filesystem::create_directory(path);
    EXPECT_TRUE(HistoryWriter(path / kHistoryDirectoryName, 1 << 30).append_blocks(bytes));
    return IndexedHistory::create_index(
               {.state_directory = path, .value_kind = kind, .extent_size = 1})
        .value();
  }

  /// Checks that refinement makes no answer wrong, by its counter value and as a stamp. Returns the
  /// share of the answers that it narrows.
  double check_refined_answers() {
    const ValueRange all_values{0, INT64_MAX};
    StampRefiner::Cursor cursor;
    const StampRefiner stamp_refiner =
        index_history(ValueKind::kServedTime).load_stamps(all_values).value();
    // Unlike the commands, this has no help from the search for contradictions.
    std::map<std::pair<std::string, std::uint64_t>, BoundRefiner> refiners;
    for (const HistoryBlock& block : blocks) {
      refiners[{block.counter_identity.boot_id, block.run_id}].add_block(block);
    }
    int narrowed_count = 0;
    for (const auto& [reading, true_ns] : answers) {
      const auto holds_true_time = [time_ns = true_ns](const auto& interval) {
        return interval.earliest_ns <= time_ns && time_ns <= interval.latest_ns;
      };
      const Stamp served = *reading.get_stamp();
      const Stamp stamp = stamp_refiner.refine_stamp(served, cursor).value_or(served);
      narrowed_count += stamp != served ? 1 : 0;
      EXPECT_EQ(holds_true_time(stamp), holds_true_time(served)) << true_ns;
      for (const auto& [run, refiner] : refiners) {
        const RecordedTime refined =
            refiner.find_limits(reading.counter)
                .refine_time({TimeEvidence::kAnswer, reading.status, false, served.time_ns,
                              served.earliest_ns, served.latest_ns},
                             reading.counter);
        EXPECT_EQ(holds_true_time(refined), holds_true_time(served)) << true_ns;
      }
      if (HasFailure()) {
        break;
      }
    }
    return narrowed_count / static_cast<double>(answers.size());
  }

  /// Checks that no chord spans `apply_fault`, and that refinement works on both sides.
  void check_fault(const std::function<void()>& apply_fault) {
    expected_error.reset();
    run_for(5min);
    const CounterTicks fault_counter = read_counter();
    const CounterRunKey run_key = blocks.back().get_run_key();
    apply_fault();
    run_for(5min);
    EXPECT_GT(check_refined_answers(), 0.1);
    BoundRefiner refiner;
    for (const HistoryBlock& block : blocks) {
      if (block.get_run_key() == run_key) {
        refiner.add_block(block);
      }
    }
    const RefinedLimits limits = refiner.find_limits(fault_counter);
    EXPECT_FALSE(limits.lower || limits.upper);
  }

  struct CheckedAnswer {
    Reading reading;
    std::int64_t true_ns = 0;
  };
  std::vector<CheckedAnswer> answers;
  TemporaryDirectory directory;
  int history_count = 0;
};

TEST_F(RefinedBoundsTest, MostAnswersNarrowAndHoldTrueTimeBesideTwoLiars) {
  servers[0].server_error = 25us;
  servers[1].server_error = -25us;
  run_for(5min);
  EXPECT_GT(check_refined_answers(), 0.7);
}

TEST_F(RefinedBoundsTest, AuditCountsTheTimeThatRestampProves) {
  run_for(1min);
  answers.clear();
  const UnixTime begin = true_time;
  run_for(10min);
  const IndexedHistory history = index_history(ValueKind::kCounter);
  const Restamper restamper = history.load_counters({0, INT64_MAX}).value();
  std::vector<std::int64_t> bounds_ns;
  for (const CheckedAnswer& answer : answers) {
    const Reading reading = restamper.convert_counter(answer.reading.counter);
    bounds_ns.push_back(reading.has_time() ? reading.get_bound_ns() : kMaxBoundNs);
    if (bounds_ns.size() % 1000 == 0) {
      // The history near a value is enough.
      const auto counter = static_cast<std::int64_t>(reading.counter);
      EXPECT_EQ(history.load_counters({counter, counter}).value().convert_counter(counter),
                reading);
    }
  }
  std::ranges::sort(bounds_ns);
  for (const std::size_t percent : {10, 50, 90}) {
    const Duration tolerance{bounds_ns[bounds_ns.size() * percent / 100]};
    const GradeDurations served = audit_history({begin, true_time, tolerance}).host.durations;
    const double refined_share = served.get_refined_durations().get_share_within_tolerance();
    EXPECT_NEAR(refined_share, static_cast<double>(percent) / 100, 0.002);
    EXPECT_LT(served.get_share_within_tolerance(), refined_share - 0.02);
  }
}

TEST_F(RefinedBoundsTest, AuditRefinesNothingNearAContradictedTime) {
  expected_error.reset();
  run_for(3min);
  const UnixTime end = true_time;
  const Duration tolerance{answers.back().reading.get_bound_ns()};
  const auto get_gain = [&] {
    const GradeDurations served = audit_history({end - 1min, end, tolerance}).host.durations;
    return served.get_refined_durations().get_within_tolerance() - served.get_within_tolerance();
  };
  run_for(2min);
  EXPECT_GT(get_gain().count(), 0);
  // The recorded alarm alone contradicts only the last 35 s.
  report_freeze(1s);
  run_for(10s);
  EXPECT_EQ(get_gain().count(), 0);
}

TEST_F(RefinedBoundsTest, StampOfAnotherHostIsNotRefined) {
  run_for(2min);
  StampRefiner::Cursor cursor;
  const StampRefiner refiner =
      index_history(ValueKind::kServedTime).load_stamps({0, INT64_MAX}).value();
  Stamp stamp = *answers[answers.size() - 3000].reading.get_stamp();
  EXPECT_TRUE(refiner.refine_stamp(stamp, cursor));
  stamp.latest_ns += 10;
  EXPECT_FALSE(refiner.refine_stamp(stamp, cursor));
}

TEST_F(RefinedBoundsTest, NoChordSpansASuspend) {
  check_fault([this] {
    freeze_machine(15us);
    host->handle_counter_discontinuity(15us, read_counter());
  });
}

TEST_F(RefinedBoundsTest, NoChordSpansAFreezeThatIsReportedLate) {
  check_fault([this] {
    const CounterTicks counter = read_counter();
    freeze_machine(30us);
    run_for(20s);
    host->handle_counter_disruption(counter, read_counter());
  });
}

TEST_F(RefinedBoundsTest, NoChordSpansAnUnreportedFreeze) {
  check_fault([this] { freeze_machine(5ms); });
}

TEST_F(RefinedBoundsTest, NoChordSpansAReboot) {
  check_fault([this] {
    reboot_machine(1s);
    start_host();
  });
}

TEST_F(RefinedBoundsTest, NoChordSpansACrash) {
  check_fault([this] {
    kill_host();
    start_host();
  });
}

TEST_F(RefinedBoundsTest, NoChordSpansAnAcceptedJump) {
  check_fault([this] {
    set_server_errors(6, 2h);
    run_for(30s);
    EXPECT_TRUE(host->accept_time_jump("operator", read_counter()));
  });
}

TEST_F(RefinedBoundsTest, NoChordSpansAWeakenedDeclaration) {
  settings.servers[0].min_delays = {2us, 2us};
  host->reconfigure(settings, read_counter());
  check_fault([this] {
    settings.servers[0].min_delays = {1us, 1us};
    host->reconfigure(settings, read_counter());
  });
  EXPECT_TRUE(std::ranges::any_of(
      blocks, [](const HistoryBlock& block) { return block.withdrawals->latest != 0; }));
}

// The host cannot detect that the declarations become false, and the operator removes them.
TEST_F(RefinedBoundsTest, WithdrawnProofsMakeNoAnswerWrong) {
  expected_error.reset();
  for (std::size_t index = 0; index < servers.size(); ++index) {
    servers[index].forward_delay = servers[index].reverse_delay = 200us;
    settings.servers[index].min_delays = {195us, 195us};
  }
  host->reconfigure(settings, read_counter());
  run_for(4min);
  for (TestServer& server : servers) {
    server.forward_delay = 175us;
    server.reverse_delay = 260us;
  }
  run_for(1min);
  for (ServerSettings& server : settings.servers) {
    server.min_delays = {};
  }
  host->reconfigure(settings, read_counter());
  run_for(1min);
  EXPECT_GT(check_refined_answers(), 0.1);
}

class RefinedLeapSecondTest : public RefinedBoundsTest, public testing::WithParamInterface<int> {};

TEST_P(RefinedLeapSecondTest, RefinedIntervalsHoldUtc) {
  using namespace std::chrono;
  const UnixTime midnight{sys_days{2027y / July / 1}};
  flush_history();
  reboot_machine(midnight - 5min - true_time);
  leap_second = {.leap_time = midnight, .direction = GetParam()};
  settings.system_time = true_time;
  answers.clear();
  start_host();
  run_for(10min);
  EXPECT_EQ(get_utc(), true_time - GetParam() * 1s);
  EXPECT_GT(check_refined_answers(), 0.7);
}

INSTANTIATE_TEST_SUITE_P(Directions, RefinedLeapSecondTest, testing::Values(-1, 1));

}  // namespace
}  // namespace curlew
