#include <gtest/gtest.h>

#include <fstream>
#include <iterator>
#include <random>

#include "stamp_format/file_name.h"
#include "support/stamp_file_codec.h"

namespace curlew::stamp_format {
namespace {

constexpr std::int64_t kStartNs = 1'800'000'000'000'000'000;
constexpr std::int64_t kMaxNs = std::numeric_limits<std::int64_t>::max();

std::string encode_series(std::span<const RecordedEvent> events, std::size_t block_event_count) {
  FileEncoder file({.writer_id = 7});
  append_events(file, events, block_event_count);
  file.append_block({}, BlockKind::kEndOfSeries);
  return take_text(file);
}

/// 2 million events a second, whose interval ends are rounded independently.
std::vector<RecordedEvent> draw_poisson_events(std::size_t count) {
  std::mt19937_64 random(1);
  std::exponential_distribution<double> gap_ns(1 / 500.0);
  std::vector<RecordedEvent> events;
  for (double elapsed_ns = 0; events.size() < count; elapsed_ns += gap_ns(random)) {
    const auto evaluate = [&](double slope, std::int64_t offset_ns) {
      return kStartNs + offset_ns + static_cast<std::int64_t>(elapsed_ns * slope);
    };
    events.push_back({{evaluate(1, 0), evaluate(0.999'99, -30'000), evaluate(1.000'01, 30'000)},
                      events.size(),
                      EventKind::kSynchronized});
  }
  return events;
}

/// Events of every kind, with values of up to `bit_count` bits.
std::vector<RecordedEvent> draw_mixed_events(std::mt19937_64& random, std::size_t count,
                                             int bit_count) {
  const auto draw = [&] { return random() >> (64 - bit_count); };
  std::vector<RecordedEvent> events(count);
  for (auto& [stamp, event_id, kind] : events) {
    kind = static_cast<EventKind>(random() % 6);
    event_id = draw();
    const auto time_ns = static_cast<std::int64_t>(draw());
    const std::uint64_t limit_ns = kind == EventKind::kSynchronized ? kMaxSynchronizedDistanceNs
                                   : has_interval(kind)             ? UINT64_MAX
                                                                    : 0;
    const auto below_ns = std::min({draw(), limit_ns, get_distance_ns(kNoTimeNs, time_ns)});
    const auto above_ns = std::min({draw(), limit_ns, get_distance_ns(time_ns, kMaxNs)});
    stamp = {time_ns, static_cast<std::int64_t>(time_ns - below_ns),
             static_cast<std::int64_t>(time_ns + above_ns)};
  }
  return events;
}

BlockSearch make_search(const std::string& text, int& read_count) {
  FileHeader header;
  EXPECT_EQ(decode_file_header(std::as_bytes(std::span(text)), header), DecodeStatus::kOk);
  return {header, text.size(), [&](std::uint64_t offset, std::size_t size) {
            ++read_count;
            EXPECT_LE(offset + size, text.size());
            return std::as_bytes(std::span(text)).subspan(offset, size);
          }};
}

TEST(StampFormatTest, RoundTripsEventsOfEveryKindAndWidth) {
  std::mt19937_64 random(2);
  for (int bit_count = 1; bit_count <= 64; ++bit_count) {
    const auto events = draw_mixed_events(random, bit_count == 64 ? 9000 : 700, bit_count);
    const std::size_t block_event_count = bit_count == 64 ? 4096 : 1 + random() % 400;

    const DecodedFile file = decode_file(encode_series(events, block_event_count));

    ASSERT_EQ(file.status, DecodeStatus::kOk) << bit_count;
    ASSERT_EQ(file.events, events) << bit_count;
  }
}

TEST(StampFormatTest, TotalsDescribeAllEventsSoFar) {
  const std::vector<RecordedEvent> events{{{9000, 9000, 9000}, 0, EventKind::kCounter},
                                          {{10, 8, 17}, 1, EventKind::kSynchronized},
                                          {{50, -900, 900}, 2, EventKind::kWideInterval},
                                          {{30, 30, 30}, 3, EventKind::kAppendEstimate}};
  const FileTotals expected{.event_count = 4,
                            .counter_event_count = 1,
                            .max_time_ns = 50,
                            .max_disorder_ns = 20,
                            .max_distance_ns = 7};
  for (const std::size_t block_event_count : {1, 3, 4}) {
    EXPECT_EQ(decode_file(encode_series(events, block_event_count)).blocks.back().header.totals,
              expected);
  }
}

TEST(StampFormatTest, ClockIdentifierHoldsOnlyIfAllSynchronizedBlocksShareIt) {
  const std::vector<RecordedEvent> synchronized{{{10, 8, 17}, 1, EventKind::kSynchronized}};
  const std::vector<RecordedEvent> estimated{{{10, 10, 10}, 1, EventKind::kEstimate}};
  FileEncoder file({});
  append_events(file, estimated, 1, 0);
  append_events(file, synchronized, 1, 5);
  append_events(file, estimated, 1, 0);
  EXPECT_EQ(file.get_totals().clock_id, 5U);
  append_events(file, synchronized, 1, 6);
  append_events(file, synchronized, 1, 6);
  EXPECT_EQ(file.get_totals().clock_id, 0U);
}

TEST(StampFormatTest, PoissonEventsTakeAtMostFourBytes) {
  const auto events = draw_poisson_events(100'000);
  EXPECT_LE(encode_series(events, kMaxBlockEventCount).size(), 4 * events.size());
}

TEST(StampFormatTest, AnyDamagedByteOrTruncationGivesAnErrorAndOnlyEarlierEvents) {
  const auto events = draw_poisson_events(300);
  const std::string text = encode_series(events, 100);
  for (std::size_t index = 0; index < text.size(); ++index) {
    for (const int mask : {0, 0x01, 0x80, 0xff}) {
      std::string damaged = mask == 0 ? text.substr(0, index) : text;
      if (mask != 0) {
        damaged[index] = static_cast<char>(damaged[index] ^ mask);
      }
      const DecodedFile file = decode_file(damaged);
      ASSERT_NE(file.status, DecodeStatus::kOk) << index;
      ASSERT_TRUE(std::ranges::equal(file.events, std::span(events).first(file.events.size())));
    }
  }
}

TEST(StampFormatTest, BlockIsInvalidAtAnotherOffsetOrInAnotherFile) {
  const std::string text = encode_series(draw_poisson_events(10), 10);
  const FileHeader file = decode_file(text).header;
  const Bytes block = std::as_bytes(std::span(text)).subspan(sizeof file);
  BlockHeader header;
  EXPECT_EQ(decode_block_header(block, file, sizeof file + 1, header),
            DecodeStatus::kHeaderChecksumMismatch);
  EXPECT_EQ(decode_block_header(block, seal_file_header({.writer_id = 8}), sizeof file, header),
            DecodeStatus::kHeaderChecksumMismatch);
}

TEST(StampFormatTest, RejectsEventsOutsideTheLimitsOfTheirHeader) {
  const std::vector<RecordedEvent> events{{{50, 40, 60}, 0, EventKind::kSynchronized},
                                          {{30, 20, 40}, 1, EventKind::kSynchronized},
                                          {{5, 5, 5}, 2, EventKind::kCounter}};
  using Falsifier = void (*)(EncodedBlock&);
  for (const Falsifier falsify : std::initializer_list<Falsifier>{
           [](EncodedBlock& block) { ++block.min_time_ns; },
           [](EncodedBlock& block) { --block.totals.max_time_ns; },
           [](EncodedBlock& block) { --block.totals.max_disorder_ns; },
           [](EncodedBlock& block) { --block.totals.max_distance_ns; },
           [](EncodedBlock& block) { --block.totals.counter_event_count; },
           [](EncodedBlock& block) { ++block.totals.event_count; }}) {
    PayloadEncoder encoder;
    EncodedBlock block = encode_block(events, encoder);
    falsify(block);
    FileEncoder file({});
    file.append_block(block);
    EXPECT_EQ(decode_file(take_text(file)).status, DecodeStatus::kInvalidContent);
  }
}

TEST(StampFormatTest, SearchFindsTimesAndTheLastBlockOfAGrowingFile) {
  std::mt19937_64 random(3);
  const auto events = draw_poisson_events(200'000);
  const std::string whole_text = encode_series(events, 300);
  const auto blocks = decode_file(whole_text).blocks;
  for (int trial = 0; trial < 200; ++trial) {
    const std::string text = whole_text.substr(
        0, trial == 0 ? whole_text.size() : sizeof(FileHeader) + random() % whole_text.size());
    const std::int64_t time_ns = events[random() % events.size()].stamp.time_ns;
    std::uint64_t expected_last_offset = 0;
    std::uint64_t expected_earlier_offset = 0;
    for (const LocatedBlock& block : blocks) {
      if (block.get_end_offset() <= text.size()) {
        expected_last_offset = block.offset;
        if (block.header.totals.max_time_ns < time_ns) {
          expected_earlier_offset = block.offset;
        }
      }
    }
    int read_count = 0;
    const BlockSearch search = make_search(text, read_count);

    ASSERT_EQ(search.find_last_block_before(time_ns).value_or(LocatedBlock{}).offset,
              expected_earlier_offset);
    ASSERT_LE(read_count, 22);
    ASSERT_EQ(search.find_last_block().value_or(LocatedBlock{}).offset, expected_last_offset);
  }
}

TEST(StampFormatTest, SearchSkipsZeros) {
  std::string text = encode_series(draw_poisson_events(100'000), 1000);
  const auto blocks = decode_file(text).blocks;
  std::fill_n(&text[blocks[10].offset], blocks[60].offset - blocks[10].offset, '\0');
  text.append(100'000, '\0');
  int read_count = 0;
  const BlockSearch search = make_search(text, read_count);

  EXPECT_EQ(search.find_next_block(blocks[10].offset).value_or(LocatedBlock{}).offset,
            blocks[60].offset);
  EXPECT_EQ(search.find_last_block().value_or(LocatedBlock{}).offset, blocks.back().offset);
}

TEST(StampFormatTest, ReferencePointPlacesEarlierCountersAtItsRate) {
  const ReferencePoint reference{
      .counter_ns = 11'000'100'000, .time_ns = kStartNs, .rate_ppb = 10'000};
  EXPECT_EQ(reference.convert_counter(1'000'000'000), kStartNs - 10'000'000'000);
  EXPECT_EQ(reference.convert_counter(kMaxNs), kMaxNs);
}

TEST(StampFormatTest, OnlyTheNumberInTheHeaderIsRemovedFromASourceName) {
  EXPECT_EQ(get_source_path("a/orders.10000001.open.stamps", 10'000'001), "a/orders.stamps");
  EXPECT_EQ(get_source_path("orders.10000001.stamps", 1), "orders.10000001.stamps");
  EXPECT_EQ(get_source_path("trades.20270110.stamps", FileHeader::kNoFileNumber),
            "trades.20270110.stamps");
}

TEST(StampFormatTest, ReadsTheFixtureOfVersion3) {
  std::ifstream stream(CURLEW_SOURCE_DIRECTORY "/tests/stamp_format/fixtures/stamps-v3.bin");
  const DecodedFile file = decode_file(std::string(std::istreambuf_iterator(stream), {}));

  ASSERT_EQ(file.status, DecodeStatus::kOk);
  EXPECT_EQ(file.header.get_host_name(), "trade-7");
  EXPECT_EQ(file.header.file_number, 12U);
  ASSERT_EQ(file.events.size(), 1006U);
  for (std::uint64_t index = 0; index < file.events.size(); ++index) {
    const auto kind = static_cast<EventKind>(index < 6 ? 5 - index : 0);
    const auto time_ns =
        static_cast<std::int64_t>(has_estimate(kind) ? kStartNs + index * index : index);
    const std::int64_t distance_ns = kind == EventKind::kSynchronized   ? 20'000
                                     : kind == EventKind::kWideInterval ? 5'000'000'000
                                                                        : 0;
    const RecordedEvent expected{
        {time_ns, time_ns - distance_ns, time_ns + 2 * distance_ns}, 100 + index, kind};
    ASSERT_EQ(file.events[index], expected) << index;
  }
  const BlockHeader& end = file.blocks.back().header;
  EXPECT_EQ(end.kind, BlockKind::kEndOfSeries);
  EXPECT_EQ(end.reference, (ReferencePoint{2, kStartNs, -1500}));
  EXPECT_EQ(end.synced_size, file.blocks.back().offset);
  EXPECT_EQ(end.watermark_ns, kStartNs + 2'000'000);
  EXPECT_EQ(end.totals.clock_id, 0x1234U);
}

}  // namespace
}  // namespace curlew::stamp_format
