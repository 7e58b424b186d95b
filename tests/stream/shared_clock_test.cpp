// Which stamps of one host the merge treats as certainly ordered.

#include <thread>

#include "curlew/stamp_writer.h"
#include "curlew/system_time_converter.h"
#include "stream/merge_fixture.h"
#include "support/test_page.h"

namespace curlew {
namespace {

class SharedClockTest : public MergeFixture {
 protected:
  using StampFunction = std::function<std::optional<Stamp>()>;

  SharedClockTest() { page.publish_time(); }

  /// Merges a file from `functions` with a file whose now() stamp overlaps its last stamp. Returns
  /// whether an event is uncertain.
  bool conflicts_with_read(const std::vector<StampFunction>& functions) {
    // The scheduler may delay the second thread until the intervals are disjoint.
    for (int attempt = 0; attempt < 1000; ++attempt) {
      paths.clear();
      for (StampWriter& writer : writers) {
        paths.push_back(directory.get_path() / fmt::format("{}-{}", attempt, paths.size()));
        EXPECT_FALSE(writer.create_file(paths.back()));
      }
      page.publish_time();
      Stamp first{};
      Stamp second{};
      std::atomic<int> step = 0;
      const auto wait_for_step = [&](int expected_step) {
        while (step != expected_step) {
          std::this_thread::yield();
        }
      };
      std::jthread second_thread([&] {
        step = 1;
        wait_for_step(2);
        second = clock.now().value_or(Stamp{});
        writers[1].append_stamp(second, 0);
      });
      wait_for_step(1);
      for (const StampFunction& get_stamp : functions) {
        first = get_stamp().value_or(Stamp{});
        writers[0].append_stamp(first, 0);
      }
      step = 2;
      second_thread.join();
      if (first != Stamp{} && second != Stamp{} && first.latest_ns >= second.earliest_ns) {
        writers = {};
        merge_files();
        EXPECT_EQ(summary.event_count, functions.size() + 1);
        return summary.uncertain_count > summary.unsynchronized_count;
      }
    }
    ADD_FAILURE() << "the stamps never overlapped";
    return false;
  }

  TestPage page{directory.get_path()};
  Clock clock{directory.get_path()};
  StampFunction read_now = [this] { return clock.now(); };
  std::array<StampWriter, 2> writers;
};

TEST_F(SharedClockTest, ReadsOfTwoThreadsAreOrderedThroughEachInterface) {
  const std::unique_ptr<curlew_clock, void (*)(curlew_clock*)> c_clock(
      curlew_open(directory.get_path().c_str()), curlew_close);
  const auto read_through_c = [&] {
    Stamp stamp;
    curlew_now(c_clock.get(), &stamp);
    return stamp;
  };
  EXPECT_FALSE(conflicts_with_read({[] { return std::nullopt; }, read_now, read_through_c,
                                    [&] { return clock.read().get_stamp(); }}));
}

TEST_F(SharedClockTest, ConvertedSystemTimeIsUncertain) {
  SystemTimeConverter converter(clock);
  EXPECT_TRUE(conflicts_with_read({[&] {
    return converter.convert_system_time(read_posix_clock_ns(CLOCK_REALTIME)).get_stamp();
  }}));
}

TEST_F(SharedClockTest, ConvertedCounterIsUncertain) {
  EXPECT_TRUE(conflicts_with_read(
      {[&] { return clock.convert_counter(clock.read_counter_unordered()).get_stamp(); }}));
}

TEST_F(SharedClockTest, ReadOfAnotherDaemonIsUncertain) {
  const TemporaryDirectory other_directory;
  TestPage other_page(other_directory.get_path());
  const Clock other_clock(other_directory.get_path());
  EXPECT_TRUE(conflicts_with_read({[&] {
    const Reading reading = clock.read();
    other_page.get_writer().forget_served_time();
    other_page.get_writer().publish(make_test_publication(reading.counter, reading.time_ns));
    return other_clock.now();
  }}));
}

TEST_F(SharedClockTest, OneModifiedStampAmongReadsIsUncertain) {
  const auto widen_read = [&] {
    Stamp stamp = clock.now().value_or(Stamp{});
    stamp.earliest_ns -= 50'000;
    return stamp;
  };
  EXPECT_TRUE(conflicts_with_read({read_now, widen_read, read_now}));
}

TEST_F(SharedClockTest, LaterRotatedFileRegainsItsClockIdentifier) {
  ASSERT_FALSE(writers[0].create_file(directory.get_path() / "a", {.max_file_size = 168}));
  for (const bool is_read : {false, true, false, true}) {
    std::optional<Stamp> stamp;
    while (!stamp) {
      page.publish_time();
      stamp = clock.now();
    }
    stamp->latest_ns += is_read ? 0 : 1;
    writers[0].append_stamp(stamp, 0);
    ASSERT_FALSE(writers[0].flush_file());
  }
  ASSERT_FALSE(writers[0].close_file());
  std::vector<bool> has_identifier;
  for (int number = 0; number < 4; ++number) {
    paths = {directory.get_path() / fmt::format("a.{:08}", number)};
    merge_files();
    has_identifier.push_back(summary.sources[0].page_id != 0);
  }
  EXPECT_THAT(has_identifier, testing::ElementsAre(false, true, false, true));
}

TEST_F(SharedClockTest, GrowingFileLosesItsClockWithAConvertedStamp) {
  paths = {directory.get_path() / "growing"};
  ASSERT_FALSE(writers[0].create_file(paths[0]));
  for (const bool is_read : {true, false}) {
    std::optional<Stamp> stamp;
    while (!stamp) {
      page.publish_time();
      stamp = is_read ? clock.now() : clock.convert_counter(clock.read_counter()).get_stamp();
    }
    writers[0].append_stamp(stamp, 0);
    ASSERT_FALSE(writers[0].flush_file());
    merge_files();
    EXPECT_EQ(summary.sources[0].page_id != 0, is_read);
  }
}

TEST_F(SharedClockTest, RefusedEventsKeepTheClock) {
  const auto append_read = [](StampWriter& writer, std::int64_t time_ns) {
    thread_last_read = {{time_ns, time_ns - 5, time_ns + 5}, 0x8000'0000};
    return writer.append_stamp(thread_last_read.stamp, time_ns);
  };
  paths = {directory.get_path() / "a", directory.get_path() / "b"};
  for (const int index : {0, 1}) {
    ASSERT_FALSE(writers[index].create_file(paths[index],
                                            {.buffer_event_count = 1, .refuses_when_full = 1}));
    ASSERT_FALSE(append_read(writers[index], 10 + index));
    ASSERT_FALSE(writers[index].flush_file());
  }
  for (std::int64_t time_ns = 12; !append_read(writers[0], time_ns); ++time_ns) {
  }
  writers = {};
  merge_files();
  EXPECT_EQ(summary.sources[0].refused_event_count, 1);
  EXPECT_EQ(summary.uncertain_count, 0);
}

}  // namespace
}  // namespace curlew
