#include "score/scorer_fixture.h"

namespace curlew {
namespace {

constexpr ObservedCalibration kSaved{.sequence = 9, .rate = kTrueRate, .baseline_span = 6h};

class PromisesTest : public ScorerFixture {
 protected:
  void expect_only_broken_promise(std::string_view name) const {
    const Score score = get_score();
    for (const PromiseVerdict& promise : score.promises) {
      EXPECT_EQ(promise.status == PromiseStatus::kBroken, promise.name == name) << promise.name;
    }
    EXPECT_EQ(score.verdict, RunVerdict::kFailed);
    EXPECT_EQ(get_exit_code(score), 1);
  }

  void record_reboot(const std::optional<ObservedCalibration>& loaded, bool is_disk_kept = true) {
    hosts[0].record_restart({.scenario_time = 10s,
                             .is_reboot = true,
                             .is_disk_kept = is_disk_kept,
                             .last_saved = kSaved},
                            tally);
    hosts[0].record_loaded_calibration(loaded, tally);
  }
};

TEST_F(PromisesTest, RunWithoutFaultsExercisesTwoPromises) {
  record_exact_probes(10);
  EXPECT_EQ(get_promise_status("bound"), "held");
  EXPECT_EQ(get_promise_status("liars"), "not_exercised");
  EXPECT_EQ(get_promise_status("monotonic"), "held");
  EXPECT_EQ(get_promise_status("calibration"), "not_exercised");
  EXPECT_EQ(get_promise_status("results"), "not_exercised");
  EXPECT_EQ(get_exit_code(get_score()), 0);
}

TEST_F(PromisesTest, TooNarrowBoundOnOneHostFailsDespiteFleetCoverage) {
  record_exact_probes(3000, 1);
  record_exact_probes(999);
  record_probe(make_probe(1000s, 10'001ns, 10us));
  EXPECT_EQ(get_promise_status("bound"), "held");
  EXPECT_GE(get_score().worst_host_coverage, 0.999);

  record_probe(make_probe(1001s, -10'001ns, 10us));
  EXPECT_GT(get_score().fleet.coverage, 0.999);
  expect_only_broken_promise("bound");
}

TEST_F(PromisesTest, WideIntervalsCountTowardTheBoundPromise) {
  record_exact_probes(998);
  record_probe(make_recorded_probe(998s, 1h, 1h));
  record_probe(make_recorded_probe(999s, 3ms + 1ns, 3ms));
  EXPECT_EQ(get_promise_status("bound"), "held");
  EXPECT_EQ(get_score().worst_host_wide_coverage, 0.5);

  record_probe(make_recorded_probe(1000s, -3ms - 1ns, 3ms));
  EXPECT_EQ(get_score().fleet.coverage, 1);
  expect_only_broken_promise("bound");
  EXPECT_THAT(get_score().promises[0].evidence,
              testing::HasSubstr("2 of 1,001 recorded intervals on host 0"));
}

TEST_F(PromisesTest, WideIntervalsDoNotDiluteWrongAnswers) {
  record_probe(make_probe(0s, 10'001ns, 10us));
  for (int second = 1; second < 2000; ++second) {
    record_probe(make_recorded_probe(second * 1s, 0us, 3ms));
  }
  expect_only_broken_promise("bound");
}

TEST_F(PromisesTest, RecordedShareCountsEstimatesWithOrWithoutAnAnswer) {
  record_probe(make_probe(0s, 50us));
  record_probe(make_probe(1s, 50'001ns));
  record_probe(make_recorded_probe(2s, -50us, 3ms));
  record_probe(make_recorded_probe(3s, 1us, std::nullopt));
  record_probe(make_recorded_probe(4s, 50'001ns, 3ms), 3);
  record_probe(make_unanswered_probe(5s), 3);
  const Score score = get_score();
  EXPECT_EQ(score.fleet.within_target, 1.0 / 6);
  EXPECT_EQ(score.fleet.recorded_within_target, 0.5);
  EXPECT_EQ(score.sites[0].recorded_within_target, 0.75);
  EXPECT_EQ(score.fleet.wide_interval_count, 2);
}

TEST_F(PromisesTest, WrongRateBoundsOnOneHostBreakTheBoundPromise) {
  const auto record_wrong_rate = [&](Duration time) {
    Probe probe = make_probe(time);
    probe.answer->rate.ppb += *probe.answer->rate_bound_ppb + 1;
    record_probe(probe);
  };
  record_exact_probes(3000, 1);
  record_exact_probes(999);
  record_wrong_rate(1000s);
  EXPECT_EQ(get_promise_status("bound"), "held");

  record_wrong_rate(1001s);
  expect_only_broken_promise("bound");
  EXPECT_EQ(get_score().promises[0].evidence,
            "2 of 1,001 rate bounds on host 0 exclude the true rate; from 16m40s to 16m41s");
}

TEST_F(PromisesTest, EvidenceCountsEveryHostThatBrokeThePromise) {
  for (const std::uint32_t host_index : {0, 1}) {
    Probe probe = make_probe(1s);
    probe.answer->rate.ppb += *probe.answer->rate_bound_ppb + 1;
    record_probe(probe, host_index);
  }
  EXPECT_THAT(get_score().promises[0].evidence, testing::HasSubstr("; 2 hosts broke it in all;"));
}

TEST_F(PromisesTest, RunWithoutAnswersIsInconclusive) {
  EXPECT_EQ(get_score().verdict, RunVerdict::kInconclusive);
  record_probe(make_unanswered_probe(0s));
  EXPECT_EQ(get_score().verdict, RunVerdict::kInconclusive);
  EXPECT_EQ(get_exit_code(get_score()), 1);
  EXPECT_EQ(get_promise_status("bound"), "not_exercised");
  EXPECT_EQ(get_promise_status("monotonic"), "not_exercised");
}

TEST_F(PromisesTest, IntervalIncludesItsEnds) {
  record_probe(make_probe(0s, 1ms, 1ms));
  record_probe(make_probe(1s, -1ms, 1ms));
  EXPECT_EQ(get_promise_status("bound"), "held");
}

TEST_F(PromisesTest, OneAnswerWithOneSideOverOneMillisecondFails) {
  record_exact_probes(3000);
  Probe probe = make_probe(3000s);
  probe.answer->latest = probe.answer->time + 1'000'001ns;
  record_probe(probe);
  expect_only_broken_promise("bound");
}

TEST_F(PromisesTest, UnscoredAnswerOverOneMillisecondFails) {
  record_exact_probes(5);
  hosts[0].record_unscored_probe(make_probe(6s, 0us, 2ms), tally);
  expect_only_broken_promise("bound");
}

TEST_F(PromisesTest, LiarsPromiseCountsOnlyProbesWithOneOrTwoLiars) {
  record_exact_probes(3000);
  Probe uncovered = make_probe(3000s, 300us);
  uncovered.liar_count = 3;
  record_probe(uncovered);
  EXPECT_EQ(get_promise_status("liars"), "not_exercised");

  uncovered.liar_count = 2;
  record_probe(uncovered);
  expect_only_broken_promise("liars");
}

TEST_F(PromisesTest, LiarsThatWidenACoveringBoundBreakOnlyTheirPromise) {
  Probe probe = make_probe(70s, 0us, 200us);
  probe.liar_count = 2;
  probe.honest_width = 400us;
  record_probe(probe);
  EXPECT_EQ(get_promise_status("liars"), "held");

  *probe.honest_width -= 1ns;
  record_probe(probe);
  expect_only_broken_promise("liars");
}

TEST_F(PromisesTest, BrokenPromiseNamesItsHostsAndTimes) {
  // This miss is within the promise.
  record_probe(make_probe(0s, -300us), 1);
  record_exact_probes(2000, 1);
  record_probe(make_probe(70s, 300us), 2);
  record_probe(make_probe(130s, 300us), 3);
  const Score score = get_score();
  EXPECT_EQ(score.promises[0].first_violation_time, 70s);
  EXPECT_EQ(score.promises[0].last_violation_time, 130s);
  EXPECT_THAT(score.promises[0].evidence, testing::EndsWith("from 1m10s to 2m10s"));
  const std::vector<HostSummary> summaries = summarize_hosts(tally);
  EXPECT_THAT(summaries[0].broken_promises, testing::IsEmpty());
  EXPECT_THAT(summaries[2].broken_promises, testing::ElementsAre("bound"));
  EXPECT_EQ(summaries[2].first_violation_time, 130s);
}

TEST_F(PromisesTest, SeparatesProvedBoundsFromCompensatedOnes) {
  record_probe(make_probe(0s, 0us, 50us));
  Probe compensated = make_probe(1s, 0us, 50us);
  compensated.answer->route_compensated = true;
  record_probe(compensated);
  record_probe(make_probe(2s, 0us, 100us));
  record_probe(make_probe(3s, 0us, 100'001ns));
  record_probe(make_unanswered_probe(4s));
  const ProbeSummary fleet = get_score().fleet;
  EXPECT_EQ(fleet.proved_within_target, 0.2);
  EXPECT_EQ(fleet.route_compensated_share, 0.2);
  EXPECT_EQ(fleet.bound_within_target, 0.4);
  EXPECT_EQ(fleet.bound_within_100us, 0.6);
  EXPECT_EQ(fleet.rate_bound_ppb.max, 1000);
}

TEST_F(PromisesTest, BackwardStepOfOneNanosecondAcrossRebootFails) {
  record_probe(make_probe(10s));
  record_probe(make_probe(10s));
  EXPECT_EQ(get_promise_status("monotonic"), "held");

  record_reboot(kSaved);
  record_probe(make_unanswered_probe(10s));
  record_probe(make_probe(10s, -1ns));
  expect_only_broken_promise("monotonic");
}

TEST_F(PromisesTest, BackwardStepsCompareWithEveryEarlierAnswer) {
  for (const Duration error : {9us, 1us, 2us, 10us}) {
    record_probe(make_probe(1s, error));
  }
  EXPECT_EQ(get_score().backward_step_count, 2);
}

TEST_F(PromisesTest, DiscardedCalibrationFails) {
  record_reboot(std::nullopt);
  record_probe(make_probe(11s));
  expect_only_broken_promise("calibration");
}

TEST_F(PromisesTest, OlderCalibrationFails) {
  record_reboot(ObservedCalibration{.sequence = 8, .rate = kTrueRate});
  expect_only_broken_promise("calibration");
}

TEST_F(PromisesTest, LoadedRateThatTheFirstAnswerIgnoresFails) {
  record_reboot(kSaved);
  Probe probe = make_probe(11s);
  probe.answer->rate = {};
  probe.answer->rate_bound_ppb = 500'000;
  record_probe(probe);
  expect_only_broken_promise("calibration");
}

TEST_F(PromisesTest, RateAfterACrashIsJudgedByTheNewDaemonsFirstAnswer) {
  const auto record_answer = [&](Duration time, double rate_error_ppb) {
    Probe probe = make_probe(time);
    probe.answer->rate.ppb += rate_error_ppb;
    probe.answer->rate_bound_ppb = rate_error_ppb;
    record_probe(probe);
  };
  hosts[0].record_crash();
  record_answer(9s, 5000);
  hosts[0].record_restart({.scenario_time = 10s, .last_saved = kSaved}, tally);
  hosts[0].record_loaded_calibration(kSaved, tally);
  record_answer(11s, 5000);
  EXPECT_EQ(get_promise_status("calibration"), "held");
  EXPECT_TRUE(hosts[0].is_resynchronizing());
  record_answer(12s, 4999);
  expect_only_broken_promise("calibration");
}

TEST_F(PromisesTest, SavedRateHoldsAlthoughTheOscillatorMovedDuringDowntime) {
  record_reboot(kSaved);
  Probe probe = make_probe(11s);
  probe.true_rate.ppb += 10'000;
  record_probe(probe);
  EXPECT_EQ(get_promise_status("calibration"), "held");
}

TEST_F(PromisesTest, CalibrationNewerThanTheReportedOneHolds) {
  record_reboot(ObservedCalibration{.sequence = 10, .rate = kTrueRate});
  record_probe(make_probe(11s));
  EXPECT_EQ(get_promise_status("calibration"), "held");
}

TEST_F(PromisesTest, ReplacedDiskDoesNotExerciseCalibration) {
  record_reboot(std::nullopt, false);
  EXPECT_EQ(get_promise_status("calibration"), "not_exercised");
}

TEST_F(PromisesTest, UncoveredStampsFail) {
  record_exact_probes(5);
  tally.record_checked_stamps(2, {.stamp_count = 1'000'000, .uncovered_count = 1001});
  EXPECT_EQ(get_score().fleet.coverage, 1);
  expect_only_broken_promise("bound");
}

TEST_F(PromisesTest, BackwardStampFails) {
  tally.record_checked_stamps(2, {.stamp_count = 1'000'000, .backward_count = 1});
  expect_only_broken_promise("monotonic");
}

TEST_F(PromisesTest, InvalidRunDoesNotPass) {
  record_exact_probes(5);
  tally.record_invalid_reason("the relay dropped packets");
  EXPECT_EQ(get_score().verdict, RunVerdict::kInvalid);
  EXPECT_EQ(get_exit_code(get_score()), 1);
}

}  // namespace
}  // namespace curlew
