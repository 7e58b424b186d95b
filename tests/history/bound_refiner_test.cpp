#include "history/bound_refiner.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <functional>
#include <random>

#include "support/test_page.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;

constexpr std::int64_t kOneSecond = 1'000'000'000;

/// Returns the span of one second that starts at `publication.counter`, on a 1 GHz counter.
ServedSpan make_proof_span(const Publication& publication) {
  return {publication.counter, publication.counter + kOneSecond,
          build_segment({.counter = publication.counter}, publication, 1)};
}

HistoryBlock make_proof_block(const ServedSpan& span) {
  return {.counter_identity = {"machine", "boot", "table", kOneSecond},
          .end_counter = span.end_counter,
          .servers = {{"a1"}},
          .spans = {span},
          .withdrawals = CounterRange{}};
}

RecordedTime refine_span(const BoundRefiner& refiner, const ServedSpan& span,
                         CounterTicks counter) {
  return refiner.find_limits(counter).refine_time(evaluate_recorded_time(span.segment, counter),
                                                  counter);
}

// Liars within the fault model can put an end at true time, and the oscillator can stay at its
// limit, which the host may change.
TEST(BoundRefinerTest, RandomProofsThatTouchTrueTimeGiveLimitsThatHoldIt) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    std::mt19937_64 random(seed);
    const auto draw_index = [&random](std::uint64_t count) { return random() % count; };
    struct Truth {
      long double offset_ns = 0;
      long double drift_ppb = 0;
      long double change_ppb_per_s = 0;

      [[nodiscard]] long double get_offset_ns(long double seconds) const {
        return offset_ns + (drift_ppb + change_ppb_per_s * seconds / 2) * seconds;
      }
    };
    std::vector<std::pair<ServedSpan, Truth>> seconds;
    BoundRefiner refiner;
    Truth truth;
    double limit_ppb_per_s = 100;
    int direction = 1;
    std::array<std::int64_t, 2> distances_ns{};
    for (std::int64_t counter = 0; counter < 1000 * kOneSecond; counter += kOneSecond) {
      limit_ppb_per_s =
          draw_index(40) == 0 ? 20 + 100.0 * static_cast<int>(draw_index(4)) : limit_ppb_per_s;
      direction = draw_index(30) == 0 ? -direction : direction;
      truth.change_ppb_per_s = direction * limit_ppb_per_s;
      for (std::int64_t& distance_ns : distances_ns) {
        distance_ns = draw_index(15) == 0 ? 0 : distance_ns + 2'000;
      }
      const std::int64_t floor_ns =
          kTestEpochNs + counter + std::llrint(std::floor(truth.offset_ns));
      const auto rate_ppb = static_cast<double>(-truth.drift_ppb / (1 + truth.drift_ppb * 1e-9));
      const ServedSpan span = make_proof_span({.counter = static_cast<CounterTicks>(counter),
                                               .time_ns = floor_ns,
                                               .earliest_ns = floor_ns - distances_ns[0],
                                               .latest_ns = floor_ns + 1 + distances_ns[1],
                                               .rate_ppb = rate_ppb,
                                               .min_rate_ppb = rate_ppb - 2'500,
                                               .max_rate_ppb = rate_ppb + 2'500,
                                               .rate_change_limit_ppb_per_s = limit_ppb_per_s});
      refiner.add_block(make_proof_block(span));
      seconds.emplace_back(span, truth);
      truth.offset_ns = truth.get_offset_ns(1);
      truth.drift_ppb += truth.change_ppb_per_s;
    }
    std::int64_t served_width_ns = 0;
    std::int64_t refined_width_ns = 0;
    for (const auto& [span, start] : seconds) {
      const CounterTicks counter = span.begin_counter + draw_index(kOneSecond);
      const long double offset_ns =
          start.get_offset_ns(static_cast<long double>(counter - span.begin_counter) / kOneSecond);
      const std::int64_t nominal_ns = kTestEpochNs + static_cast<std::int64_t>(counter);
      const RecordedTime served = evaluate_recorded_time(span.segment, counter);
      const RecordedTime refined = refine_span(refiner, span, counter);
      // The interval extends to the served time, which would hide a wrong chord.
      const RefinedLimits limits = refiner.find_limits(counter);
      ASSERT_TRUE(!limits.lower || -limits.lower->evaluate_limit(counter) - nominal_ns <= offset_ns)
          << seed;
      ASSERT_TRUE(!limits.upper || limits.upper->evaluate_limit(counter) - nominal_ns >= offset_ns)
          << seed;
      ASSERT_EQ(refined.time_ns, served.time_ns);
      ASSERT_GE(refined.earliest_ns, served.earliest_ns);
      ASSERT_LE(refined.latest_ns, served.latest_ns);
      served_width_ns += served.latest_ns - served.earliest_ns;
      refined_width_ns += refined.latest_ns - refined.earliest_ns;
    }
    EXPECT_LT(refined_width_ns, served_width_ns * 3 / 4) << seed;
  }
}

