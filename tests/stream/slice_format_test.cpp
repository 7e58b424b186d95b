#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "stream/slice_fixture.h"
#include "stream/slice_writer.h"
#include "support/fixture_file.h"

namespace curlew {
namespace {

SliceDirectory make_slice_directory(std::size_t file_count) {
  return {INT64_MIN,
          INT64_MAX,
          {.max_earliest_distance_ns = 7, .max_latest_distance_ns = 9},
          std::vector<SliceSource>(file_count, {"a.stamps", {.writer_id = 5}, 77, 0, 1000, -3})};
}

std::string encode_slice(std::span<const StampedEvent> events, SliceDirectory& directory,
                         std::size_t piece_size = 1000) {
  std::string bytes;
  const ByteWriteFunction append = make_appender(bytes);
  SliceWriter writer(directory.files.size(), append);
  for (; !events.empty(); events = events.subspan(std::min(piece_size, events.size()))) {
    EXPECT_TRUE(writer.write_events(events.first(std::min(piece_size, events.size()))));
  }
  EXPECT_TRUE(writer.finish_file(directory));
  return bytes;
}

bool have_equal_bytes(std::span<const StampedEvent> left, std::span<const StampedEvent> right) {
  return std::ranges::equal(as_bytes(left), as_bytes(right));
}

/// Each field has up to `bit_count` bits, and rarely up to 64.
std::vector<StampedEvent> draw_slice_events(std::size_t count, unsigned bit_count) {
  std::mt19937_64 random(count + bit_count);
  const auto draw_value = [&] {
    return random() >> (63 - (random() % 200 == 0 ? random() % 64 : bit_count));
  };
  std::vector<StampedEvent> events(count);
  std::int64_t time_ns = INT64_MIN;
  for (StampedEvent& event : events) {
    time_ns += static_cast<std::int64_t>(draw_value() % (std::uint64_t{1} << 40));
    event = {.stamp = {time_ns, static_cast<std::int64_t>(time_ns - draw_value()),
                       static_cast<std::int64_t>(time_ns + draw_value())},
             .payload = draw_value(),
             .source_index = static_cast<std::uint32_t>(random() % 300),
             .is_uncertain = true};
    if (random() % 50 == 0) {
      event.estimate_kind = static_cast<EstimateKind>(random() % kEstimateKindNames.size());
    } else {
      event.is_synchronized = true;
      event.is_uncertain = random() % 2 == 0;
    }
  }
  return events;
}

TEST(SliceFormatTest, DecodesEveryWidthAndCount) {
  for (unsigned bit_count = 0; bit_count < 64; ++bit_count) {
    const auto events = draw_slice_events(1 + bit_count * bit_count, bit_count);
    SliceDirectory directory = make_slice_directory(300);
    const std::string bytes = encode_slice(events, directory);
    SliceReader reader = open_slice_bytes(bytes).value();
    EXPECT_EQ(reader.get_directory(), directory);
    EXPECT_TRUE(have_equal_bytes(read_remaining_events(reader).value(), events)) << bit_count;
    EXPECT_TRUE(encode_slice(events, directory, 1 + bit_count) == bytes);
  }
}

TEST(SliceFormatTest, SeeksAcrossSegments) {
  constexpr std::size_t kSegmentCount = slice_format::kMaxSegmentEventCount;
  const auto events = draw_slice_events(kSegmentCount + 5000, 0);
  SliceDirectory directory = make_slice_directory(300);
  const std::string bytes = encode_slice(events, directory);
  SliceReader reader = open_slice_bytes(bytes).value();
  for (const std::size_t index :
       {events.size() - 1, kSegmentCount, kSegmentCount - 1, std::size_t{77}}) {
    const std::int64_t time_ns = events[index].get_time_ns();
    reader.seek_time(time_ns);
    EXPECT_TRUE(have_equal_bytes(
        read_remaining_events(reader).value(),
        {std::ranges::lower_bound(events, time_ns, {}, kGetTimeNs), events.end()}));
  }
}

TEST(SliceFormatTest, ReportsEveryChangedByteAndTruncation) {
  SliceDirectory directory = make_slice_directory(300);
  const std::string bytes = encode_slice(draw_slice_events(40, 9), directory);
  for (std::size_t offset = 0; offset < bytes.size(); ++offset) {
    std::string changed = bytes;
    changed[offset] ^= 0x10;
    for (const std::string& damaged : {changed, bytes.substr(0, offset)}) {
      const auto events = open_slice_bytes(damaged).and_then(
          [](SliceReader reader) { return read_remaining_events(reader); });
      ASSERT_FALSE(events) << offset;
      EXPECT_EQ(events.error().kind, ErrorKind::kBadInput);
    }
  }
}

TEST(SliceFormatTest, PacksTheReferenceExample) {
  ColumnValues column{{1, 2, 3, 0, 2}};
  Bytes bytes;
  ByteWriter writer(bytes);
  write_packed_column(column, 5, 3, writer);
  Bytes expected(4 + 32);
  expected[0] = 2;
  expected[4] = 9;
  expected[12] = 2;
  expected[20] = 3;
  EXPECT_EQ(bytes, expected);
}

TEST(SliceFormatTest, ReadsVersion1Fixture) {
  const auto events = draw_slice_events(1100, 3);
  SliceDirectory directory = make_slice_directory(300);
  encode_slice(events, directory);  // Sets the counts.
  const Bytes bytes = read_fixture("stream/fixtures/slice-v1.bin");
  SliceReader reader = open_slice_bytes(view_as_text(bytes)).value();
  EXPECT_EQ(reader.get_directory(), directory);
  EXPECT_TRUE(have_equal_bytes(read_remaining_events(reader).value(), events));
}

}  // namespace
}  // namespace curlew
