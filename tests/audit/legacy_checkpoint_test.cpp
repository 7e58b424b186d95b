#include "audit/legacy_checkpoint.h"

#include "audit/retention_fixture.h"
#include "common/checksum.h"

namespace curlew {
namespace {

/// Returns a checkpoint with one open step back that ended at 9 ns, and otherwise empty fields.
Bytes encode_checkpoint(std::uint32_t version) {
  // The bytes that versions 2, 3 and 4 add.
  constexpr std::array<std::size_t, 4> kAddedSizes = {0, 28, 28 + 12, 28 + 12 + 6};
  Bytes bytes;
  ByteWriter writer(bytes);
  writer.write_number(version);
  // An empty boot ID and counter source, the run ID and the end counter.
  writer.write_bytes(Bytes(24));
  writer.write_number(std::uint32_t{1});
  writer.write_number(-5.0);
  writer.write_number(1.0);
  writer.write_number(std::int64_t{9});
  writer.write_bytes(Bytes(2 * sizeof(Segment) + 2 + kAddedSizes.at(version - 1)));
  writer.write_number(compute_crc32(bytes));
  return bytes;
}

TEST(LegacyCheckpointTest, EveryVersionIsReadableAndEveryCorruptionIsFound) {
  for (const std::uint32_t version : {1, 2, 3, 4}) {
    const Bytes bytes = encode_checkpoint(version);
    const LegacyCheckpoint checkpoint = decode_legacy_checkpoint(bytes).value();
    EXPECT_TRUE(checkpoint.has_open_step);
    EXPECT_EQ(checkpoint.contradicted_periods.at(0).second.end, UnixTime{14ns});
    for (std::size_t index = 1; index < bytes.size(); ++index) {
      EXPECT_FALSE(decode_legacy_checkpoint(ByteView(bytes).first(index))) << index;
      Bytes corrupt_bytes = bytes;
      corrupt_bytes[index] ^= 0x80;
      EXPECT_FALSE(decode_legacy_checkpoint(corrupt_bytes)) << index;
    }
  }
}

// 0.5.0 wrote the fixtures. Only their checkpoints have the evidence.
TEST(LegacyCheckpointTest, EvidenceOfDeletedFilesStillContradicts) {
  for (const auto& [name, expected_duration] :
       {std::pair{"undone_step", 20s}, {"disproof", 20s}, {"declaration_uses", 2s}}) {
    const auto directory =
        std::filesystem::path(CURLEW_SOURCE_DIRECTORY "/tests/audit/fixtures/checkpoints") / name;
    const AuditReport report = audit_host({&directory, 1}, {.tolerance = 1ms}).value();
    EXPECT_NEAR(to_seconds(get_duration(report, Grade::kContradicted)),
                to_seconds(expected_duration), 0.01)
        << name;
    EXPECT_THAT(report.host.defects, testing::IsEmpty()) << name;
  }
}

TEST_F(RetentionTest, OpenOrUnknownStepOfACheckpointKeepsLaterStepsFromPairing) {
  run_for(2min);
  const Period earlier_period{true_time - 90s, true_time - 80s};
  record_undone_step();
  store_blocks();
  const auto audit_with_checkpoint = [&](std::string_view contents) {
    std::ignore = state_directory.write_file("history/0000000001.oldest", contents);
    return audit_period(earlier_period, Grade::kContradicted);
  };
  EXPECT_EQ(audit_with_checkpoint(""), 0s);
  EXPECT_EQ(audit_with_checkpoint(view_as_text(encode_checkpoint(4))), 10s);
  EXPECT_EQ(audit_with_checkpoint("text"), 10s);
  EXPECT_THAT(curlew::audit_host(audited_directories, {}).value().host.defects,
              testing::ElementsAre(testing::HasSubstr("corrupt checkpoint")));
}

}  // namespace
}  // namespace curlew
