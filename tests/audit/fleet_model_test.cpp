// Audits random fleets, and compares each answer's grade with the ground truth.

#include "audit/fleet_model.h"

#include <cstdlib>
#include <deque>

namespace curlew {
namespace {

constexpr unsigned kFleetsPerBatch = 20;

struct AnswerCounts {
  std::size_t right_count = 0;
  std::size_t failed_right_count = 0;
  /// The wrong answers whose fault a present record shows.
  std::size_t shown_count = 0;
  /// One for each host that passes some of those.
  std::vector<std::string> false_passes;
};

PeriodSet list_failed_periods(const AuditReport& report) {
  PeriodSet periods;
  const auto add_period = [&periods](const GradedPeriod& part) { periods.add_period(part.period); };
  report.violations.visit_elements(add_period);
  report.gaps.visit_elements(add_period);
  return periods;
}

bool is_fault_shown(const FleetWorld& world, const std::deque<ModelHost>& hosts,
                    const ModelHost& host, const ModelHost::Answer& answer) {
  if (world.has_false_declarations) {
    return std::ranges::any_of(hosts, &ModelHost::has_recorded_disproofs);
  }
  // The host notices a freeze within seconds.
  if (!answer.epoch_index) {
    return !host.is_damaged;
  }
  return std::ranges::any_of(hosts, [&](const ModelHost& other) {
    return other.has_recorded_end_of(*answer.epoch_index, &other == &host);
  });
}

void check_fleet(unsigned seed, AnswerCounts& counts) {
  SCOPED_TRACE(fmt::format("seed {}", seed));
  std::mt19937 random(seed);
  const FleetWorld world = FleetWorld::draw_world(random);
  const UnixTime start_time{1'800'000'000s};
  const AuditSettings settings{start_time - 1min, start_time + world.duration + 1min, 1ms};
  std::deque<ModelHost> hosts;
  std::vector<HostEvidence> evidence(2 + random() % 3);
  for (HostEvidence& host_evidence : evidence) {
    ModelHost& host = hosts.emplace_back(world, random);
    host.record_history();
    host.store_history();
    // A host whose only boot is damaged from its first block has no history.
    std::ignore = audit_host(host.state_directories, settings, {}, &host_evidence);
  }
  const FleetEvidence fleet_evidence(evidence);
  for (std::size_t index = 0; index < hosts.size(); ++index) {
    const ModelHost& host = hosts[index];
    const Result<AuditReport> report = audit_host(
        host.state_directories, settings, fleet_evidence.find_external_evidence(evidence[index]));
    const PeriodSet failed_periods = report ? list_failed_periods(*report) : PeriodSet{};
    std::vector<double> passed_wrong_seconds;
    for (const ModelHost::Answer& answer : host.answers) {
      const bool has_failed =
          !report || report->host.has_damaged_end || failed_periods.contains(answer.served_time);
      if (!answer.is_wrong) {
        counts.right_count += 1;
        counts.failed_right_count += has_failed ? 1 : 0;
      } else if (is_fault_shown(world, hosts, host, answer)) {
        counts.shown_count += 1;
        if (!has_failed) {
          passed_wrong_seconds.push_back(to_seconds(answer.elapsed));
        }
      }
    }
    if (!passed_wrong_seconds.empty()) {
      counts.false_passes.push_back(fmt::format(
          "seed {}: host {} passes {} wrong answers, from second {:.1f} to {:.1f}", seed, index,
          passed_wrong_seconds.size(), passed_wrong_seconds.front(), passed_wrong_seconds.back()));
    }
  }
}

/// The parameter is the batch's index. CURLEW_FIRST_SEED selects other seeds.
class FleetModelTest : public testing::TestWithParam<unsigned> {};

TEST_P(FleetModelTest, NoWrongAnswerWithARecordedFaultIsProvedAndMostRightOnesAre) {
  const char* const seed_text = std::getenv("CURLEW_FIRST_SEED");  // NOLINT(concurrency-mt-unsafe)
  const auto first_seed = static_cast<unsigned>(seed_text != nullptr ? std::stoul(seed_text) : 0) +
                          GetParam() * kFleetsPerBatch;
  AnswerCounts counts;
  for (unsigned seed = first_seed; seed < first_seed + kFleetsPerBatch && !HasFailure(); ++seed) {
    check_fleet(seed, counts);
  }
  fmt::print("{} wrong answers with a recorded fault; {} of {} right answers fail\n",
             counts.shown_count, counts.failed_right_count, counts.right_count);
  EXPECT_THAT(counts.false_passes, testing::IsEmpty());
  EXPECT_GT(counts.shown_count, 0);
  EXPECT_LT(counts.failed_right_count, counts.right_count / 2);
}

INSTANTIATE_TEST_SUITE_P(Batches, FleetModelTest, testing::Range(0U, 5U));

}  // namespace
}  // namespace curlew
