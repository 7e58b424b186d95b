// What the merge takes from the headers of stamp files, and from one file for another.

#include <cstring>
#include <fstream>

#include "stream/merge_fixture.h"
#include "stream/record_index.h"
#include "stream/test_inputs.h"
#include "support/stamp_file_codec.h"

namespace curlew {
namespace {

using testing::HasSubstr;

std::uint64_t count_read_bytes() {
  std::string label;
  std::uint64_t byte_count = 0;
  std::ifstream("/proc/self/io") >> label >> byte_count;
  return byte_count;
}

TestEvent make_clock_read(std::int64_t time_ns) {
  return {.stamp = Stamp{time_ns, time_ns - 5, time_ns + 5},
          .is_clock_read = true,
          .event_id = static_cast<std::uint64_t>(time_ns)};
}

template <typename Field>
void overwrite_field(std::string& contents, std::size_t offset, Field value) {
  std::memcpy(&contents[offset], &value, sizeof value);
}

using StampSeriesTest = MergeFixture;

TEST_F(StampSeriesTest, SliceSeeksPastEventsAndUnsynchronizedRuns) {
  for (const InputFormat format : {InputFormat::kVersion2, InputFormat::kVersion3}) {
    std::vector<TestEvent> events;
    for (std::int64_t time_ns = 0; time_ns < 3'000'000'000; time_ns += 10'000) {
      TestEvent& event = events.emplace_back(make_clock_read(time_ns));
      event.event_id *= event.event_id * 0x9e37'79b9'7f4a'7c15;  // Incompressible.
      if (time_ns / 1'000'000'000 == 1) {
        event.estimate = *std::exchange(event.stamp, std::nullopt);
        event.estimate_kind = EstimateKind::kProved;
      }
    }
    const std::string contents = encode_input(format, events, {.block_event_count = 500})[0];
    paths = {directory.write_file("feed", contents)};
    const std::uint64_t initial_byte_count = count_read_bytes();
    merge_files({.slice = {1'999'000'000, 2'000'000'000}});
    EXPECT_EQ(summary.event_count, format == InputFormat::kVersion2 ? 1 : 101);
    EXPECT_LT(count_read_bytes() - initial_byte_count, 200'000U);
    EXPECT_GT(contents.size(), 1'000'000U);
  }
}

// A decoded block of every file would make the memory grow with the length of a series.
TEST_F(StampSeriesTest, DecodesOnlyFilesNearTheMergedTime) {
  constexpr std::int64_t kFileCount = 400;
  constexpr std::int64_t kFileEventCount = 500;
  for (std::int64_t index = kFileCount; index-- > 0;) {
    std::vector<stamp_format::RecordedEvent> events;
    for (std::int64_t row = 0; row < kFileEventCount; ++row) {
      const std::int64_t time_ns = (index * kFileEventCount + row) * 1000;
      events.push_back({{time_ns, time_ns, time_ns}});
    }
    stamp_format::FileEncoder encoder({.writer_id = static_cast<std::uint64_t>(index)});
    append_events(encoder, events, events.size());
    encoder.append_block({}, stamp_format::BlockKind::kEndOfSeries);
    paths.push_back(directory.write_file(std::to_string(index), take_text(encoder)));
  }
  StampMerger merger = StampMerger::open_files(paths, {.buffer_byte_count = 100'000}).value();
  std::int64_t merged_count = 0;
  while (const std::optional<EventBatch> batch = merger.read_batch().value()) {
    for (const StampedEvent& event : batch->events) {
      ASSERT_EQ(event.get_time_ns(), merged_count++ * 1000);
    }
    ASSERT_LT(merger.get_summary().event_count, merged_count + 100 * kFileEventCount);
  }
  EXPECT_EQ(merged_count, kFileCount * kFileEventCount);
}

TEST_F(StampSeriesTest, IndexSeeksPastLateEventsAfterAnUnsynchronizedStart) {
  std::vector<TestEvent> events(1);
  for (std::int64_t time_ns = 10; time_ns < 500'000; ++time_ns) {
    events.push_back(make_clock_read(time_ns));
  }
  add_file(encode_input(InputFormat::kVersion2, events)[0]);
  Result<InputFile> file = InputFile::open_input(paths[0]);
  ASSERT_TRUE(file);
  RecordIndex index(*file, StampFileHeader{}.version, /*initial_time_ns=*/210'000);
  const std::uint64_t initial_byte_count = count_read_bytes();
  EXPECT_EQ(index.find_end_index({.last_ns = 200'000}, {.max_disorder_ns = 210'000}).value(),
            409'994U);
  EXPECT_LT(count_read_bytes() - initial_byte_count, 200'000U);
}

TEST_F(StampSeriesTest, EndRecordOfVersion2ExposesAStaleHeader) {
  constexpr std::size_t kPageIdOffset = 20;
  constexpr std::size_t kRefusedCountOffset = 32;
  add_file(encode_input(InputFormat::kVersion2, std::array{make_clock_read(11)}, {5})[0]);
  paths.emplace_back();
  std::string contents = encode_input(InputFormat::kVersion2, std::array{make_clock_read(10)})[0];
  const auto merge_with = [&](std::uint32_t header_id, std::uint32_t end_id,
                              std::uint64_t refused) {
    overwrite_field(contents, kPageIdOffset, header_id);
    overwrite_field(contents, kRefusedCountOffset, refused);
    overwrite_field(contents, contents.size() - 12, end_id);
    paths[1] = directory.write_file("1", contents);
    merge_files();
    return summary.sources[1].defect;
  };
  // The writer lost its clock, or refused an event, after the header was copied.
  EXPECT_THAT(merge_with(kTestClockId, 0, 0), HasSubstr("header changed"));
  EXPECT_THAT(merge_with(kTestClockId, kTestClockId ^ 1, 0), HasSubstr("refused events"));
  // Release 0.5.0 masked the identifier with the refused count, and 0.4.0 did not.
  for (const std::uint32_t stored_id : {kTestClockId ^ 1, kTestClockId}) {
    EXPECT_EQ(merge_with(stored_id, stored_id, 1), "");
    EXPECT_EQ(summary.sources[1].refused_event_count, 1);
    EXPECT_EQ(summary.uncertain_count, 0);
  }
}

TEST_F(StampSeriesTest, SeriesThatIsArchivedAtARebootHasOneSource) {
  for (const std::uint64_t number : {0, 1}) {
    TestEvent event = make_clock_read(static_cast<std::int64_t>(100 * number));
    event.is_clock_read = false;  // Each writer then has its own boot.
    const InputLayout layout{.writer_id = 10 + 7 * number,
                             .file_event_count = 1,
                             .series_id = 3,
                             .first_file_number = number};
    std::filesystem::create_directory(directory.get_path() / std::to_string(number));
    paths.push_back(
        directory.write_file(fmt::format("{0}/feed.{0:08}", number),
                             encode_input(InputFormat::kVersion3, {&event, 1}, layout)[0]));
  }
  merge_files();
  EXPECT_NE(summary.sources[0].boot_id, summary.sources[1].boot_id);
  EXPECT_THAT(format_summary_text(summary),
              testing::AllOf(HasSubstr("from 1 source:"), testing::Not(HasSubstr("warning"))));
}

TEST_F(StampSeriesTest, CounterEventsUseTheFirstEstimateOfTheirBoot) {
  const auto add_writer = [&](std::uint8_t boot,
                              std::span<const stamp_format::RecordedEvent> events,
                              const stamp_format::ReferencePoint& reference) {
    stamp_format::FileEncoder file({.writer_id = paths.size() + 1, .boot_id = {boot}});
    append_events(file, events);
    file.set_reference(reference);
    file.append_block({}, stamp_format::BlockKind::kEndOfSeries);
    add_file(take_text(file));
  };
  const std::array events{
      stamp_format::RecordedEvent{{500, 500, 500}, 7, stamp_format::EventKind::kCounter}};
  add_writer(1, events, {});
  add_writer(2, events, {});
  add_writer(1, {}, {.counter_ns = 9000, .time_ns = 50'000});
  add_writer(1, {}, {.counter_ns = 1500, .time_ns = 20'000, .rate_ppb = 250'000'000});
  EXPECT_EQ(merge_files(),
            std::string(kMergedHeaderWithEstimates) + ",,,7,1,1,,,,\n,,,7,0,1,19200,,,backdated\n");
}

}  // namespace
}  // namespace curlew
