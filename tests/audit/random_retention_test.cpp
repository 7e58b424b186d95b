#include <random>

#include "audit/audit_format.h"
#include "audit/retention_fixture.h"
#include "history/history_reader.h"

namespace curlew {
namespace {

/// Records random steps, freezes, restarts, outages and disproofs. The parameter is the seed.
class RandomRetentionTest : public RetentionTest, public testing::WithParamInterface<int> {
 public:
  void run_random_event() {
    constexpr auto kErrors = std::to_array<Duration>({0ms, 0ms, 2ms, -2ms, 200ms, -3s});
    switch (random() % 9) {
      case 0:
        set_server_errors(3 + random() % 4, kErrors[random() % kErrors.size()]);
        break;
      case 1:
        random() % 2 == 0 ? freeze_machine(50ms) : report_freeze(50ms);
        break;
      case 2:
        reboot_host(random() % 2 == 0 ? 1s : 1min);
        break;
      case 3:
        kill_host();
        run_for(random() % 2 == 0 ? 1s : 1min);
        start_host();
        break;
      case 4:
        stop_servers(6);
        break;
      case 5:
        declare_delays(random() % 2 == 0 ? 0us : 145us);
        host->reconfigure(settings, read_counter());
        break;
      case 6:
        set_one_way_delay(random() % 2 == 0 ? 100us : 150us);
        break;
      default:
        servers.assign(6, {});
        set_one_way_delay(150us);
    }
    constexpr auto kDurations = std::to_array<Duration>({1s, 20s, 2min, 6min});
    run_for(kDurations[random() % kDurations.size()]);
  }

  /// Returns the causes that put each answer of the blocks from `first_index` in doubt.
  [[nodiscard]] std::vector<FailureCauses> find_doubts(std::size_t first_index) const {
    ContradictionFinder finder;
    EXPECT_TRUE(read_history(list_files(), [&finder](const StoredBlock& stored) {
      finder.add_block(stored.block, {});
    }));
    finder.finish_history();
    std::vector<FailureCauses> doubts;
    for (const HistoryBlock& block : std::span(blocks).subspan(first_index)) {
      for (const ServedSpan& span : block.spans) {
        const Reading reading = evaluate_recorded_segment(span.segment, span.begin_counter);
        const UnixTime time{Duration{reading.time_ns}};
        FailureCauses& causes = doubts.emplace_back();
        finder.visit_periods([&](const Period& period, FailureCause cause) {
          if (reading.has_time() && period.begin <= time && time < period.end) {
            causes |= to_causes(cause);
          }
        });
      }
    }
    return doubts;
  }

  [[nodiscard]] std::string format_report() const {
    std::string text;
    write_audit_json(curlew::audit_host(audited_directories, {.tolerance = 1ms}).value(),
                     [&text](std::string_view part) { text += part; });
    return text;
  }

  std::mt19937 random{static_cast<unsigned>(GetParam())};
};

TEST_P(RandomRetentionTest, ExpiryChangesNoDoubtAndTheArchiveRestoresTheReport) {
  expected_error.reset();
  for (int event_count = 0; event_count < 10; ++event_count) {
    run_random_event();
  }
  store_blocks();
  const std::string expected_report = format_report();
  const std::vector<FailureCauses> expected_doubts = find_doubts(0);
  std::size_t expired_count = 0;
  for (std::size_t file_count = 1; expired_count + file_count < blocks.size();
       file_count = 1 + random() % 30) {
    expire_files(file_count);
    expired_count += file_count;
    const std::vector<FailureCauses> doubts = find_doubts(expired_count);
    ASSERT_TRUE(std::ranges::equal(doubts, std::span(expected_doubts).last(doubts.size())))
        << expired_count;
  }
  restore_files(1, expired_count + random() % (blocks.size() - expired_count));
  EXPECT_EQ(format_report(), expected_report);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomRetentionTest, testing::Range(0, 60));
// An expiry inside an outage, and one of the block with the longest fresh interval.
INSTANTIATE_TEST_SUITE_P(Regressions, RandomRetentionTest, testing::Values(260, 894));

}  // namespace
}  // namespace curlew
