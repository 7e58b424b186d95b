#include <cmath>
#include <limits>

#include "bench/score/histogram.h"
#include "bench/score/score_format.h"
#include "bench/score/time_series.h"
#include "common/number_text.h"
#include "score/scorer_fixture.h"

namespace curlew {
namespace {

using ScoreTest = ScorerFixture;

TEST_F(ScoreTest, UnsynchronizedIsAMissAndNoAnswer) {
  record_probe(make_probe(0s, -50us, 50us));
  record_probe(make_probe(1s, 50'001ns));
  record_probe(make_unanswered_probe(60s));
  record_probe(make_probe(0s, 2us), 3);

  const Score score = get_score();
  EXPECT_EQ(score.fleet.probe_count, 4);
  EXPECT_EQ(score.fleet.within_target, 0.5);
  EXPECT_EQ(score.fleet.bound_within_target, 0.25);
  EXPECT_EQ(score.fleet.availability, 0.75);
  EXPECT_EQ(score.fleet.coverage, 1);
  EXPECT_EQ(score.fleet.error_us.max, 50.001);
  EXPECT_EQ(score.worst_host_within_target, 1.0 / 3);
  EXPECT_EQ(score.worst_minute_within_target, 0);
  EXPECT_EQ(score.worst_hosts.at(0).host_index, 0);
  EXPECT_EQ(score.sites.at(1).error_us.max, 2);
}

TEST_F(ScoreTest, OnlyCompleteAndValidRunThatKeepsItsPromisesMeetsGoal) {
  for (int second = 0; second < 100; ++second) {
    record_probe(make_probe(second * 1s, 0us, 20us));
  }
  EXPECT_EQ(is_goal_met(get_score()), true);

  for (const StorageSummary& storage : {StorageSummary{.lost_batches = {"batch 1 is damaged"}},
                                        StorageSummary{.missing = {"shard 1 recorded nothing"}}}) {
    const Score score = compute_score(run, tally, storage);
    EXPECT_EQ(is_goal_met(score), std::nullopt);
    EXPECT_THAT(describe_goal(score), testing::HasSubstr("unknown: the run is incomplete"));
  }
  Tally invalid_tally = tally;
  invalid_tally.record_invalid_reason("the emulator dropped packets");
  EXPECT_EQ(is_goal_met(compute_score(run, invalid_tally)), std::nullopt);

  record_probe(make_probe(100s, 40us, 20us));
  ASSERT_EQ(get_score().fleet.bound_within_target, 1);
  // A false bound is no proof, and the others alone would meet the goal.
  ASSERT_EQ(get_score().fleet.proved_within_target, 100.0 / 101);
  EXPECT_EQ(is_goal_met(get_score()), false);
  EXPECT_THAT(describe_goal(get_score()), testing::HasSubstr("missed: a run that breaks"));
}

TEST_F(ScoreTest, SettingsNameRouteFloorsAndDeclaredDelays) {
  run.scenario_text = "route_floors = false\n[[link]]\nmin_delay = \"0s\"\n";
  const std::string default_settings = format_run_settings(run);
  run.scenario_text = "route_floors = true\nmin_delay = \"18us\"\nmin_delay = \"2ms\"\n";
  EXPECT_EQ(format_run_settings(run),
            default_settings + ", route_floors true, min_delay 18us / 2ms");
}

TEST_F(ScoreTest, WarmupIsNotScored) {
  run.warmup = 10s;
  tally = Tally(run);
  record_probe(make_probe(10s - 1ms, -900us));
  tally.record_queue_wait(0, 9s, 1s);
  record_probe(make_probe(10s));
  EXPECT_EQ(get_score().fleet.probe_count, 1);
  EXPECT_EQ(get_score().server_queues.at(0).request_count, 0);
  EXPECT_EQ(get_score().verdict, RunVerdict::kPassed);
}

TEST_F(ScoreTest, FleetSpreadSpansTallies) {
  Tally other_shard(run);
  hosts[3].record_probe(make_probe(5900ms, -7us), other_shard);
  hosts[3].record_probe(make_probe(6s, -90us), other_shard);
  record_probe(make_probe(5s, 4us));
  tally.merge_from(other_shard);
  EXPECT_EQ(get_score().fleet_spread_us.max, 11);
}

TEST_F(ScoreTest, RateCoverageOmitsAnswersWithoutRateBound) {
  record_exact_probes(3, 1);
  Probe probe = make_probe(0s);
  probe.answer->rate.ppb -= 1000.5;
  record_probe(probe);
  probe.answer->rate_bound_ppb.reset();
  record_probe(probe);
  EXPECT_EQ(get_score().fleet.rate_coverage, 0.75);
  EXPECT_EQ(get_score().worst_host_rate_coverage, 0);
  EXPECT_EQ(get_score().fleet.rate_error_ppb.max, 1000.5);
}

TEST_F(ScoreTest, ExtremeAnswersFailWithoutOverflow) {
  Probe probe = make_probe(0s);
  probe.answer = {UnixTime::min(), UnixTime::min(), UnixTime::max(), Rate{std::nan("")}, 1};
  record_probe(probe);
  probe.answer->time = UnixTime::max();
  record_probe(probe);
  EXPECT_EQ(get_score().oversized_bound_count, 2);
  EXPECT_EQ(get_score().fleet.rate_coverage, 0);
  EXPECT_GT(get_score().fleet_spread_us.max, 1e15);
}

TEST_F(ScoreTest, MeasuresRecoveryFromReboot) {
  const ObservedCalibration saved{.sequence = 1, .rate = kTrueRate, .baseline_span = 6h};
  hosts[0].record_restart({.scenario_time = 10s, .is_reboot = true, .last_saved = saved}, tally);
  hosts[0].record_loaded_calibration(saved, tally);
  hosts[1].record_restart({.scenario_time = 10s, .is_reboot = true}, tally);
  hosts[0].record_unscored_probe(make_unanswered_probe(10'100ms), tally);
  Probe first_answer = make_probe(10'250ms, 80us);
  first_answer.answer->rate.ppb += 120;
  hosts[0].record_unscored_probe(first_answer, tally);
  EXPECT_TRUE(hosts[0].is_resynchronizing());
  record_probe(make_probe(10'500ms, 3us));
  EXPECT_FALSE(hosts[0].is_resynchronizing());

  const Score score = get_score();
  EXPECT_EQ(score.fleet.probe_count, 1);
  EXPECT_EQ(score.resync_s.max, 0.25);
  EXPECT_EQ(score.restarts.reboot_to_target_s.max, 0.5);
  EXPECT_EQ(score.restarts.reboot_rate_error_ppb.max, 120);
  EXPECT_EQ(score.restarts.min_baseline_span_s, 6 * 3600);
  EXPECT_EQ(score.restarts.unanswered_restart_count, 1);
  EXPECT_EQ(score.restarts.inaccurate_reboot_count, 1);
}

TEST_F(ScoreTest, CountsMissedProbesFromCrashToFirstAnswerAfterRestart) {
  hosts[0].record_crash();
  record_probe(make_probe(1s));
  record_probe(make_unanswered_probe(2s));
  hosts[0].record_restart({.scenario_time = 3s}, tally);
  record_probe(make_unanswered_probe(3s));
  record_probe(make_probe(4s));
  record_probe(make_unanswered_probe(50s));
  EXPECT_EQ(get_score().restarts.crash_missed_probe_count, 2);
}

TEST_F(ScoreTest, QueueSwellComparesTimeInTheServer) {
  for (int second = 0; second < 3600; ++second) {
    tally.record_queue_wait(0, second * 1s, second < 600 ? 1us : 115us);
    tally.record_queue_wait(1, second * 1s, 1us);
  }
  EXPECT_DOUBLE_EQ(*get_score().server_queue_swell, 20);
  EXPECT_EQ(get_score().server_queues.at(1).swell, 1);
}

TEST_F(ScoreTest, SeriesSeparatesPeriodsAndSites) {
  record_probe(make_probe(15s, -70us), 3);
  std::map<std::string, std::vector<std::optional<double>>> columns;
  for (const SeriesColumn& column : compute_time_series(run, tally)) {
    columns[column.name] = column.values;
  }
  EXPECT_EQ(columns["time_s"].at(1), 10);
  EXPECT_EQ(columns["error_us.max"].at(0), std::nullopt);
  EXPECT_EQ(columns["error_us.max"].at(1), 70);
  EXPECT_EQ(columns["site.a.max_error_us"].at(1), std::nullopt);
  EXPECT_EQ(columns["site.b.max_error_us"].at(1), 70);
  EXPECT_EQ(columns["site.b.within_target"].at(1), 0);
}

TEST_F(ScoreTest, IsIdenticalForAnyDivisionAndMergeOrder) {
  std::vector<Tally> parts;
  for (std::uint32_t second = 0; second < 200; ++second) {
    tally.merge_from(make_example_tally(run, {0, 4}, second));
    parts.push_back(make_example_tally(run, {0, 1}, second));
    parts.push_back(make_example_tally(run, {1, 3}, second));
  }
  EXPECT_EQ(get_score().requests_per_path_second, 1);
  for (const std::size_t worker_count : {1, 3, 32}) {
    std::mt19937 generator(worker_count);
    std::ranges::shuffle(parts, generator);
    std::vector<Tally> workers(worker_count, Tally(run));
    for (const Tally& part : parts) {
      workers[generator() % worker_count].merge_from(part);
    }
    Tally total(run);
    for (Tally& worker : workers) {
      total.merge_from(worker.take_observations());
      total.merge_from(worker);
    }
    EXPECT_EQ(format_score_json(compute_score(run, total)), format_score_json(get_score()));
  }
}

TEST(HistogramTest, QuantilesMatchSortedValuesAtEveryMagnitude) {
  std::mt19937_64 generator(1);
  for (int shift = 1; shift < 64; ++shift) {
    accumulators::Histogram<8> histogram;
    std::vector<std::int64_t> values(5001);
    for (std::int64_t& value : values) {
      value = static_cast<std::int64_t>(generator() >> shift);
      histogram.add_value(value);
    }
    std::ranges::sort(values);
    EXPECT_EQ(histogram.get_max(), values.back());
    for (const auto& [tail_divisor, index] : {std::pair{2, 2500}, {100, 4950}, {1000, 4995}}) {
      EXPECT_LE(std::abs(histogram.find_quantile(tail_divisor) - values[index]),
                values[index] / 500);
    }
  }
}

TEST(NumberTextTest, ShareNeverRoundsUp) {
  EXPECT_EQ(format_share(1), "100%");
  EXPECT_EQ(format_share(1 - 1e-10), "99.9999%");
  EXPECT_EQ(format_share(0.999), "99.9%");
  EXPECT_EQ(format_share(0.99899999), "99.8999%");
}

TEST(NumberTextTest, CountHasThousandsSeparators) {
  EXPECT_EQ(format_count(-123), "-123");
  EXPECT_EQ(format_count(1'234'567), "1,234,567");
  EXPECT_EQ(format_count(1, "batch", "es"), "1 batch");
}

}  // namespace
}  // namespace curlew
