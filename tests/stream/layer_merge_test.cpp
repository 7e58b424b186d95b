#include "stream/layer_merge.h"

#include <gtest/gtest.h>

#include <deque>
#include <random>

#include "stream/slice_fixture.h"
#include "stream/slice_layers.h"
#include "stream/stamp_merger.h"
#include "support/stamp_file_codec.h"
#include "support/temporary_directory.h"

namespace curlew {
namespace {

using stamp_format::EventKind;
using stamp_format::RecordedEvent;

constexpr std::int64_t kLayerOriginNs = 1'800'000'000'000'000'000;

/// Adds the blocks of stamp files to a slice in steps, and compares it with the batch merge.
class LayerMergeTest : public testing::Test {
 protected:
  struct StampFile {
    std::string path;
    std::string bytes;
    stamp_format::DecodedFile decoded;
    std::size_t merged_block_count = 0;
  };

  /// The events from `first_stamp_index` on are not reads of the clock.
  void add_file(std::span<const RecordedEvent> events, std::size_t block_event_count,
                std::uint8_t host = 0, std::size_t first_stamp_index = SIZE_MAX) {
    const auto default_host = static_cast<std::uint8_t>(100 + files_.size());
    stamp_format::FileEncoder encoder(
        {.writer_id = files_.size() + 1, .boot_id = {host != 0 ? host : default_host}});
    encoder.set_reference(reference_);
    const auto reads = events.first(std::min(first_stamp_index, events.size()));
    append_events(encoder, reads, block_event_count, 77);
    append_events(encoder, events.subspan(reads.size()), block_event_count, 0);
    encoder.append_block({}, stamp_format::BlockKind::kEndOfSeries);
    StampFile& file = files_.emplace_back();
    file.path = directory_.get_path() / fmt::format("{:02}", files_.size());
    file.bytes = take_text(encoder);
    file.decoded = stamp_format::decode_file(file.bytes);
  }

  /// Adds up to `block_count` further blocks of file `index` to the next revision.
  void add_blocks(std::size_t index, std::size_t block_count = SIZE_MAX) {
    StampFile& file = files_[index];
    const auto unmerged = std::span(file.decoded.blocks).subspan(file.merged_block_count);
    if (const auto blocks = unmerged.first(std::min(block_count, unmerged.size()));
        !blocks.empty()) {
      inputs_.push_back({.source = file.path,
                         .header = file.decoded.header,
                         .last_header = blocks.back().header,
                         .ranges = {{blocks.front().offset, blocks.back().get_end_offset()}},
                         .read_range = make_range_reader(file.bytes)});
      file.merged_block_count += blocks.size();
    }
  }

  /// With `previous`, `layers_` must be empty.
  void revise_slice(std::vector<PreviousRevision> previous = {}) {
    const auto create_output = [this]() -> Result<LayerOutput> {
      std::string& bytes = outputs_.emplace_back();
      return LayerOutput{make_appender(bytes),
                         [&bytes](std::uint64_t offset, std::span<std::byte> buffer) {
                           return make_range_reader(bytes)(offset, buffer);
                         }};
    };
    LayerResult result = add_layer({.from_ns = from_ns_,
                                    .to_ns = to_ns_,
                                    .inputs = std::exchange(inputs_, {}),
                                    .previous = std::move(previous),
                                    .thread_count = thread_count_,
                                    .segment_event_count = segment_event_count_},
                                   layers_, {create_output})
                             .value();
    layers_.erase(layers_.begin() + static_cast<std::ptrdiff_t>(result.kept_count), layers_.end());
    const RangeReadFunction read_range = make_range_reader(outputs_.back());
    layers_.push_back(
        SliceReader::open_slice("layer", outputs_.back().size(),
                                [=, this](std::uint64_t offset, std::span<std::byte> buffer) {
                                  read_size_ += buffer.size();
                                  return read_range(offset, buffer);
                                })
            .value());
    revision_ = std::move(result.merge.directory);
    written_size_ += outputs_.back().size();
  }

