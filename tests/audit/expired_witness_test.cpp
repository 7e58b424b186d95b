// A witness whose blocks have expired.

#include "audit/retention_fixture.h"
#include "history/quiet_period.h"

namespace curlew {
namespace {

class FrozenHost : public LateEvidenceTest {
 public:
  void TestBody() override {}
};

/// The fixture's host is the witness of another's freeze, 3 minutes after their start.
class ExpiredWitnessTest : public RetentionTest {
 public:
  void SetUp() override {
    frozen_host.expected_error.reset();
    frozen_host.start_host();
    period_ = {true_time + 30s, true_time + 90s};
    frozen_host.run_for(3min);
    frozen_host.freeze_machine(200ms);
    frozen_host.run_for(2min);
    frozen_host.flush_history();
    start_host();
    run_for(2min);
  }

  /// Returns the contradicted part of an early minute of the frozen host.
  Duration audit_frozen_host() {
    std::array<HostEvidence, 2> evidence;
    const auto audit_blocks = [&](const ExternalEvidence& external) {
      Auditor auditor({period_.begin, period_.end, 1ms}, ContradictionFinder({}, external));
      for (const HistoryBlock& block : frozen_host.blocks) {
        auditor.add_block(block);
      }
      const AuditReport report = auditor.finish_report().value();
      evidence[0] = auditor.make_evidence();
      return get_duration(report, Grade::kContradicted);
    };
    EXPECT_EQ(audit_blocks({}), 1min);
    defects = curlew::audit_host(audited_directories, {}, {}, &evidence[1]).value().host.defects;
    return audit_blocks(FleetEvidence(evidence).find_external_evidence(evidence[0]));
  }

  /// Expects `expected` before and after each of many small expiries.
  void expect_constant_grade(Duration expected) {
    store_blocks();
    EXPECT_EQ(audit_frozen_host(), expected);
    for (std::size_t count = 3; count < blocks.size(); count += 3) {
      expire_files(3);
      ASSERT_EQ(audit_frozen_host(), expected) << count;
    }
  }

  [[nodiscard]] std::vector<std::filesystem::path> list_quiet_files() const {
    std::vector<std::filesystem::path> paths;
    std::ranges::copy_if(
        std::filesystem::directory_iterator(history_directory), std::back_inserter(paths),
        [](const std::filesystem::path& path) { return path.extension() == kQuietFileExtension; });
    return paths;
  }

  FrozenHost frozen_host;
  std::vector<std::string> defects;

 private:
  Period period_;
};

TEST_F(ExpiredWitnessTest, FreezeStaysExcused) {
  run_for(8min);
  expect_constant_grade(0s);
  EXPECT_THAT(defects, testing::IsEmpty());
  EXPECT_EQ(list_quiet_files().size(), 1);
}

TEST_F(ExpiredWitnessTest, SilenceOfServersAtAnotherTimeDoesNotMatter) {
  run_for(3min);
  for (std::size_t index = 0; index < 6; index += 2) {
    servers[index].is_reachable = servers[index + 1].is_reachable = false;
    run_for(1min);
    servers.assign(6, {});
    run_for(30s);
  }
  expect_constant_grade(0s);
}

TEST_F(ExpiredWitnessTest, ServersThatWereSilentAtTheFreezeExcuseNothing) {
  for (HistoryBlock& block : frozen_host.blocks) {
    for (StatusRecord& status : block.statuses) {
      status.verdicts[4] = status.verdicts[5] = ServerVerdict::kSilent;
    }
  }
  stop_servers(2);
  run_for(2min);
  servers.assign(6, {});
  run_for(6min);
  expect_constant_grade(1min);
}

TEST_F(ExpiredWitnessTest, MissingBlocksExcuseNothing) {
  const std::size_t kept_count = blocks.size();
  run_for(2min);
  blocks.resize(kept_count);
  run_for(6min);
  expect_constant_grade(1min);
}

TEST_F(ExpiredWitnessTest, CorruptSummaryIsADefectAndExcusesNothing) {
  run_for(8min);
  store_blocks();
  expire_files(blocks.size() - 3);
  const std::filesystem::path path = list_quiet_files().at(0);
  const Bytes bytes = encode_quiet_periods(read_quiet_periods(path).value());
  for (std::size_t index = 0; index < bytes.size(); ++index) {
    Bytes changed = bytes;
    changed[index] ^= 0x80;
    EXPECT_FALSE(decode_quiet_periods(changed) ||
                 decode_quiet_periods(ByteView(bytes).first(index)))
        << index;
  }
  std::filesystem::resize_file(path, bytes.size() - 1);
  EXPECT_EQ(audit_frozen_host(), 1min);
  EXPECT_THAT(defects, testing::ElementsAre(testing::HasSubstr("corrupt")));
}

}  // namespace
}  // namespace curlew
