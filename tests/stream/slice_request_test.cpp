// The limits, errors and resource use of merge_slice().

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <malloc.h>

#include "stream/block_range.h"
#include "stream/merge_fixture.h"
#include "stream/slice_fixture.h"
#include "support/stamp_file_codec.h"

namespace curlew {
namespace {

using stamp_format::EventKind;
using stamp_format::RecordedEvent;

TEST(SliceRequestTest, MergesNoInputs) {
  std::string bytes;
  ASSERT_TRUE(merge_slice({.from_ns = 1, .to_ns = 2}, make_appender(bytes)));
  SliceReader reader = open_slice_bytes(bytes).value();
  EXPECT_EQ(reader.get_directory(), (SliceDirectory{1, 2}));
  EXPECT_TRUE(read_remaining_events(reader).value().empty());
}

TEST(SliceRequestTest, LateEventDoesNotUnsettleTheLaterBlocksOfItsFile) {
  constexpr std::int64_t kSecondNs = 1'000'000'000;
  const auto make_event = [](std::int64_t time_ns) {
    return RecordedEvent{{time_ns, time_ns, time_ns}};
  };
  const stamp_format::FileHeader header;
  stamp_format::FileEncoder encoder(header);
  append_events(encoder, std::vector{make_event(2 * kSecondNs), make_event(kSecondNs)}, 2);
  std::string file = take_text(encoder);
  const std::uint64_t later_offset = file.size();
  append_events(encoder, std::vector{make_event(3 * kSecondNs + 5), make_event(3 * kSecondNs)}, 2);
  file += take_text(encoder);
  const MergeOptions options;
  const auto get_disorder_ns = [&](std::uint64_t begin_offset) {
    const SliceInput input{.header = seal_file_header(header),
                           .last_header = {.totals = encoder.get_totals()},
                           .ranges = {{begin_offset, file.size()}},
                           .read_range = make_range_reader(file)};
    return open_block_range(BlockRange::from_input(input), options)->get_declared_disorder_ns();
  };
  EXPECT_EQ(get_disorder_ns(sizeof header), kSecondNs);
  EXPECT_EQ(get_disorder_ns(later_offset), 5);
}

// A merger runs for months, and the size of its sources' blocks follows their rates.
TEST(SliceRequestTest, RetainsNoMemoryBetweenSlices) {
  const auto merge_blocks = [](std::int64_t block_event_count) {
    std::vector<RecordedEvent> events;
    for (std::int64_t time_ns = 0; time_ns < block_event_count; ++time_ns) {
      events.push_back({{time_ns, time_ns, time_ns}});
    }
    std::vector<std::string> files(200);
    SliceRequest request{.to_ns = block_event_count};
    for (std::string& file : files) {
      const stamp_format::FileHeader header{.writer_id = request.inputs.size()};
      stamp_format::FileEncoder encoder(header);
      append_events(encoder, events, events.size());
      file = take_text(encoder);
      request.inputs.push_back({.header = seal_file_header(header),
                                .last_header = {.totals = encoder.get_totals()},
                                .ranges = {{sizeof header, file.size()}},
                                .read_range = make_range_reader(file)});
    }
    std::string bytes;
    EXPECT_EQ(merge_slice(request, make_appender(bytes)).value().directory.totals.event_count,
              files.size() * events.size());
  };
  const auto get_allocated_size = [] { return ::mallinfo2().uordblks + ::mallinfo2().hblkhd; };
  merge_blocks(1);
  const std::size_t initial_size = get_allocated_size();
  for (const std::int64_t block_event_count : {512, 1024, 2048, 4096}) {
    merge_blocks(block_event_count);
  }
  EXPECT_LT(get_allocated_size(), initial_size + (1 << 20));
}

/// Has files with the same kEventCount times, 100 ns apart.
class EvenSliceTest : public testing::Test {
 protected:
  static constexpr std::int64_t kEventCount = 50'000;