  /// Also checks a read from `seek_ns`.
  void expect_batch_result(std::int64_t seek_ns) {
    std::vector<std::string> paths;
    for (const StampFile& file : files_) {
      if (file.merged_block_count > 0) {
        const auto size = file.decoded.blocks[file.merged_block_count - 1].get_end_offset();
        paths.push_back(directory_.write_file(std::filesystem::path(file.path).filename().string(),
                                              file.bytes.substr(0, size)));
      }
    }
    StampMerger merger = StampMerger::open_files(paths, {.slice = {from_ns_, to_ns_ - 1}}).value();
    std::vector<StampedEvent> expected;
    while (const auto batch = merger.read_batch().value()) {
      expected.insert(expected.end(), batch->events.begin(), batch->events.end());
    }
    const auto get_fields = [](const StampedEvent& event) {
      return std::tuple{event.stamp, event.payload, event.get_attribute_bits()};
    };
    SliceReader reader = combine_layers(clone_readers(layers_)).value();
    ASSERT_TRUE(std::ranges::equal(read_remaining_events(reader).value(), expected, {}, get_fields,
                                   get_fields));
    if (revision_.totals.uncertain_count == revision_.totals.event_count) {
      reader.assume_uncertain_events();
    }
    reader.seek_time(seek_ns);
    const auto first = std::ranges::lower_bound(expected, seek_ns, {}, kGetTimeNs);
    ASSERT_TRUE(std::ranges::equal(read_remaining_events(reader).value(),
                                   std::span(first, expected.end()), {}, get_fields, get_fields));
    const MergeSummary summary = merger.get_summary();
    const SliceTotals& totals = revision_.totals;
    ASSERT_EQ(std::tie(totals.event_count, totals.uncertain_count, totals.unsynchronized_count,
                       totals.estimated_count),
              std::tie(summary.event_count, summary.uncertain_count, summary.unsynchronized_count,
                       summary.estimated_count));
    ASSERT_EQ(revision_.files, reader.get_directory().files);
    for (std::size_t index = 0; index < paths.size(); ++index) {
      ASSERT_EQ(revision_.files[index].event_count, summary.sources[index].event_count);
    }
  }

  /// Returns an event for each `step_ns` of the offsets [begin_ns, end_ns).
  static std::vector<RecordedEvent> make_events(std::int64_t begin_ns, std::int64_t end_ns,
                                                std::int64_t step_ns, std::int64_t bound_ns) {
    std::vector<RecordedEvent> events;
    for (auto time_ns = kLayerOriginNs + begin_ns; time_ns < kLayerOriginNs + end_ns;
         time_ns += step_ns) {
      events.push_back({{time_ns, time_ns - bound_ns, time_ns + bound_ns}, events.size()});
    }
    return events;
  }

  TemporaryDirectory directory_;
  stamp_format::ReferencePoint reference_{.counter_ns = 0, .time_ns = kLayerOriginNs};
  std::deque<StampFile> files_;
  std::int64_t from_ns_ = kLayerOriginNs;
  std::int64_t to_ns_ = kLayerOriginNs + 1'000'000'000;
  int thread_count_ = 1;
  std::size_t segment_event_count_ = slice_format::kMaxSegmentEventCount;
  std::vector<SliceInput> inputs_;
  std::deque<std::string> outputs_;
  std::vector<SliceReader> layers_;
  SliceDirectory revision_;
  std::atomic<std::uint64_t> read_size_ = 0;
  std::uint64_t written_size_ = 0;
};

class RandomLayerTest : public LayerMergeTest, public testing::WithParamInterface<int> {
 protected:
  std::int64_t draw_below(std::int64_t limit) {
    return static_cast<std::int64_t>(random_() % static_cast<std::uint64_t>(limit));
  }

