#include "bench/store/batch.h"

#include <gtest/gtest.h>

#include "bench/score/score_format.h"
#include "score/example_run.h"

namespace curlew {
namespace {

Tally make_tally_with_every_observation(const RunDescription& run) {
  Tally tally = make_example_tally(run, {0, 4}, 100);
  HostScorer host(run, 3);
  const ObservedCalibration saved{.sequence = 2, .rate = kTrueRate, .baseline_span = 1h};
  host.record_crash();
  host.record_probe(make_unanswered_probe(1s), tally);
  host.record_restart({.scenario_time = 1s}, tally);
  host.record_restart({.scenario_time = 2s, .is_reboot = true, .last_saved = saved}, tally);
  host.record_loaded_calibration(ObservedCalibration{.sequence = 1, .baseline_span = 5s}, tally);
  Probe probe = make_probe(3s, 3ms, 2ms);
  probe.liar_count = 1;
  probe.answer->rate = {};
  host.record_probe(probe, tally);
  host.record_probe(make_probe(3s, 0us, 1us), tally);
  tally.record_checked_stamps(1, {9000, 3, 2, 1});
  tally.record_alarm("contradiction", 4);
  tally.record_metric("drop_count", 5, MetricMerge::kSum);
  tally.record_metric("min_slack_ns", -6, MetricMerge::kMin);
  tally.record_invalid_reason("lag");
  return tally;
}

TEST(BatchTest, DecodedTallyHasTheSameScore) {
  const RunDescription run = make_example_run();
  const Tally tally = make_tally_with_every_observation(run);
  EXPECT_EQ(format_score_json(compute_score(run, decode_tally(encode_tally(tally), run).value())),
            format_score_json(compute_score(run, tally)));
}

TEST(BatchTest, MergingPayloadsEqualsMergingTallies) {
  const RunDescription run = make_example_run();
  Tally expected_tally(run);
  Tally tally(run);
  for (const Tally& part :
       {make_example_tally(run, {3, 1}, 7), make_tally_with_every_observation(run),
        make_example_tally(run, {0, 2}, 0), make_tally_with_every_observation(run)}) {
    expected_tally.merge_from(part);
    ASSERT_TRUE(merge_encoded_tally(encode_tally(part), tally));
    EXPECT_EQ(encode_tally(tally), encode_tally(expected_tally));
  }
}

TEST(BatchTest, HostsOfOtherShardsTakeNoSpace) {
  RunDescription run = make_example_run();
  run.sites.back().host_count = 100'000;
  Tally tally = make_example_tally(run, {0, 1}, 0);
  tally.merge_from(make_example_tally(run, {100'000, 1}, 0));
  const Bytes payload = encode_tally(tally);
  EXPECT_LT(payload.size(), 10'000U);
  EXPECT_EQ(format_score_json(compute_score(run, decode_tally(payload, run).value())),
            format_score_json(compute_score(run, tally)));
}

TEST(BatchTest, RejectsTruncatedPayloads) {
  const RunDescription run = make_example_run();
  const Bytes header = encode_shard_header({UnixTime{1s}, run});
  for (std::size_t size = 0; size < header.size(); ++size) {
    EXPECT_FALSE(decode_shard_header(ByteView(header).first(size))) << size;
  }
  const Bytes tally = encode_tally(make_example_tally(run, {0, 1}, 0));
  for (std::size_t size = 0; size < tally.size(); ++size) {
    EXPECT_FALSE(decode_tally(ByteView(tally).first(size), run)) << size;
  }
}

TEST(BatchTest, RejectsHostsOutsideTheRun) {
  RunDescription run = make_example_run();
  const Bytes payload = encode_tally(make_example_tally(run, {0, 4}, 0));
  --run.sites[0].host_count;
  EXPECT_FALSE(decode_tally(payload, run));
}

}  // namespace
}  // namespace curlew