/// The host proves 20 us at seconds 10 and 50, and its bound grows by 2 us a second after each.
class TwoProofsTest : public testing::Test {
 protected:
  using BlockEditor = std::function<void(int second, HistoryBlock& block)>;

  [[nodiscard]] Publication make_publication(int second) const {
    const std::int64_t time_ns = epoch_ns + second * kOneSecond;
    Publication publication = make_test_publication(second * kOneSecond, time_ns);
    const std::int64_t bound_ns = 20'000 + 2'000 * ((second + 30) % 40);
    publication.earliest_ns = time_ns - bound_ns;
    publication.latest_ns = time_ns + bound_ns;
    return publication;
  }

  /// Returns the refined time at second 30, whose served bound is 60 us.
  RecordedTime refine_middle(const BlockEditor& edit_block) const {
    BoundRefiner refiner;
    ServedSpan middle_span;
    for (int second = 0; second < 70; ++second) {
      HistoryBlock block = make_proof_block(make_proof_span(make_publication(second)));
      edit_block(second, block);
      middle_span = second == 30 ? block.spans.at(0) : middle_span;
      refiner.add_block(block);
    }
    return refine_span(refiner, middle_span, 30 * kOneSecond);
  }

  std::int64_t find_middle_bound_us(const BlockEditor& edit_block) const {
    const RecordedTime time = refine_middle(edit_block);
    return (time.latest_ns - time.time_ns) / 1000;
  }

  /// Applies `edit_block` to second 40, which lies between the middle and the later proof.
  std::int64_t find_bound_after_edit_us(
      const std::function<void(HistoryBlock&)>& edit_block) const {
    return find_middle_bound_us([&](int second, HistoryBlock& block) {
      if (second == 40) {
        edit_block(block);
      }
    });
  }

  /// Replaces the publications from `first_second` to before `end_second`.
  [[nodiscard]] BlockEditor edit_publications(
      int first_second, int end_second,
      const std::function<void(Publication&)>& edit_publication) const {
    return [=, this](int second, HistoryBlock& block) {
      if (Publication publication = make_publication(second);
          second >= first_second && second < end_second) {
        edit_publication(publication);
        block.spans = {make_proof_span(publication)};
      }
    };
  }

  std::int64_t epoch_ns = kTestEpochNs;
};

TEST_F(TwoProofsTest, BoundIsTheChordPlusTheRateChange) {
  // 20 us + 0.1 ppm/s x 20 s x 20 s / 2
  EXPECT_EQ(find_bound_after_edit_us([](HistoryBlock&) {}), 40);
}

TEST_F(TwoProofsTest, LargestRateChangeLimitApplies) {
  const BlockEditor raise_limit = edit_publications(
      49, 50, [](Publication& publication) { publication.rate_change_limit_ppb_per_s = 150; });
  // The best chord now starts at second 20: 33 us + 0.15 ppm/s x 10 s x 20 s / 2
  EXPECT_EQ(find_middle_bound_us(raise_limit), 48);
}