  /// A file that is in the first revision has no events in `pause`.
  void draw_file(std::int64_t event_count, std::int64_t span_ns, std::int64_t max_bound_ns,
                 std::pair<std::int64_t, std::int64_t> pause) {
    const std::int64_t disorder_ns =
        1 + draw_below(std::array{1L, 1L, 3 * max_bound_ns, span_ns / 10}[draw_below(4)]);
    const std::int64_t min_bound_ns = draw_below(max_bound_ns);
    const std::int64_t estimate_period = draw_below(4) == 0 ? 1 + draw_below(40) : INT64_MAX;
    const std::int64_t counter_count = draw_below(8) == 0 ? draw_below(60) : 0;
    std::vector<RecordedEvent> events;
    for (std::int64_t offset_ns = 0; offset_ns < span_ns && std::ssize(events) < 2 * event_count;
         offset_ns += draw_below(2 * span_ns / event_count + 2)) {
      const std::int64_t time_ns = kLayerOriginNs + offset_ns - draw_below(disorder_ns);
      RecordedEvent event{{time_ns, time_ns, time_ns}, random_()};
      if (std::ssize(events) < counter_count) {
        event = {{offset_ns, offset_ns, offset_ns}, 0, EventKind::kCounter};
      } else if (draw_below(estimate_period) == 0) {
        event.kind = static_cast<EventKind>(1 + draw_below(3));
      }
      if (has_interval(event.kind)) {
        event.stamp.earliest_ns -= min_bound_ns + draw_below(max_bound_ns - min_bound_ns);
        event.stamp.latest_ns += min_bound_ns + draw_below(max_bound_ns - min_bound_ns);
      }
      if (offset_ns < pause.first || offset_ns >= pause.second) {
        events.push_back(event);
      }
    }
    add_file(events, 1 + draw_below(event_count / 4 + 1),
             static_cast<std::uint8_t>(1 + draw_below(6)),
             draw_below(3) == 0 ? draw_below(event_count) : SIZE_MAX);
  }

  /// Takes each file from one of two readers, or merges it again from its start.
  void unite_diverged_revisions() {
    SliceReader first = combine_layers(std::exchange(layers_, {})).value();
    SliceReader second = first.clone_reader();
    std::vector<PreviousRevision> previous{{&first}, {&second}};
    for (const SliceSource& entry : first.get_directory().files) {
      const std::int64_t choice = draw_below(3);
      previous[0].includes_file.push_back(choice == 0);
      previous[1].includes_file.push_back(choice == 1);
      if (const std::size_t index = entry.header.writer_id - 1; choice == 2) {
        std::erase_if(inputs_,
                      [&](const SliceInput& input) { return input.source == entry.source; });
        add_blocks(index, std::exchange(files_[index].merged_block_count, 0));
      }
    }
    revise_slice(std::move(previous));
  }