  void SetUp() override {
    std::vector<RecordedEvent> events;
    for (std::int64_t time_ns = 0; time_ns < 100 * kEventCount; time_ns += 100) {
      events.push_back({{time_ns, time_ns - 200, time_ns + 200}, events.size()});
    }
    for (std::string& file : files) {
      const stamp_format::FileHeader header{.writer_id = request.inputs.size()};
      stamp_format::FileEncoder encoder(header);
      append_events(encoder, events, 500);
      file = take_text(encoder);
      request.inputs.push_back({.header = seal_file_header(header),
                                .last_header = {.totals = encoder.get_totals()},
                                .ranges = {{sizeof header, file.size()}},
                                .read_range = make_range_reader(file)});
    }
  }

  std::array<std::string, 4> files;
  SliceRequest request{.to_ns = 100 * kEventCount, .thread_count = 2, .segment_event_count = 2000};
};

TEST_F(EvenSliceTest, ReadsEachByteOnceAndStopsAtFailedWrite) {
  std::atomic<std::uint64_t> read_size = 0;
  for (SliceInput& input : request.inputs) {
    input.read_range = [&read_size, read = input.read_range](std::uint64_t offset,
                                                             std::span<std::byte> bytes) {
      read_size += bytes.size();
      return read(offset, bytes);
    };
  }
  std::atomic<std::uint64_t> progress_count = 0;
  request.progress_count = &progress_count;
  std::string bytes;
  ASSERT_TRUE(merge_slice(request, make_appender(bytes)));
  EXPECT_EQ(progress_count, bytes.size());
  const std::uint64_t input_size =
      files.size() * (files[0].size() - sizeof(stamp_format::FileHeader));
  EXPECT_EQ(read_size.exchange(0), input_size);

  int write_count = 0;
  const auto result = merge_slice(request, [&](stamp_format::Bytes /*bytes*/) -> Result<> {
    return ++write_count == 3 ? make_failure("the disk is full") : Result<>{};
  });
  EXPECT_EQ(result.error().message, "the disk is full");
  EXPECT_EQ(write_count, 3);
  EXPECT_LT(read_size, input_size / 2);
}

TEST(SliceRequestTest, RefusesEmptyIntervalAndRepeatedFile) {
  std::string bytes;
  EXPECT_EQ(merge_slice({.from_ns = 2, .to_ns = 2}, make_appender(bytes)).error().message,
            "from_ns must be below to_ns 2, got 2");
  EXPECT_EQ(
      merge_slice({.to_ns = 2, .inputs = {{"a"}, {"a"}}}, make_appender(bytes)).error().message,
      "a: file 0 of writer 0 is in the slice twice");
}

TEST(SliceRequestTest, MarksIntervalBeyondMarginAndMeasuresCounterEvents) {
  constexpr std::int64_t kWideNs = kMaxBoundNs + 1;
  stamp_format::FileEncoder encoder({});
  encoder.set_reference({.counter_ns = 0, .time_ns = -9 * kMaxBoundNs});
  append_events(encoder, std::to_array<RecordedEvent>({{{5, 5, 5}, 1, EventKind::kCounter},
                                                       {{9, 9, 9}, 2, EventKind::kAppendCounter},
                                                       {{0, -kWideNs, 0}, 3},
                                                       {{5, 5, 5}, 4}}));
  const std::string file = take_text(encoder);
  const stamp_format::DecodedFile decoded = stamp_format::decode_file(file);
  const SliceInput input{.header = decoded.header,
                         .last_header = decoded.blocks.back().header,
                         .ranges = {{sizeof decoded.header, file.size()}},
                         .read_range = make_range_reader(file)};
  const CounterEventRange range = measure_counter_events(input).value().value();
  EXPECT_EQ(range.first_ns, 5 - 9 * kMaxBoundNs);
  EXPECT_EQ(range.last_ns, 9 - 9 * kMaxBoundNs);
  std::string bytes;
  const SliceTotals totals =
      merge_slice({.to_ns = 10, .inputs = {input}}, make_appender(bytes)).value().directory.totals;
  EXPECT_EQ(totals.event_count, 2U);
  EXPECT_EQ(totals.uncertain_count, 1U);
  EXPECT_EQ(totals.get_certain_separation_ns(), kWideNs);
}

}  // namespace
}  // namespace curlew