TEST_F(TwoProofsTest, AlarmsAboutTheTimeEndTheChord) {
  using enum AlarmKind;
  for (const AlarmKind kind :
       {kContradiction, kCounterDiscontinuity, kForwardJump, kOperatorConsent,
        kDeclarationDisproved, kDuplicateServer, kSaveFailed, kQuorumLost}) {
    // The alarm also invalidates the proof that precedes it.
    EXPECT_EQ(find_middle_bound_us([kind](int second, HistoryBlock& block) {
                if (second == 65) {
                  block.alarms = {{block.end_counter, {kind, true}}};
                }
              }),
              kind == kSaveFailed || kind == kQuorumLost ? 40 : 60)
        << get_name(kind);
  }
}

TEST_F(TwoProofsTest, WithdrawalEndsTheChord) {
  EXPECT_EQ(find_bound_after_edit_us([](HistoryBlock& block) {
              block.withdrawals = {block.end_counter, block.end_counter};
            }),
            60);
}

TEST_F(TwoProofsTest, WithdrawalRemovesTheProofsThatPrecedeIt) {
  EXPECT_EQ(find_middle_bound_us([](int second, HistoryBlock& block) {
              if (second == 65) {
                block.withdrawals = {block.end_counter, block.end_counter};
              }
            }),
            60);
}

// A history before version 6 does not show whether the change withdrew them.
TEST_F(TwoProofsTest, ChangedSettingsRemoveTheProofsThatPrecedeThem) {
  EXPECT_EQ(find_middle_bound_us([](int second, HistoryBlock& block) {
              block.withdrawals.reset();
              if (second >= 65) {
                block.declarations.emplace();
              }
            }),
            60);
}

TEST_F(TwoProofsTest, ChangedSettingsEndTheChord) {
  EXPECT_EQ(find_bound_after_edit_us(
                [](HistoryBlock& block) { block.servers[0].is_declaration_disproved = true; }),
            60);
  EXPECT_EQ(find_bound_after_edit_us([](HistoryBlock& block) { block.declarations.emplace(); }),
            60);
}

TEST_F(TwoProofsTest, MissingBlockOrMissingProofEndsTheChord) {
  EXPECT_EQ(find_bound_after_edit_us([](HistoryBlock& block) { block.spans.clear(); }), 60);
  EXPECT_EQ(find_bound_after_edit_us([](HistoryBlock& block) {
              block.spans[0].segment = build_unsynchronized_segment({block.get_begin_counter()});
            }),
            60);
}

TEST_F(TwoProofsTest, SegmentThatTakesBackEarlierEstimatesRemovesTheirProofs) {
  EXPECT_EQ(find_middle_bound_us([](int second, HistoryBlock& block) {
              if (second == 65) {
                block.spans[0].segment = build_unsynchronized_segment({45 * kOneSecond});
              }
            }),
            60);
}