  std::mt19937_64 random_{static_cast<std::uint64_t>(GetParam())};
};

TEST_P(RandomLayerTest, EveryRevisionEqualsBatchMerge) {
  const std::int64_t span_ns = std::array{2'000, 100'000, 2'000'000}[GetParam() % 3];
  const std::int64_t max_bound_ns = 1 + (span_ns / 4 >> draw_below(14));
  const std::int64_t pause_ns = draw_below(span_ns);
  const std::pair pause{pause_ns, pause_ns + draw_below(2) * draw_below(6 * max_bound_ns)};
  from_ns_ += draw_below(span_ns / 4);
  to_ns_ = kLayerOriginNs + span_ns - draw_below(span_ns / 4);
  thread_count_ = static_cast<int>(1 + draw_below(3));
  segment_event_count_ = std::size_t{16} << draw_below(10);
  const std::int64_t file_count = 3 + draw_below(10);
  for (std::int64_t index = 0; index < file_count; ++index) {
    const bool is_busy = index == 1 || draw_below(3) == 0;
    draw_file(is_busy ? 2000 : 1 + draw_below(100), span_ns, max_bound_ns,
              is_busy || draw_below(2) == 0 ? pause : std::pair{0L, 0L});
    add_blocks(index,
               is_busy ? files_.back().decoded.blocks.size() - draw_below(2) : draw_below(3));
  }
  for (int revision = 0; revision < 10; ++revision) {
    if (revision > 0 && draw_below(6) == 0) {
      unite_diverged_revisions();
    } else {
      revise_slice();
    }
    ASSERT_NO_FATAL_FAILURE(expect_batch_result(kLayerOriginNs + draw_below(span_ns))) << revision;
    for (std::int64_t index = draw_below(file_count); index < file_count;
         index += 1 + draw_below(2 * file_count)) {
      add_blocks(index, 1 + draw_below(6));
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomLayerTest, testing::Range(0, 200));

TEST_F(LayerMergeTest, ReadsOnlyTheSegmentsThatDecideAFlag) {
  // Three segments, of which the second has a pause.
  constexpr std::int64_t kEndNs = 60'000'000;
  constexpr std::int64_t kPauseNs = 30'000'000;
  for (std::int64_t index = 0; index < 3; ++index) {
    std::vector<RecordedEvent> events = make_events(index, kEndNs, 60, 5000);
    std::erase_if(events, [](const RecordedEvent& event) {
      return std::abs(event.stamp.time_ns - kLayerOriginNs - kPauseNs) < 50'000;
    });
    add_file(events, stamp_format::kMaxBlockEventCount);
    add_blocks(index);
  }
  revise_slice();
  ASSERT_EQ(layers_[0].get_segments().size(), 3U);
  std::vector<RecordedEvent> events = make_events(0, kPauseNs / 2, 20'000, 5000);
  std::swap(events[99], events[100]);
  add_file(events, 100);
  add_file(make_events(kPauseNs - 100'000, kPauseNs + 100'000, 1000, 5000), 100);
  read_size_ = 0;
  for (const std::size_t block_count : {1, 100}) {
    add_blocks(3, block_count);
    revise_slice();
  }
  EXPECT_LT(read_size_, outputs_[0].size() / 100);
  add_blocks(4);
  revise_slice();
  EXPECT_LT(read_size_, outputs_[0].size() / 2);
  EXPECT_LT(written_size_, outputs_[0].size() * 101 / 100);
  EXPECT_LT(revision_.totals.uncertain_count, revision_.totals.event_count);
  expect_batch_result(kLayerOriginNs + kPauseNs);
}

TEST_F(LayerMergeTest, UnitesLayersGeometrically) {
  constexpr std::size_t kBlockCount = 1000;
  add_file(make_events(0, kBlockCount * 1000, 10, 100), 100);
  std::size_t max_layer_count = 0;
  for (std::size_t block = 0; block < kBlockCount; ++block) {
    add_blocks(0, 1);
    revise_slice();
    max_layer_count = std::max(max_layer_count, layers_.size());
  }
  EXPECT_LE(max_layer_count, 4U);
  // Rewriting the slice each time would write 500 times its final size.
  EXPECT_LT(written_size_, 15 * files_[0].bytes.size());
  expect_batch_result(kLayerOriginNs);
}

TEST_F(LayerMergeTest, OvertakingEventIsALayerOnlyIfItsFileHasNoCertainEvent) {
  std::vector<RecordedEvent> events = make_events(0, 1'000'000, 100, 20);
  events.push_back(make_events(499'990, 499'991, 1, 20)[0]);
  events.push_back(make_events(599'990, 599'991, 1, 20)[0]);
  add_file(events, 1);
  add_blocks(0, 10'000);
  revise_slice();
  add_blocks(0, 1);
  revise_slice();
  EXPECT_EQ(revision_.totals.uncertain_count, 2U);
  expect_batch_result(kLayerOriginNs);
  add_file(make_events(0, 1'000'000, 1000, 1000), 1000);
  add_blocks(1);
  add_blocks(0, 1);
  revise_slice();
  EXPECT_EQ(layers_.size(), 2U);
  expect_batch_result(kLayerOriginNs);
}

TEST_F(LayerMergeTest, CountsCertainEventsInEveryPauseThatIsWiderThanTheirInterval) {
  for (std::int64_t pause_ns = 100; pause_ns < 2000; pause_ns += 100) {
    layers_.clear();
    files_.clear();
    for (std::size_t index = 0; index < 3; ++index) {
      std::vector<RecordedEvent> events = make_events(0, 10'000, 3, 1);
      std::erase_if(events, [pause_ns](const RecordedEvent& event) {
        return std::abs(event.stamp.time_ns - kLayerOriginNs - 5000) < pause_ns / 2;
      });
      add_file(events, 1000);
      add_blocks(index);
    }
    revise_slice();
    add_file(make_events(5000, 5001, 1, 475), 1);
    add_blocks(3);
    revise_slice();
    EXPECT_EQ(layers_.size(), 2U);
    EXPECT_EQ(revision_.totals.event_count - revision_.totals.uncertain_count, pause_ns > 950);
  }
}

TEST_F(LayerMergeTest, EventWithoutATimeFollowsItsPredecessorInALowerLayer) {
  reference_ = {};
  std::vector<RecordedEvent> events = make_events(0, 1'000'000, 10, 100);
  events.push_back({.kind = EventKind::kCounter});
  add_file(events, 1000);
  add_file(make_events(0, 1'000'000, 100, 100), 1000);
  add_blocks(1);
  for (const std::size_t block_count : {100, 2}) {
    add_blocks(0, block_count);
    revise_slice();
  }
  EXPECT_EQ(revision_.totals.event_count, events.size() + 10'000);
  expect_batch_result(kLayerOriginNs);
}

}  // namespace
}  // namespace curlew
