// A damaged stamp file gives an error, and only events that were written.

#include <random>
#include <set>

#include "stream/merge_fixture.h"
#include "stream/test_inputs.h"

namespace curlew {
namespace {

class DamagedStampsTest : public MergeFixture {
 protected:
  static constexpr std::size_t kEventCount = 200;
  static constexpr std::size_t kBlockEventCount = 10;

  static std::string encode_events(InputFormat format) {
    std::vector<TestEvent> events;
    for (std::uint64_t index = 1; index <= kEventCount; ++index) {
      const auto time_ns = static_cast<std::int64_t>(1000 * index);
      events.push_back({.stamp = Stamp{time_ns, time_ns - 5, time_ns + 5}, .event_id = index});
    }
    return encode_input(format, events, {.block_event_count = kBlockEventCount})[0];
  }

  /// Returns the identifiers of the certain events, and those of the uncertain ones.
  std::array<std::vector<std::uint64_t>, 2> merge_contents(const std::string& contents,
                                                           bool salvages) {
    paths = {directory.write_file("feed", contents)};
    std::array<std::vector<std::uint64_t>, 2> identifiers;
    auto merger = StampMerger::open_files(paths, {.salvages = salvages});
    has_error = !merger;
    while (merger) {
      const std::optional<EventBatch> batch = merger->read_batch().value();
      if (!batch) {
        has_error = !list_errors(merger->get_summary().sources[0]).empty();
        break;
      }
      for (const StampedEvent& event : batch->events) {
        const auto time_ns = static_cast<std::int64_t>(1000 * event.payload);
        EXPECT_EQ(event.stamp, (Stamp{time_ns, time_ns - 5, time_ns + 5}));
        identifiers[event.is_uncertain ? 1 : 0].push_back(event.payload);
      }
    }
    return identifiers;
  }

