#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "stream/merge_fixture.h"
#include "stream/slice_fixture.h"
#include "support/stamp_file_codec.h"

namespace curlew {
namespace {

using stamp_format::EventKind;
using stamp_format::RecordedEvent;

constexpr std::int64_t kSliceOriginNs = 1'800'000'000'000'000'000;

struct SliceTestFile {
  std::string path;
  std::string bytes;
  stamp_format::DecodedFile decoded;
};

/// Compares slices with the batch merge of the same random files.
class SliceMergeTest : public testing::TestWithParam<int> {
 protected:
  std::int64_t draw_below(std::int64_t limit) {
    return std::uniform_int_distribution<std::int64_t>(0, limit - 1)(random);
  }

  std::vector<RecordedEvent> draw_events(bool has_counter_events) {
    const std::int64_t disorder_ns = draw_below(2) * draw_below(span_ns / (1 + draw_below(20)));
    const std::int64_t bound_ns = std::min(kMaxBoundNs, span_ns / (10 + draw_below(2000))) + 1;
    const bool has_estimates = draw_below(3) == 0;
    std::vector<RecordedEvent> events(draw_below(120));
    const std::int64_t gap_ns = 2 * span_ns / (std::ssize(events) + 1) + 2;
    std::int64_t base_ns = 0;
    for (std::int64_t index = 0; RecordedEvent & event : events) {
      base_ns += draw_below(gap_ns);
      std::int64_t time_ns = kSliceOriginNs + base_ns;
      time_ns -= draw_below(4) == 0 ? draw_below(disorder_ns + 1) : 0;
      event.kind = static_cast<EventKind>(has_estimates && draw_below(3) == 0 ? draw_below(4) : 0);
      if (has_counter_events && index++ < 15) {
        event.kind = static_cast<EventKind>(4 + draw_below(2));
        time_ns -= kSliceOriginNs;
      }
      event.stamp = {time_ns, time_ns, time_ns};
      if (has_interval(event.kind)) {
        event.stamp = {time_ns, time_ns - draw_below(bound_ns), time_ns + draw_below(bound_ns)};
      }
      event.event_id = random();
    }
    return events;
  }

