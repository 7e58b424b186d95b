// An event never loses what its host knew about its time.

#include <random>

#include "client/recorded_span.h"
#include "curlew/clock.h"
#include "stamp_writer/event_converter.h"
#include "stamp_writer/sync_interceptor.h"
#include "stamp_writer/writer_fixture.h"
#include "support/open_bug.h"
#include "support/test_page.h"

namespace curlew {
namespace {

class EventTimeTest : public WriterFixture {
 protected:
  void SetUp() override {
    std::ignore = clock.read();  // An earlier test's clock must not be the thread's last.
    ASSERT_FALSE(writer.create_file(path));
  }

  TestPage& create_page() {
    TestPage& created = page.emplace(runtime_directory.get_path());
    clock.attach_page();
    return created;
  }

  void publish_bound(std::int64_t bound_ns) {
    const std::uint64_t counter = clock.read_counter();
    Publication publication = make_test_publication(counter, page->get_true_time_ns(counter));
    publication.earliest_ns = publication.time_ns - bound_ns;
    publication.latest_ns = publication.time_ns + bound_ns;
    page->get_writer().publish(publication);
    std::this_thread::sleep_for(2ms);  // A segment starts up to 1 ms after its publication.
  }

  void publish_evidence(EventKind kind, std::int64_t wide_bound_ns) {
    if (kind == EventKind::kEstimate) {
      page->get_writer().publish_unsynchronized();
      std::this_thread::sleep_for(2ms);
    } else {
      publish_bound(kind == EventKind::kSynchronized ? 100'000 : wide_bound_ns);
    }
  }

  /// Appends an event in one of four ways. Returns whether the writer is told its instant.
  bool append_by_call(std::uint64_t call_index, std::uint64_t event_id) {
    if (call_index < 2) {
      call_index == 0 ? writer.append_event(clock, event_id)
                      : writer.append_event(clock, event_id, clock.read_counter());
      return true;
    }
    const auto stamp = call_index == 2 ? clock.now() : std::nullopt;
    writer.append_stamp(stamp, event_id);
    return stamp.has_value();
  }

  std::int64_t read_true_time_ns() { return page->get_true_time_ns(clock.read_counter()); }

  DecodedFile close_and_decode() {
    EXPECT_FALSE(writer.close_file());
    return decode_path(path);
  }

  TemporaryDirectory runtime_directory;
  const Clock clock{runtime_directory.get_path()};
  std::optional<TestPage> page;
};

TEST_F(EventTimeTest, EachEventGetsTheStrongestEvidenceAtItsCounter) {
  struct Expectation {
    EventKind kind;
    std::int64_t min_time_ns;
    std::int64_t max_time_ns;
  };
  std::mt19937_64 random(1);
  std::vector<Expectation> expectations;
  create_page();
  publish_bound(100'000);
  for (int phase = 0; phase < 60; ++phase) {
    const auto kind = static_cast<EventKind>(random() % 3);
    publish_evidence(kind, 2'000'000L << random() % 16);
    for (std::uint64_t count = random() % 300; count > 0; --count) {
      const std::int64_t min_time_ns = read_true_time_ns();
      const bool has_instant = append_by_call(random() % 4, expectations.size());
      expectations.push_back(
          {has_instant ? kind : EventKind::kAppendEstimate, min_time_ns, read_true_time_ns()});
    }
    ASSERT_FALSE(phase % 20 == 0 ? writer.flush_file() : std::error_code());
  }

  const auto events = close_and_decode().events;
  ASSERT_EQ(events.size(), expectations.size());
  for (const auto& [stamp, event_id, kind] : events) {
    constexpr std::int64_t kRoundingNs = 5;
    const Expectation& expected = expectations[event_id];
    ASSERT_EQ(kind, expected.kind) << event_id;
    ASSERT_GE(stamp.time_ns, expected.min_time_ns - kRoundingNs);
    ASSERT_LE(stamp.time_ns, expected.max_time_ns + kRoundingNs);
    const std::int64_t min_width_ns = kind == EventKind::kSynchronized   ? 200'000
                                      : kind == EventKind::kWideInterval ? 4'000'000
                                                                         : 0;
    ASSERT_GE(stamp.latest_ns - stamp.earliest_ns, min_width_ns);
  }
}

TEST_F(EventTimeTest, OnlyCurrentCountersAndUnchangedReadsHaveTheClockIdentifier) {
  create_page().publish_time();
  const std::uint64_t counter = clock.read_counter();
  writer.append_event(clock, 0);
  writer.append_stamp(clock.now(), 1);
  ASSERT_FALSE(writer.flush_file());
  EXPECT_EQ(decode_path(path).blocks.back().header.totals.clock_id, clock.get_page_id());
  writer.append_event(clock, 2, counter);

  const DecodedFile file = close_and_decode();
  EXPECT_EQ(file.blocks.back().header.totals.clock_id, 0U);
  EXPECT_EQ(file.events.at(2).stamp, clock.convert_counter(counter).get_stamp());
}

TEST_F(EventTimeTest, CounterThatHasNotPassedGetsNoInterval) {
  create_page().publish_time();
  writer.append_event(clock, 0, clock.read_counter() + 100'000'000'000);
  writer.append_event(clock, 1, 0);  // What read_counter() gives without a page.
  const auto events = close_and_decode().events;
  EXPECT_EQ(events.at(0).kind, EventKind::kEstimate);
  EXPECT_EQ(events.at(1).kind, EventKind::kAppendEstimate);
}

TEST_F(EventTimeTest, CounterThatThePageNoLongerCoversKeepsAnEstimate) {
  create_page();
  publish_bound(100'000);
  const std::uint64_t counter = clock.read_counter();
  for (std::uint64_t count = 0; count < kSegmentRingSize; ++count) {
    publish_bound(100'000);
  }
  writer.append_event(clock, 0, counter);
  const RecordedEvent event = close_and_decode().events.at(0);
  EXPECT_EQ(event.kind, EventKind::kEstimate);
  EXPECT_LE(std::abs(event.stamp.time_ns - page->get_true_time_ns(counter)), 1000);
}

TEST_F(EventTimeTest, EventsBeforeTheFirstEstimateArePlacedBackwardFromIt) {
  std::vector<std::int64_t> raw_limits_ns{read_raw_clock_ns()};
  for (const bool has_page : {false, true}) {
    if (has_page) {
      create_page();
    }
    writer.append_event(clock, 0);
    writer.append_stamp(clock.now(), 1);
    raw_limits_ns.push_back(read_raw_clock_ns());
    ASSERT_FALSE(writer.flush_file());
  }
  publish_bound(100'000);
  const auto pair = read_bracketed([this] { return clock.read_counter(); }, read_raw_clock_ns, 100);
  const std::int64_t offset_ns = page->get_true_time_ns(pair.counter.earliest) - pair.value;

  const DecodedFile file = close_and_decode();
  const stamp_format::ReferencePoint reference = file.blocks.back().header.reference;
  ASSERT_TRUE(reference.has_value());
  ASSERT_EQ(file.events.size(), 4U);
  // The page's nominal frequency, and the first measurement of the rate, are within 300 ppm.
  const std::int64_t tolerance_ns = 10'000 + (read_raw_clock_ns() - raw_limits_ns[0]) / 3000;
  for (std::size_t index = 0; index < file.events.size(); ++index) {
    EXPECT_EQ(file.events[index].kind,
              index % 2 == 0 ? EventKind::kCounter : EventKind::kAppendCounter);
    const std::int64_t raw_ns =
        reference.convert_counter(file.events[index].stamp.time_ns) - offset_ns;
    EXPECT_GE(raw_ns, raw_limits_ns[index / 2] - tolerance_ns);
    EXPECT_LE(raw_ns, raw_limits_ns[index / 2 + 1] + tolerance_ns);
  }
}

TEST_F(EventTimeTest, RotationKeepsTheClockIdentifierOfTheEarlierReads) {
  create_page();
  publish_bound(100'000);
  ASSERT_FALSE(writer.create_file(directory.get_path() / "b.stamps", {.max_file_size = 1 << 20}));
  const std::optional<Stamp> read = clock.now();
  ASSERT_TRUE(read);
  for (int round = 0; round < 3; ++round) {
    writer.append_stamp(read, 0);
    ASSERT_FALSE(writer.flush_file());
    append_time(1);
    ASSERT_FALSE(writer.flush_file());
  }
  ASSERT_FALSE(writer.close_file());
  const std::vector<DecodedFile> files = decode_files();
  ASSERT_EQ(files.size(), 3U);  // The first one is the fixture's.
  EXPECT_NE(files[1].blocks.back().header.totals.clock_id, 0U);
  EXPECT_EQ(files[2].events.size(), 5U);
}

TEST_F(EventTimeTest, LastEstimateContinuesAfterThePageHasLostIt) {
  create_page().publish_time();
  writer.append_event(clock, 0);
  ASSERT_FALSE(writer.flush_file());
  page->get_writer().end_estimate();
  std::this_thread::sleep_for(2ms);
  const std::int64_t min_time_ns = read_true_time_ns();
  writer.append_event(clock, 1);
  const std::int64_t max_time_ns = read_true_time_ns();

  const RecordedEvent event = close_and_decode().events.at(1);
  EXPECT_EQ(event.kind, EventKind::kEstimate);
  EXPECT_THAT(event.stamp.time_ns, testing::AllOf(testing::Ge(min_time_ns - 1'000'000),
                                                  testing::Le(max_time_ns + 1'000'000)));
}

TEST_F(EventTimeTest, ClockOnAReplacedPageGivesNoValueOfTheWrongCounter) {
  if (detect_counter_kind() != CounterKind::kTsc) {
    GTEST_SKIP() << "the kernel's clock source is not the TSC";
  }
  page.emplace(runtime_directory.get_path(), CounterKind::kTsc);
  const Clock old_clock(runtime_directory.get_path());
  page.reset();
  std::filesystem::remove(runtime_directory.get_path() / kClockPageFileName);
  page.emplace(runtime_directory.get_path(), CounterKind::kMonotonicRaw);
  clock.attach_page();
  publish_bound(100'000);
  ASSERT_FALSE(writer.create_file(directory.get_path() / "later.stamps"));
  const std::int64_t min_time_ns = read_true_time_ns();
  writer.append_event(old_clock, 1);
  const std::int64_t max_time_ns = read_true_time_ns();
  ASSERT_FALSE(writer.close_file());
  const RecordedEvent event = decode_path(directory.get_path() / "later.stamps").events.at(0);
  EXPECT_TRUE(has_interval(event.kind));
  EXPECT_GE(event.stamp.latest_ns, min_time_ns);
  EXPECT_LE(event.stamp.earliest_ns, max_time_ns);
}

TEST_F(EventTimeTest, EventsAfterADiscontinuityWaitForTheNextEstimate) {
  create_page();
  publish_bound(100'000);
  EventConverter converter;
  const std::filesystem::path runtime_path = runtime_directory.get_path();
  ClockFollower follower(&runtime_path);
  EXPECT_FALSE(converter.awaits_estimate(&follower));
  page->get_writer().end_estimate();
  std::this_thread::sleep_for(2ms);  // A segment starts up to 1 ms after its publication.
  EXPECT_TRUE(converter.awaits_estimate(&follower));
  publish_bound(100'000);
  EXPECT_FALSE(converter.awaits_estimate(&follower));
}

constexpr std::int64_t kFreezeNs = 200'000'000'000;

TEST_F(EventTimeTest, FlushAfterAFreezeWaitsForTheNextEstimate) {
  create_page();
  publish_bound(100'000);
  writer.append_event(clock, 0);
  ASSERT_FALSE(writer.flush_file());
  const auto start_time = std::chrono::steady_clock::now();
  page->get_writer().end_estimate();
  std::this_thread::sleep_for(2ms);  // A segment starts up to 1 ms after its publication.
  writer.append_event(clock, 1);
  const std::int64_t true_time_ns = read_true_time_ns() + kFreezeNs;
  std::thread flusher([this] { EXPECT_FALSE(writer.flush_file()); });
  std::this_thread::sleep_for(100ms);
  const std::uint64_t counter = clock.read_counter();
  page->get_writer().publish(
      make_test_publication(counter, page->get_true_time_ns(counter) + kFreezeNs));
  const bool is_within_timeout = std::chrono::steady_clock::now() - start_time < 4s;
  flusher.join();
  const RecordedEvent event = close_and_decode().events.at(1);
  if (!is_within_timeout) {
    GTEST_SKIP() << "the test was paused for the writer's timeout";
  }
  EXPECT_LT(std::abs(true_time_ns - event.stamp.time_ns), kFreezeNs / 2);
}

TEST_F(EventTimeTest, EventOmitsAFreezeIfNoEstimateFollowsWithinTheTimeout) {
  create_page();
  publish_bound(100'000);
  writer.append_event(clock, 0);
  ASSERT_FALSE(writer.flush_file());
  page->get_writer().end_estimate();
  std::this_thread::sleep_for(2ms);  // A segment starts up to 1 ms after its publication.
  writer.append_event(clock, 1);
  const std::int64_t true_time_ns = read_true_time_ns() + kFreezeNs;
  const RecordedEvent event = close_and_decode().events.at(1);
  EXPECT_FALSE(has_interval(event.kind));
  EXPECT_OPEN_BUG(true_time_ns - event.stamp.time_ns, testing::Lt(kFreezeNs / 2),
                  testing::Lt(2 * kFreezeNs), "journal/bug-flush-dates-events-before-freeze.md");
}

TEST_F(EventTimeTest, ValuesOfThePreviousCounterKeepTheirEstimateAfterAChangeOfCounter) {
  if (detect_counter_kind() != CounterKind::kTsc) {
    GTEST_SKIP() << "the kernel's clock source is not the TSC";
  }
  const auto read_raw_time_ns = [] { return kTestEpochNs + read_raw_clock_ns(); };
  std::vector<std::array<std::int64_t, 2>> limits_ns;
  std::uint64_t counter = 0;
  for (const auto kind : {CounterKind::kTsc, CounterKind::kMonotonicRaw, CounterKind::kTsc}) {
    page.emplace(runtime_directory.get_path(), kind);
    clock.attach_page();
    std::this_thread::sleep_for(10ms);
    const auto pair =
        read_bracketed([this] { return clock.read_counter(); }, read_raw_clock_ns, 100);
    page->get_writer().publish(
        make_test_publication(pair.counter.earliest, kTestEpochNs + pair.value));
    std::this_thread::sleep_for(2ms);
    if (counter != 0) {
      writer.append_event(clock, 0, counter);
    }
    const std::int64_t min_time_ns = read_raw_time_ns();
    counter = clock.read_counter();
    limits_ns.push_back({min_time_ns, read_raw_time_ns()});
    writer.append_event(clock, 1, counter);
    ASSERT_FALSE(writer.flush_file());
  }

  const auto events = close_and_decode().events;
  ASSERT_EQ(events.size(), 5U);
  for (std::size_t index = 0; index < events.size(); ++index) {
    constexpr std::int64_t kToleranceNs = 1'000'000;
    EXPECT_EQ(events[index].kind, index % 2 == 0 ? EventKind::kSynchronized : EventKind::kEstimate);
    EXPECT_GE(events[index].stamp.time_ns, limits_ns[index / 2][0] - kToleranceNs) << index;
    EXPECT_LE(events[index].stamp.time_ns, limits_ns[index / 2][1] + kToleranceNs) << index;
  }
}

TEST_F(EventTimeTest, EachEventUsesItsOwnClockWhichMayBeClosed) {
  constexpr std::int64_t kOffsetNs = 3'600'000'000'000;
  const TemporaryDirectory other_directory;
  TestPage other_page(other_directory.get_path());
  create_page().publish_time();
  const std::uint64_t counter = clock.read_counter();
  other_page.get_writer().publish(
      make_test_publication(counter, page->get_true_time_ns(counter) + kOffsetNs));
  for (std::uint64_t event_id = 0; event_id < 6; event_id += 2) {
    writer.append_event(clock, event_id);
    writer.append_event(Clock(other_directory.get_path()), event_id + 1);
  }

  const DecodedFile file = close_and_decode();
  ASSERT_EQ(file.events.size(), 6U);
  for (const auto& [stamp, event_id, kind] : file.events) {
    EXPECT_EQ(kind, EventKind::kSynchronized);
    EXPECT_EQ((stamp.time_ns - page->get_true_time_ns(counter)) / kOffsetNs, event_id % 2);
  }
  EXPECT_EQ(file.blocks.back().header.totals.clock_id, 0U);
}

// The path does not name the page after chroot(), setns() or the loss of a permission either.
TEST_F(EventTimeTest, EventGetsTheAnswerOfItsClockIfThePageCannotBeOpenedAgain) {
  create_page().publish_time();
  std::filesystem::rename(runtime_directory.get_path() / kClockPageFileName,
                          runtime_directory.get_path() / "renamed");
  path = directory.get_path() / "b.stamps";
  ASSERT_FALSE(writer.create_file(path));
  ASSERT_TRUE(clock.now());
  writer.append_stamp(clock.now(), 0);
  writer.append_event(clock, 1);
  writer.append_event(clock, 2, clock.read_counter());
  EXPECT_THAT(close_and_decode().events,
              testing::AllOf(
                  testing::SizeIs(3),
                  testing::Each(testing::Field(&RecordedEvent::kind, EventKind::kSynchronized))));
}

TEST_F(EventTimeTest, StalledDiskDoesNotLetACounterExpire) {
  create_page().publish_time();
  std::atomic<bool> is_stalled = true;
  ASSERT_FALSE(writer.close_file());
  const SyncInterceptor interceptor([&](int) {
    is_stalled.wait(true);
    return 0;
  });
  // Too many unsynced files stop the writes too.
  EXPECT_FALSE(writer.create_file(path, {.max_file_size = 168}));
  for (std::uint64_t event_id = 0; event_id < 20; ++event_id) {
    writer.append_event(clock, event_id);
  }
  EXPECT_TRUE(wait_until([&] { return list_names().size() > 10; }));
  writer.append_event(clock, 20);
  std::this_thread::sleep_for(1s);  // The page's shortest memory.
  for (std::uint64_t count = 0; count < kSegmentRingSize; ++count) {
    publish_bound(100'000);
  }
  EXPECT_LT(read_event_ids().size(), 20U);
  is_stalled = false;
  is_stalled.notify_all();
  ASSERT_FALSE(writer.close_file());

  EXPECT_EQ(decode_path(format_rotated_path({path, 20})).events.at(0).kind,
            EventKind::kSynchronized);
}

TEST_F(EventTimeTest, IdleWriterAdvancesItsWatermarkAlsoWhileUnsynchronized) {
  constexpr std::int64_t kBoundNs = 3'000'000;
  constexpr std::int64_t kDelayNs = 200'000'000;
  EXPECT_EQ(writer.set_watermark_delay(-1ns), std::errc::invalid_argument);
  ASSERT_FALSE(writer.set_watermark_delay(std::chrono::nanoseconds{kDelayNs}));
  create_page();
  publish_bound(kBoundNs);
  writer.append_event(clock, 0);
  const std::int64_t event_time_ns = read_true_time_ns();

  DecodedFile file;
  ASSERT_TRUE(wait_until([&] {
    file = decode_path(path);
    return !file.blocks.empty() && file.blocks.back().header.watermark_ns > event_time_ns;
  }));
  const stamp_format::BlockHeader& last = file.blocks.back().header;
  EXPECT_LE(last.watermark_ns, read_true_time_ns() - kBoundNs - kDelayNs);
  const auto event_block =
      std::ranges::find(file.blocks, 1, [](const auto& block) { return block.header.event_count; });
  ASSERT_NE(event_block, file.blocks.end());
  EXPECT_GE(last.synced_size, event_block->get_end_offset());
}

}  // namespace
}  // namespace curlew