  bool has_error = false;
};

TEST_F(DamagedStampsTest, AnyChangedByteOfVersion3CostsAtMostItsBlockWithSalvage) {
  const std::string contents = encode_events(InputFormat::kVersion3);
  constexpr std::size_t kIdentificationSize = 16;  // The magic, the version and the checksum.
  std::mt19937 random(38);
  for (std::size_t offset = 0; offset < contents.size(); offset += 1 + random() % 16) {
    std::string damaged = contents;
    damaged[offset] = static_cast<char>(damaged[offset] ^ (1 + random() % 255));
    const auto [prefix, uncertain] = merge_contents(damaged, false);
    ASSERT_TRUE(has_error) << offset;
    ASSERT_THAT(uncertain, testing::IsEmpty());
    ASSERT_EQ(prefix.size(), prefix.empty() ? 0 : prefix.back());
    const auto [certain, salvaged] = merge_contents(damaged, true);
    ASSERT_TRUE(has_error) << offset;
    ASSERT_EQ(certain, prefix);
    if (offset >= kIdentificationSize) {
      ASSERT_GE(certain.size() + salvaged.size(), kEventCount - kBlockEventCount) << offset;
    }
  }
}

TEST_F(DamagedStampsTest, SliceReportsADefectThatHidesItsBackdatedEvents) {
  std::vector<TestEvent> events;
  for (std::int64_t index = 1; index <= 40; ++index) {
    events.push_back({.event_id = static_cast<std::uint64_t>(index),
                      .estimate_kind = EstimateKind::kBackdated,
                      .estimate = {1000 * index}});
  }
  events.push_back({.stamp = Stamp{50'000, 50'000, 50'000}, .event_id = 50});
  const std::string contents = encode_input(InputFormat::kVersion3, events)[0];
  const MergeOptions options{.slice = {.first_ns = 25'000}};
  paths = {directory.write_file("feed", contents)};
  const std::string expected = merge_files(options);
  ASSERT_EQ(summary.event_count, 17);
  for (std::size_t offset = 128; offset < contents.size(); offset += 7) {
    std::string damaged = contents;
    damaged[offset] = static_cast<char>(~damaged[offset]);
    paths = {directory.write_file("feed", damaged)};
    const std::string output = merge_files(options);
    ASSERT_TRUE(output == expected || !list_errors(summary.sources[0]).empty()) << offset;
  }
}

TEST_F(DamagedStampsTest, SalvageOfADamagedHeaderKeepsTheOtherFilesOfItsSeries) {
  const std::vector<TestEvent> events{{.stamp = Stamp{1, 1, 1}}, {.stamp = Stamp{2, 2, 2}}};
  const auto files = encode_input(InputFormat::kVersion3, events, {.file_event_count = 1});
  for (std::size_t offset = 0; offset < 128; ++offset) {
    std::string damaged = files[1];
    damaged[offset] ^= 1;  // At offset 32, this gives the index of the first file.
    paths = {directory.write_file("feed.00000000", files[0]),
             directory.write_file("feed.00000001", damaged)};
    ASSERT_THAT(merge_files({.salvages = true}), testing::HasSubstr("\n1,1,1,0,feed,0")) << offset;
    ASSERT_EQ(summary.event_count, offset < 16 ? 1 : 2) << offset;
    ASSERT_THAT(list_errors(summary.sources[1]), testing::SizeIs(1)) << offset;
  }
}

TEST_F(DamagedStampsTest, EveryTruncationOfVersion3KeepsTheWholeBlocks) {
  const std::string contents = encode_events(InputFormat::kVersion3);
  std::set<std::size_t> event_counts;
  for (std::size_t size = 0; size < contents.size(); size += 13) {
    event_counts.insert(merge_contents(contents.substr(0, size), false)[0].size());
    ASSERT_TRUE(has_error) << size;
  }
  EXPECT_EQ(event_counts.size(), kEventCount / kBlockEventCount + 1);
  EXPECT_EQ(merge_contents(contents + 'x', false)[0].size(), kEventCount);
  EXPECT_TRUE(has_error);
}

TEST_F(DamagedStampsTest, TruncationInsideTheVersionStopsNoOtherInput) {
  add_rows("1,1,1\n");
  paths.emplace_back();
  for (std::size_t size = 1; size < 16; ++size) {
    paths[1] = directory.write_file("feed", encode_events(InputFormat::kVersion3).substr(0, size));
    ASSERT_THAT(merge_files(), testing::HasSubstr("\n1,1,1,")) << size;
    EXPECT_THAT(summary.sources[1].defect, testing::HasSubstr("truncated"));
  }
}

TEST_F(DamagedStampsTest, EverySliceReportsATruncation) {
  for (const InputFormat format : {InputFormat::kVersion2, InputFormat::kVersion3}) {
    const std::string contents = encode_events(format);
    paths = {directory.write_file("feed", contents)};
    merge_files({.slice = {.last_ns = 10'000}});
    EXPECT_THAT(summary.sources[0].warnings, testing::IsEmpty());
    paths = {directory.write_file("feed", contents.substr(0, contents.size() / 2))};
    merge_files({.slice = {.last_ns = 10'000}});
    EXPECT_EQ(summary.sources[0].defect, "");
    EXPECT_THAT(summary.sources[0].errors, testing::ElementsAre(testing::HasSubstr("truncated")));
    merge_files({.slice = {.first_ns = 10'001}});
    EXPECT_THAT(summary.sources[0].defect, testing::HasSubstr("truncated"));
  }
}

TEST_F(DamagedStampsTest, OmitsARecordOfVersion2ThatAPowerLossTore) {
  // The sector boundaries at 512 and 1,024 bytes are 8 and 16 bytes into a record.
  for (const auto& [durable_size, expected_count] : {std::pair{512U, 16U}, {1024U, 37U}}) {
    std::string contents = encode_events(InputFormat::kVersion2).substr(0, durable_size);
    contents.resize(2048);
    EXPECT_EQ(merge_contents(contents, false)[0].size(), expected_count);
    merge_files();
    EXPECT_THAT(summary.sources[0].defect, testing::HasSubstr("power loss"));
  }
}

TEST_F(DamagedStampsTest, SalvageSkipsTheZeroedSectorsOfVersion2) {
  constexpr std::size_t kSectorSize = 512;
  for (std::size_t sector = 1; sector < 8; ++sector) {
    std::string contents = encode_events(InputFormat::kVersion2);
    contents.replace(sector * kSectorSize, kSectorSize, kSectorSize, '\0');
    const auto [certain, salvaged] = merge_contents(contents, true);
    EXPECT_TRUE(has_error);
    EXPECT_EQ(certain, merge_contents(contents, false)[0]);
    EXPECT_EQ(certain.size() + salvaged.size(), kEventCount - 22);
  }
}

}  // namespace
}  // namespace curlew
