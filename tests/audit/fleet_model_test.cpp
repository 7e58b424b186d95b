// Audits random fleets, and compares each answer's grade with the ground truth.

#include "audit/fleet_model.h"

#include <cstdlib>
#include <deque>

#include "audit/indexed_history.h"
#include "support/open_bug.h"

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

/// Checks that `restamp` refuses what damaged blocks put in doubt in the audit.
void check_damaged_restamp(const ModelHost& host, const AuditReport& report) {
  const std::vector<std::filesystem::path>& directories = host.state_directories;
  const Result<IndexedHistory> history = IndexedHistory::create_index(
      {.state_directory = directories.front(),
       .other_state_directories = {directories.begin() + 1, directories.end()}});
  ASSERT_TRUE(history);
  EXPECT_TRUE(history->get_contradiction_finder().is_contradicted(report.host.period.begin));
}

/// Checks that no step is found where neither the servers nor a counter made one.
void check_steady_fleet(const FleetWorld& world, const std::deque<ModelHost>& hosts,
                        std::span<const HostEvidence> evidence) {
  const auto has_error = [](const ServerEpoch& epoch) { return epoch.error != 0s; };
  for (std::size_t index = 0; index < hosts.size(); ++index) {
    if (std::ranges::none_of(world.epochs, has_error) && !hosts[index].was_frozen) {
      EXPECT_EQ(evidence[index].steps.size(), 0) << "host " << index;
    }
  }
}

void check_fleet(unsigned seed, bool has_local_faults, AnswerCounts& counts) {
  SCOPED_TRACE(fmt::format("seed {}", seed));
  std::mt19937 random(seed);
  FleetWorld world = FleetWorld::draw_world(random);
  world.has_local_faults = has_local_faults;
  const UnixTime start_time{1'800'000'000s};
  const AuditSettings settings{start_time - 1min, start_time + world.duration + 1min, 1ms};
  std::deque<ModelHost> hosts;
  std::vector<HostEvidence> evidence(2 + random() % 3);
  for (HostEvidence& host_evidence : evidence) {
    ModelHost& host = hosts.emplace_back(world, random);
    host.keeps_servers = has_local_faults && hosts.size() == 1;
    host.record_history();
    host.store_history();
    // A host whose only boot is damaged from its first block has no history.
    std::ignore = audit_host(host.state_directories, settings, {}, &host_evidence);
  }
  check_steady_fleet(world, hosts, evidence);
  const FleetEvidence fleet_evidence(evidence);
  for (std::size_t index = 0; index < hosts.size(); ++index) {
    const ModelHost& host = hosts[index];
    const Result<AuditReport> report = audit_host(
        host.state_directories, settings, fleet_evidence.find_external_evidence(evidence[index]));
    const PeriodSet failed_periods = report ? list_failed_periods(*report) : PeriodSet{};
    if (report && report->host.has_damaged_end) {
      check_damaged_restamp(host, *report);
    }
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

/// The parameters are the batch's index and FleetWorld::has_local_faults. CURLEW_FIRST_SEED selects
/// other seeds.
class FleetModelTest : public testing::TestWithParam<std::tuple<unsigned, bool>> {};

TEST_P(FleetModelTest, NoWrongAnswerWithARecordedFaultIsProvedAndMostRightOnesAre) {
  const auto [batch_index, has_local_faults] = GetParam();
  const char* const seed_text = std::getenv("CURLEW_FIRST_SEED");  // NOLINT(concurrency-mt-unsafe)
  const auto first_seed = static_cast<unsigned>(seed_text != nullptr ? std::stoul(seed_text) : 0) +
                          batch_index * kFleetsPerBatch;
  AnswerCounts counts;
  for (unsigned seed = first_seed; seed < first_seed + kFleetsPerBatch && !HasFailure(); ++seed) {
    check_fleet(seed, has_local_faults, counts);
  }
  fmt::print("{} wrong answers with a recorded fault; {} of {} right answers fail\n",
             counts.shown_count, counts.failed_right_count, counts.right_count);
  EXPECT_THAT(counts.false_passes, testing::IsEmpty());
  EXPECT_GT(counts.shown_count, 0);
  EXPECT_LT(counts.failed_right_count, counts.right_count / 2);
}

TEST(FleetModelRegressionTest, DisproofInAnEmptyBlockBeforeDamageCounts) {
  AnswerCounts counts;
  check_fleet(60630, /*has_local_faults=*/true, counts);
  check_fleet(70278, /*has_local_faults=*/true, counts);
  EXPECT_THAT(counts.false_passes, testing::IsEmpty());
}

TEST(FleetModelOpenBugTest, PassesDamageOfTheSizeOfOneAppend) {
  AnswerCounts counts;
  check_fleet(50092, /*has_local_faults=*/true, counts);
  EXPECT_OPEN_BUG(counts.false_passes.size(), testing::Eq(0), testing::Eq(1),
                  "journal/audit-positive-evidence.md");
}

TEST(FleetModelOpenBugTest, PassesAStepBelowTheResolution) {
  AnswerCounts counts;
  check_fleet(41371, /*has_local_faults=*/true, counts);
  EXPECT_OPEN_BUG(counts.false_passes.size(), testing::Eq(0), testing::Le(2),
                  "journal/audit-positive-evidence.md");
}

INSTANTIATE_TEST_SUITE_P(Batches, FleetModelTest,
                         testing::Combine(testing::Range(0U, 5U), testing::Bool()));

}  // namespace
}  // namespace curlew