TEST_F(TwoProofsTest, StepWithoutAnAlarmEndsTheChord) {
  for (const std::int64_t step_ns : {-kOneSecond, std::int64_t{-40'000}, kOneSecond}) {
    EXPECT_EQ(find_middle_bound_us(edit_publications(40, 70,
                                                     [step_ns](Publication& publication) {
                                                       publication.earliest_ns += step_ns;
                                                       publication.latest_ns += step_ns;
                                                     })),
              60)
        << step_ns;
  }
}

TEST_F(TwoProofsTest, SmallWideningEndsTheChordOnlyInAHistoryWithoutWithdrawals) {
  const BlockEditor widen_interval =
      edit_publications(40, 41, [](Publication& publication) { publication.latest_ns += 3'000; });
  EXPECT_EQ(find_middle_bound_us(widen_interval), 40);
  EXPECT_EQ(find_middle_bound_us([&](int second, HistoryBlock& block) {
              widen_interval(second, block);
              block.withdrawals.reset();
            }),
            60);
}

TEST_F(TwoProofsTest, EndOfAMonthEndsTheChord) {
  using namespace std::chrono;
  epoch_ns = Duration{(sys_days{2027y / July / 1} - 40s).time_since_epoch()}.count();
  EXPECT_EQ(find_bound_after_edit_us([](HistoryBlock&) {}), 60);
  epoch_ns += Duration{24h}.count();
  EXPECT_EQ(find_bound_after_edit_us([](HistoryBlock&) {}), 40);
}

void carry_ends(Publication& publication, std::int64_t bound_ns) {
  publication.route_compensated = true;
  publication.proof_margin_ns = publication.latest_ns - publication.time_ns - bound_ns;
  publication.earliest_ns = publication.time_ns - bound_ns;
  publication.latest_ns = publication.time_ns + bound_ns;
}

TEST_F(TwoProofsTest, CarriedEndIsNoProof) {
  const BlockEditor carry_end =
      edit_publications(33, 34, [](Publication& publication) { carry_ends(publication, 5'000); });
  EXPECT_EQ(find_middle_bound_us(carry_end), 40);
  // Up to 0.5.0, a segment has no wide interval.
  EXPECT_EQ(find_middle_bound_us([&](int second, HistoryBlock& block) {
              carry_end(second, block);
              block.spans[0].segment.flags &= ~WideExtension::kFlagMask;
            }),
            60);
}

TEST_F(TwoProofsTest, AnswersOfEarlierReleasesAreProofs) {
  EXPECT_EQ(find_middle_bound_us([](int /*second*/, HistoryBlock& block) {
              block.spans[0].segment.flags = 0;
              block.withdrawals.reset();
            }),
            40);
}

TEST_F(TwoProofsTest, CarriedAnswerBecomesProvedOnlyIfTheProofIsAsNarrow) {
  for (const std::int64_t bound_ns : {35'000, 45'000}) {
    const RecordedTime time = refine_middle(edit_publications(
        30, 31, [bound_ns](Publication& publication) { carry_ends(publication, bound_ns); }));
    EXPECT_EQ(time.route_compensated, bound_ns < 40'000);
    EXPECT_EQ((time.latest_ns - time.time_ns) / 1000, std::min<std::int64_t>(bound_ns / 1000, 40));
  }
}

// After a restart of the counter, a new page file repeats the first run's ID and counter values.
TEST_F(TwoProofsTest, ProofsOfAnotherInstantLeaveAnAnswerUnchanged) {
  BoundRefiner refiner;
  for (int second = 0; second < 70; ++second) {
    refiner.add_block(make_proof_block(make_proof_span(make_publication(second))));
  }
  for (const Duration offset : {-1h, 1h}) {
    for (const bool is_carried : {false, true}) {
      epoch_ns = kTestEpochNs + offset.count();
      Publication publication = make_publication(30);
      if (is_carried) {
        carry_ends(publication, 35'000);
      }
      const RecordedTime time = refine_span(refiner, make_proof_span(publication), 30 * kOneSecond);
      EXPECT_LE(time.earliest_ns, publication.earliest_ns);
      EXPECT_GE(time.latest_ns, publication.latest_ns);
    }
  }
}

TEST_F(TwoProofsTest, FinalLimitsSurviveLaterAlarmsAndTheDiscardOfEarlierOnes) {
  BoundRefiner refiner;
  std::vector<std::int64_t> streamed_limits_ns;
  BoundRefiner whole_refiner;
  const auto get_limit_ns = [](const BoundRefiner& source, CounterTicks counter) {
    const std::optional<ProofChord> chord = source.find_limits(counter).upper;
    return chord ? chord->evaluate_limit(counter) : 0;
  };
  for (int second = 0; second < 3000; ++second) {
    HistoryBlock block = make_proof_block(make_proof_span(make_publication(second)));
    if (second % 701 == 700) {
      block.alarms = {{block.end_counter, {AlarmKind::kContradiction, true}}};
    }
    refiner.add_block(block);
    whole_refiner.add_block(block);
    while (streamed_limits_ns.size() * kOneSecond < refiner.get_final_counter()) {
      streamed_limits_ns.push_back(get_limit_ns(refiner, streamed_limits_ns.size() * kOneSecond));
    }
    refiner.discard_limits(refiner.get_final_counter());
  }
  for (std::size_t second = 0; second < streamed_limits_ns.size(); ++second) {
    ASSERT_EQ(streamed_limits_ns[second], get_limit_ns(whole_refiner, second * kOneSecond));
  }
  EXPECT_NE(get_limit_ns(whole_refiner, 1500 * kOneSecond), 0);
  EXPECT_EQ(get_limit_ns(refiner, 1500 * kOneSecond), 0);
}

}  // namespace
}  // namespace curlew
