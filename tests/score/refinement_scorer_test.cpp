#include "bench/score/refinement_scorer.h"

#include "score/scorer_fixture.h"
#include "support/test_page.h"

namespace curlew {
namespace {

class RefinementScorerTest : public ScorerFixture {
 protected:
  /// For 21 s, the bound grows from 20 us by 2 us a second, and then is 20 us again. True time
  /// follows the served one, except that it is `error` ahead at second 19.
  Score score_sawtooth(Duration error, bool has_history = true) {
    RefinementScorer scorer(0);
    for (int second = 0; second <= 21; ++second) {
      const Duration bound = 20us + 2us * (second % 21);
      Probe probe = make_probe(second * 1s);
      const std::int64_t time_ns = kTestEpochNs + Duration{second * 1s}.count();
      const UnixTime time{Duration{time_ns}};
      probe.answer = {time, time - bound, time + bound};
      probe.true_time = time + (second == 19 ? error : 0us);
      Publication publication = make_test_publication(time_ns - kTestEpochNs, time_ns);
      publication.earliest_ns = time_ns - bound.count();
      publication.latest_ns = time_ns + bound.count();
      const CounterTicks counter = publication.counter;
      record_probe(probe);
      scorer.record_probe(probe, counter, tally);
      if (has_history) {
        HistoryBlock block;
        block.counter_identity.nominal_ticks_per_second = 1'000'000'000;
        block.spans.push_back(
            {counter, counter + 1'000'000'000, build_segment({counter}, publication, 1)});
        scorer.add_block(block, tally);
      }
    }
    scorer.flush_probes(tally);
    return get_score();
  }
};

TEST_F(RefinementScorerTest, LaterProofBringsEarlierProbesWithinTheTarget) {
  const Score score = score_sawtooth(0us);
  EXPECT_EQ(score.fleet.proved_within_target, 17.0 / 22);
  EXPECT_EQ(score.fleet.refined_within_target, 1);
  EXPECT_EQ(score.worst_host_refined_coverage, 1);
}

TEST_F(RefinementScorerTest, ProbesWithoutAHistoryKeepTheirServedBounds) {
  EXPECT_EQ(score_sawtooth(0us, false).fleet.refined_within_target, 17.0 / 22);
}

TEST_F(RefinementScorerTest, RefinedIntervalThatMissesBreaksTheBoundPromise) {
  const Score score = score_sawtooth(40us);
  EXPECT_EQ(score.worst_host_coverage, 1);
  EXPECT_EQ(score.worst_host_refined_coverage, 1 - 1.0 / 22);
  EXPECT_EQ(get_promise_status("bound"), "broken");
}

}  // namespace
}  // namespace curlew