  void SetUp() override {
    span_ns = std::array{100, 10'000, 1'000'000, 200'000'000}[GetParam() % 4];
    files.resize(1 + draw_below(6));
    for (std::size_t index = 0; index < files.size(); ++index) {
      stamp_format::FileHeader header{.writer_id = index + 1};
      header.boot_id[0] = static_cast<std::uint8_t>(1 + draw_below(3));
      stamp_format::FileEncoder encoder(header);
      encoder.set_reference({.counter_ns = 0, .time_ns = kSliceOriginNs, .rate_ppb = 5000});
      append_events(encoder, draw_events(draw_below(4) == 0), 1 + draw_below(20),
                    draw_below(4) == 0 ? 0U : 77U);
      encoder.append_block({}, stamp_format::BlockKind::kEndOfSeries);
      SliceTestFile& file = files[index];
      file.bytes = take_text(encoder);
      file.path = directory.write_file(std::to_string(index), file.bytes);
      file.decoded = stamp_format::decode_file(file.bytes);
    }
    from_ns = kSliceOriginNs + draw_below(span_ns / 2);
    to_ns = from_ns + 1 + draw_below(span_ns / 2);
  }

  /// Has those of the blocks in [begin_index, end_index) that the slice needs.
  SliceInput make_input(const SliceTestFile& file, std::size_t begin_index, std::size_t end_index) {
    const auto& blocks = file.decoded.blocks;
    SliceInput input{.source = file.path,
                     .path = file.path,
                     .header = file.decoded.header,
                     .last_header = blocks[std::max<std::size_t>(end_index, 1) - 1].header,
                     .read_range = make_range_reader(file.bytes)};
    const auto margin_ns =
        static_cast<std::int64_t>(get_slice_margin_ns(blocks.back().header.totals));
    for (std::size_t index = begin_index; index < end_index; ++index) {
      const stamp_format::BlockHeader& block = blocks[index].header;
      const auto events =
          std::span(file.decoded.events).first(block.totals.event_count).last(block.event_count);
      if (draw_below(4) == 0 || std::ranges::any_of(events, [&](const RecordedEvent& event) {
            return !has_estimate(event.kind) || (event.stamp.time_ns >= from_ns - margin_ns &&
                                                 event.stamp.time_ns < to_ns + margin_ns);
          })) {
        input.ranges.push_back({blocks[index].offset, blocks[index].get_end_offset()});
      }
    }
    return input;
  }

  SliceRequest make_request() {
    return {.from_ns = from_ns,
            .to_ns = to_ns,
            .thread_count = static_cast<int>(1 + draw_below(2)),
            .buffer_byte_count = std::size_t{1} << draw_below(20)};
  }

  SliceRequest make_whole_request() {
    SliceRequest request = make_request();
    for (const SliceTestFile& file : files) {
      request.inputs.push_back(make_input(file, 0, file.decoded.blocks.size()));
    }
    return request;
  }

  static std::string merge_to_bytes(const SliceRequest& request) {
    std::string bytes;
    const SliceResult result = merge_slice(request, make_appender(bytes)).value();
    EXPECT_THAT(result.inputs, testing::Each(testing::Field(&SliceInputResult::error, "")));
    EXPECT_EQ(result.byte_count, bytes.size());
    EXPECT_EQ(result.directory, open_slice_bytes(bytes).value().get_directory());
    return bytes;
  }

  /// Compares `bytes` with a revision of an empty slice, which uses the batch merge's kernel. Then
  /// compares the events of smaller segments with them.
  void expect_batch_kernel_result(SliceRequest request, const std::string& bytes) {
    const std::string empty = merge_to_bytes({.from_ns = request.from_ns, .to_ns = request.to_ns});
    SliceReader previous = open_slice_bytes(empty).value();
    request.previous = {{&previous}};
    EXPECT_TRUE(merge_to_bytes(request) == bytes);
    request.previous.clear();
    request.segment_event_count = 1000 + draw_below(40'000);
    const std::string segmented_bytes = merge_to_bytes(request);
    std::array readers{open_slice_bytes(bytes).value(), open_slice_bytes(segmented_bytes).value()};
    EXPECT_EQ(readers[0].get_directory(), readers[1].get_directory());
    const auto get_fields = [](const StampedEvent& event) {
      return std::tuple{event.stamp, event.payload, event.get_attribute_bits()};
    };
    EXPECT_TRUE(std::ranges::equal(read_remaining_events(readers[0]).value(),
                                   read_remaining_events(readers[1]).value(), {}, get_fields,
                                   get_fields));
  }

  void expect_batch_result(const std::string& bytes) {
    std::vector<std::string> paths;
    std::ranges::transform(files, std::back_inserter(paths), &SliceTestFile::path);
    StampMerger merger = StampMerger::open_files(paths, {.slice = {from_ns, to_ns - 1}}).value();
    std::string expected = format_csv_header(merger);
    ASSERT_TRUE(write_merged_events(merger, make_csv_encoder(merger), [&](std::string_view text) {
      expected += text;
      return Result<>{};
    }));
    SliceReader reader = open_slice_bytes(bytes).value();
    EventBatch batch{read_remaining_events(reader).value()};
    std::vector<char> buffer;
    EXPECT_EQ(format_stamp_csv_header() + std::string(make_csv_encoder(paths)(batch, buffer)),
              expected);
    const SliceTotals& totals = reader.get_directory().totals;
    const MergeSummary summary = merger.get_summary();
    EXPECT_EQ(std::tie(totals.event_count, totals.uncertain_count, totals.unsynchronized_count,
                       totals.estimated_count),
              std::tie(summary.event_count, summary.uncertain_count, summary.unsynchronized_count,
                       summary.estimated_count));
  }

  std::mt19937_64 random{static_cast<std::uint64_t>(GetParam())};
  TemporaryDirectory directory;
  std::vector<SliceTestFile> files;
  std::int64_t span_ns = 0;
  std::int64_t from_ns = 0;
  std::int64_t to_ns = 0;
};

TEST_P(SliceMergeTest, EqualsBatchMerge) {
  SliceRequest request = make_whole_request();
  std::ranges::shuffle(request.inputs, random);
  const std::string bytes = merge_to_bytes(request);
  expect_batch_result(bytes);
  request.buffer_byte_count = 1 << 20;
  request.thread_count = 3;
  EXPECT_EQ(merge_to_bytes(request), bytes);
}

TEST_P(SliceMergeTest, SmallSegmentsEqualBatchMerge) {
  for (const std::size_t segment_event_count : {1, 2, 7, 30}) {
    SliceRequest request = make_whole_request();
    request.segment_event_count = segment_event_count;
    const std::string bytes = merge_to_bytes(request);
    expect_batch_result(bytes);
    request.buffer_byte_count = 1 << 20;
    request.thread_count = 3;
    for (std::size_t index = 0; index < files.size(); ++index) {
      for (const auto [begin_offset, end_offset] : request.inputs[index].ranges) {
        request.inputs[index].range_bytes.push_back(
            as_bytes(std::span(files[index].bytes))
                .subspan(begin_offset, draw_below(4) == 0 ? 0 : end_offset - begin_offset));
      }
    }
    EXPECT_EQ(merge_to_bytes(request), bytes);
  }
}

TEST_P(SliceMergeTest, DamageEndsItsInputInAllSegments) {
  SliceRequest request = make_whole_request();
  std::string damaged = files[0].bytes;
  const std::size_t header_size = sizeof(stamp_format::FileHeader);
  damaged[header_size + random() % (damaged.size() - header_size)] ^= 1;
  request.inputs[0].ranges = {{header_size, damaged.size()}};
  request.inputs[0].read_range = make_range_reader(damaged);
  request.segment_event_count = 1 + draw_below(10);
  request.thread_count = 4;
  std::string bytes;
  const SliceResult result = merge_slice(request, make_appender(bytes)).value();
  request.inputs[0].ranges = {{header_size, result.inputs[0].end_offset}};
  request.inputs[0].read_range = make_range_reader(files[0].bytes);
  if (request.inputs[0].last_header.totals.counter_event_count == 0) {
    request.thread_count = 1;
    EXPECT_EQ(merge_to_bytes(request), bytes);
  }
  SliceReader reader = open_slice_bytes(bytes).value();
  EXPECT_EQ(read_remaining_events(reader).value().size(), result.directory.totals.event_count);
}

TEST_P(SliceMergeTest, RevisionsAndJoinsEqualBatchMerge) {
  // Two mergers each revise their own slice. The join takes each file from one of them.
  std::array<std::string, 2> slices;
  std::array<std::vector<std::size_t>, 2> block_counts;
  for (std::size_t merger = 0; merger < slices.size(); ++merger) {
    block_counts[merger].resize(files.size());
    for (int revision = 0; revision < 3; ++revision) {
      SliceRequest request = make_request();
      Result<SliceReader> previous = open_slice_bytes(slices[merger]);
      if (revision > 0) {
        request.previous = {{&previous.value()}};
      }
      for (std::size_t index = 0; index < files.size(); ++index) {
        std::size_t& count = block_counts[merger][index];
        const std::size_t added_count = random() % (files[index].decoded.blocks.size() - count) / 2;
        if (revision == 0 || added_count > 0) {
          request.inputs.push_back(make_input(files[index], count, count + added_count));
          count += added_count;
        }
      }
      slices[merger] = merge_to_bytes(request);
    }
  }
  std::array readers{open_slice_bytes(slices[0]).value(), open_slice_bytes(slices[1]).value()};
  SliceRequest request = make_request();
  request.previous = {{&readers[0]}, {&readers[1]}};
  for (std::size_t index = 0; index < files.size(); ++index) {
    const std::size_t merger = draw_below(2);
    request.previous[merger].includes_file.push_back(true);
    request.previous[1 - merger].includes_file.push_back(false);
    request.inputs.push_back(
        make_input(files[index], block_counts[merger][index], files[index].decoded.blocks.size()));
  }
  expect_batch_result(merge_to_bytes(request));
}

TEST_P(SliceMergeTest, DamageEndsOnlyItsInputAndRevisionResumes) {
  SliceRequest request = make_whole_request();
  const SliceTestFile& file = files[0];
  const std::size_t block_index = draw_below(std::ssize(file.decoded.blocks));
  const std::uint64_t offset = file.decoded.blocks[block_index].offset;
  std::string damaged = file.bytes;
  damaged[offset + draw_below(sizeof(stamp_format::BlockHeader))] ^= 1;
  request.inputs[0].ranges = {{sizeof(stamp_format::FileHeader), damaged.size()}};
  request.inputs[0].read_range = make_range_reader(damaged);
  std::string bytes;
  const SliceResult result = merge_slice(request, make_appender(bytes)).value();
  EXPECT_THAT(result.inputs[0].error, testing::HasSubstr(fmt::format("byte {}:", offset)));
  EXPECT_EQ(result.inputs[0].end_offset, offset);

  SliceReader previous = open_slice_bytes(bytes).value();
  request.previous = {{&previous}};
  request.inputs = {make_input(file, block_index, file.decoded.blocks.size())};
  expect_batch_result(merge_to_bytes(request));
}

TEST_P(SliceMergeTest, FalseTotalsAndReadFailuresKeepOtherInputs) {
  SliceRequest request = make_whole_request();
  const std::string intact_bytes = merge_to_bytes(request);
  const SliceDirectory expected = open_slice_bytes(intact_bytes).value().get_directory();
  SliceInput& input = request.inputs[0];
  input.last_header.totals.max_disorder_ns = 0;
  input.last_header.totals.max_distance_ns /= draw_below(2) == 0 ? 1 : 2;
  input.last_header.totals.counter_event_count = 0;
  input.read_range =
      make_range_reader(std::string_view(files[0].bytes).substr(0, 1 << (8 + draw_below(10))));
  std::string bytes;
  const SliceResult result = merge_slice(request, make_appender(bytes)).value();
  for (std::size_t index = 1; index < files.size(); ++index) {
    EXPECT_EQ(result.inputs[index].error, "");
    EXPECT_EQ(result.directory.files[index], expected.files[index]);
  }
  SliceReader reader = open_slice_bytes(bytes).value();
  EXPECT_EQ(read_remaining_events(reader).value().size(), result.directory.totals.event_count);
}

INSTANTIATE_TEST_SUITE_P(Seeds, SliceMergeTest, testing::Range(0, 300));

class LargeSliceTest : public SliceMergeTest {};

// Enough events for many ranges and tasks, in every representation that the merge has.
TEST_P(LargeSliceTest, EqualsStableSort) {
  std::vector<StampedEvent> expected;
  SliceRequest request{.from_ns = kSliceOriginNs, .to_ns = TimeSlice::kMaxNs};
  files.assign(2 + draw_below(30), {});
  const std::int64_t mean_gap_ns = std::int64_t{1} << (GetParam() * 2 % 34);
  for (std::uint32_t index = 0; index < files.size(); ++index) {
    const std::int64_t max_drift_ns = std::array{0, 1, 100, 20'000}[draw_below(4)];
    const std::int64_t disorder_ns = draw_below(4) == 0 ? 3 * mean_gap_ns : 0;
    const std::uint64_t id_step = draw_below(3) == 0 ? 0 : random();
    const bool has_estimates = draw_below(5) == 0;
    std::vector<RecordedEvent> events(draw_below(10'000));
    std::array<std::int64_t, 2> distances_ns{draw_below(50'000), draw_below(50'000)};
    std::int64_t base_ns = kSliceOriginNs;
    for (RecordedEvent& event : events) {
      base_ns += draw_below(2 * mean_gap_ns) * (draw_below(5000) == 0 ? 1 << 14 : 1);
      const std::int64_t time_ns = base_ns + draw_below(disorder_ns + 1);
      for (std::int64_t& distance_ns : distances_ns) {
        distance_ns = std::abs(distance_ns + draw_below(2 * max_drift_ns + 1) - max_drift_ns);
      }
      event = {{time_ns, time_ns - distances_ns[0], time_ns + distances_ns[1]},
               id_step == 0 ? random() : id_step * expected.size(),
               has_estimates && draw_below(500) == 0 ? EventKind::kWideInterval
                                                     : EventKind::kSynchronized};
      expected.push_back({.stamp = event.stamp,
                          .payload = event.event_id,
                          .source_index = index,
                          .is_synchronized = event.kind == EventKind::kSynchronized});
    }
    stamp_format::FileEncoder encoder({.writer_id = index});
    append_events(encoder, events, 1 + draw_below(stamp_format::kMaxBlockEventCount));
    const std::string& bytes = files[index].bytes = take_text(encoder);
    request.inputs.push_back({.header = stamp_format::decode_file(bytes).header,
                              .last_header = {.totals = encoder.get_totals()},
                              .ranges = {{sizeof(stamp_format::FileHeader), bytes.size()}},
                              .read_range = make_range_reader(bytes)});
  }
  std::ranges::stable_sort(expected, {}, kGetTimeNs);
  const std::string bytes = merge_to_bytes(request);
  SliceReader reader = open_slice_bytes(bytes).value();
  const auto get_fields = [](const StampedEvent& event) {
    return std::tuple{event.stamp, event.payload, event.source_index, bool{event.is_synchronized}};
  };
  EXPECT_TRUE(std::ranges::equal(read_remaining_events(reader).value(), expected, {}, get_fields,
                                 get_fields));
  request.thread_count = 4;
  request.buffer_byte_count = std::size_t{1} << (18 + draw_below(6));
  EXPECT_TRUE(merge_to_bytes(request) == bytes);
  expect_batch_kernel_result(request, bytes);
}

INSTANTIATE_TEST_SUITE_P(Seeds, LargeSliceTest, testing::Range(0, 17));

class DenseSliceTest : public SliceMergeTest {};

// A few intervals prove that a range is uncertain. The batch merge marks every event.
TEST_P(DenseSliceTest, DoesNotDependOnThreadCount) {
  SliceRequest request{.from_ns = kSliceOriginNs, .to_ns = TimeSlice::kMaxNs};
  files.assign(3 + draw_below(40), {});
  // The first seed crosses the end of a segment.
  const std::size_t event_count = (GetParam() == 0 ? 1'100'000 : 100'000) / files.size();
  const std::int64_t bound_ns = std::int64_t{200} << draw_below(8);
  for (std::uint32_t index = 0; index < files.size(); ++index) {
    const std::uint64_t id_step = std::array{1, 1, 1, 0, 16'383, 16'384, 2}[draw_below(7)];
    const std::int64_t max_drift_ns = std::array{0, 1, 40}[draw_below(3)];
    std::vector<RecordedEvent> events(event_count);
    std::int64_t time_ns = kSliceOriginNs;
    std::int64_t distance_ns = bound_ns + draw_below(bound_ns);
    for (std::uint64_t event_id = 0; RecordedEvent & event : events) {
      // In every other period only file 0 has events, so those far from its ends are certain.
      constexpr std::int64_t kPeriodNs = 100'000;
      time_ns += draw_below(2 * std::ssize(files));
      time_ns += GetParam() % 2 == 1 && index > 0 ? time_ns / kPeriodNs % 2 * kPeriodNs : 0;
      distance_ns = std::abs(distance_ns + draw_below(2 * max_drift_ns + 1) - max_drift_ns);
      event = {{time_ns, time_ns - distance_ns, time_ns + distance_ns + draw_below(2)},
               event_id += id_step == 2 ? random() : id_step,
               draw_below(20'000) == 0 ? EventKind::kWideInterval : EventKind::kSynchronized};
    }
    const stamp_format::FileHeader header{.writer_id = index,
                                          .boot_id = {static_cast<std::uint8_t>(1 + index / 2)}};
    stamp_format::FileEncoder encoder(header);
    append_events(encoder, events, 500 + draw_below(3000), 77U);
    const std::string& bytes = files[index].bytes = take_text(encoder);
    request.inputs.push_back({.header = seal_file_header(header),
                              .last_header = {.totals = encoder.get_totals()},
                              .ranges = {{sizeof header, bytes.size()}},
                              .read_range = make_range_reader(bytes)});
  }
  const std::string bytes = merge_to_bytes(request);
  request.thread_count = 4;
  EXPECT_TRUE(merge_to_bytes(request) == bytes);
  expect_batch_kernel_result(request, bytes);
}

// Bursts, ties and a few wide intervals among mostly certain events, across many rounds.
TEST_P(DenseSliceTest, MarksSparseEventsAcrossRounds) {
  files.assign(2 + draw_below(12), {});
  const std::int64_t resolution_ns = std::array{1, 1, 64, 50'000}[draw_below(4)];
  const std::int64_t host_count = 1 + draw_below(3);
  SliceRequest request{.from_ns = kSliceOriginNs + 1'000'000,
                       .to_ns = kSliceOriginNs + 40'000'000,
                       .thread_count = 3};
  for (std::uint32_t index = 0; index < files.size(); ++index) {
    const std::int64_t mean_gap_ns = std::int64_t{1000} << draw_below(8);
    const std::int64_t bound_ns = std::int64_t{1} << draw_below(10);
    std::vector<RecordedEvent> events;
    for (std::int64_t offset_ns = 0; offset_ns < 41'000'000;) {
      const bool is_burst = offset_ns / 100'000 % 100 == 50;
      offset_ns += draw_below(2 * mean_gap_ns / (is_burst ? 100 : 1));
      const std::int64_t time_ns = kSliceOriginNs + offset_ns - offset_ns % resolution_ns;
      const auto draw_distance_ns = [&] {
        return draw_below(draw_below(20'000) == 0 ? 3 * kMaxBoundNs : bound_ns);
      };
      events.push_back(
          {{time_ns, time_ns - draw_distance_ns(), time_ns + draw_distance_ns()}, events.size()});
    }
    const stamp_format::FileHeader header{
        .writer_id = index, .boot_id = {static_cast<std::uint8_t>(1 + index % host_count)}};
    stamp_format::FileEncoder encoder(header);
    append_events(encoder, events, 1 + draw_below(1000), draw_below(10) == 0 ? 0U : 77U);
    const std::string& bytes = files[index].bytes = take_text(encoder);
    request.inputs.push_back({.header = seal_file_header(header),
                              .last_header = {.totals = encoder.get_totals()},
                              .ranges = {{sizeof header, bytes.size()}},
                              .read_range = make_range_reader(bytes)});
  }
  expect_batch_kernel_result(request, merge_to_bytes(request));
}

INSTANTIATE_TEST_SUITE_P(Seeds, DenseSliceTest, testing::Range(0, 24));

}  // namespace
}  // namespace curlew
