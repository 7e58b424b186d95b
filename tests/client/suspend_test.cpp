// A reader's own check for a suspend, for which a lower total in the page stands in.

#include <gtest/gtest.h>
#include <sched.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <fstream>
#include <random>
#include <thread>
#include <vector>

#include "client/recorded_span.h"
#include "client/time_namespace.h"
#include "curlew/clock.h"
#include "support/temporary_directory.h"
#include "support/test_page.h"

namespace curlew {
namespace {

constexpr int kNoNamespaceExitCode = 77;

/// Returns the exit code of a child process that exits with the result of `run_child`.
int run_in_child(const auto& run_child) {
  const pid_t process_id = ::fork();
  if (process_id == 0) {
    ::_exit(run_child());
  }
  int status = 0;
  ::waitpid(process_id, &status, 0);
  return WIFEXITED(status) ? WEXITSTATUS(status) : -1;
}

int run_in_time_namespace(const char* offsets, const auto& run_child) {
  return run_in_child([&] {
    const bool has_offsets =
        ::unshare(CLONE_NEWTIME) == 0 &&
        (std::ofstream("/proc/self/timens_offsets") << offsets << std::flush).good();
    return has_offsets ? run_in_child(run_child) : kNoNamespaceExitCode;
  });
}

class SuspendReaderTest : public testing::Test {
 protected:
  SuspendReaderTest() {
    page.publish_time();
    record = {.suspended_ns = read_suspended_ns(), .end_sequence = UINT64_MAX};
    clock.attach_page();
  }

  void suspend_machine() {
    record.verified_counter = clock.read_counter();
    record.suspended_ns -= 2 * kMinSuspendNs;
    // Freezing and thawing the threads takes longer than this.
    std::this_thread::sleep_for(std::chrono::microseconds{100});
  }

  [[nodiscard]] TimeEvidence get_evidence(std::uint64_t counter) const {
    return clock.find_recorded_span(counter).evaluate_counter(counter).evidence;
  }

  TemporaryDirectory directory;
  TestPage page{directory.get_path()};
  SuspendRecord& record = const_cast<SuspendRecord&>(get_suspend_record(page.get_page()));
  Clock clock{directory.get_path()};
};

TEST_F(SuspendReaderTest, SuspendEndsEveryOutOfLineRead) {
  for (const std::uint64_t writer_state : {std::uint64_t{1}, kWriterExitedFlag}) {
    page.get_page().writer_state = writer_state;
    record.suspended_ns = read_suspended_ns();
    EXPECT_TRUE(clock.now());
    suspend_machine();
    EXPECT_FALSE(clock.read().has_time());
    const std::uint64_t counter = clock.read_counter();
    EXPECT_FALSE(clock.convert_counter(counter).has_time());
    Stamp stamp;
    ClockStatus status{};
    EXPECT_EQ(clock.convert_counters({&counter, 1}, {&stamp, 1}, {&status, 1}), 1U);
    std::jthread([this] { EXPECT_FALSE(clock.now()); }).join();
  }
  EXPECT_FALSE(clock.now());
}

// The writer is paused under a recent segment, and the counter stood still during the suspend.
TEST_F(SuspendReaderTest, SuspendEndsTheInlineRead) {
  page.get_page().writer_state = 1;
  ASSERT_TRUE(clock.now());
  ASSERT_TRUE(clock.now());
  suspend_machine();
  EXPECT_FALSE(clock.now());
}

TEST_F(SuspendReaderTest, InlineReadNeedsARecentSegment) {
  const ClockPage& contents = page.get_page();
  const std::uint64_t start_counter = page.get_writer().get_newest_segment().start_counter;
  suspend_machine();
  for (const std::uint64_t age_ticks : {kMaxInlineAgeTicks - 1, kMaxInlineAgeTicks}) {
    const FixedCounter counter{start_counter + age_ticks};
    ASSERT_TRUE(read_page_at(contents, counter.ticks).has_time());
    Stamp stamp;
    EXPECT_EQ(try_read_stamp(contents, contents.counter_key, counter, stamp),
              age_ticks < kMaxInlineAgeTicks);
  }
}

TEST_F(SuspendReaderTest, NoSpanHasEvidenceForACounterAfterTheLastCheck) {
  std::mt19937_64 random(1);
  std::vector<std::uint64_t> counters;
  for (int index = 0; index < 200; ++index) {
    if (random() % 10 == 0) {
      page.publish_time();
      std::this_thread::sleep_for(std::chrono::milliseconds{1});
    }
    counters.push_back(clock.read_counter());
  }
  suspend_machine();
  for (int trial = 0; trial < 1000; ++trial) {
    record.verified_counter = counters[random() % counters.size()];
    const std::uint64_t first_counter = counters[random() % counters.size()];
    const RecordedSpan span = clock.find_recorded_span(first_counter);
    ASSERT_TRUE(span.contains(first_counter));
    for (const std::uint64_t counter : counters) {
      if (span.contains(counter)) {
        ASSERT_EQ(span.evaluate_counter(counter), counter < record.verified_counter
                                                      ? find_recorded_time(page.get_page(), counter)
                                                      : RecordedTime{});
      }
    }
  }
}

TEST_F(SuspendReaderTest, RestartedCounterGetsNoTimeOfTheOldRun) {
  suspend_machine();
  record.verified_counter += kMaxSpanTicks;
  EXPECT_EQ(get_evidence(clock.read_counter()), TimeEvidence::kNone);
}

TEST_F(SuspendReaderTest, RecordThatTheWriterDoesNotKeepHasNoEffect) {
  suspend_machine();
  record.end_sequence = page.get_writer().get_sequence() + 1;
  EXPECT_FALSE(clock.read().has_time());
  page.publish_time();
  EXPECT_TRUE(clock.read().has_time());
}

TEST_F(SuspendReaderTest, OffsetOfATimeNamespaceNeitherIsNorHidesASuspend) {
  page.get_page().writer_state = kWriterExitedFlag;
  const auto count_answers = [this](const char* offsets) {
    return run_in_time_namespace(offsets, [this] { return clock.now() ? 1 : 0; });
  };
  const int answer_count = count_answers("monotonic 7 0\nboottime 60 0");
  if (answer_count == kNoNamespaceExitCode) {
    GTEST_SKIP() << "this user may not create a time namespace with an offset";
  }
  EXPECT_EQ(answer_count, 1);
  suspend_machine();
  EXPECT_EQ(count_answers("monotonic 60 0"), 0);
}

TEST_F(SuspendReaderTest, ReaderInATimeNamespaceRecoversFromALackOfDescriptors) {
  // UBSan needs a descriptor to check a member access of the fixture.
  const auto read_after_failure = [path = directory.get_path()] {
    rlimit limit{};
    ::getrlimit(RLIMIT_NOFILE, &limit);
    const rlimit exhausted_limit{0, limit.rlim_max};
    ::setrlimit(RLIMIT_NOFILE, &exhausted_limit);
    const Clock new_clock(path);
    ::setrlimit(RLIMIT_NOFILE, &limit);
    return new_clock.read().has_time() ? 1 : 0;
  };
  const int answer_count =
      run_in_time_namespace("monotonic 7 0\nboottime 60 0", read_after_failure);
  if (answer_count == kNoNamespaceExitCode) {
    GTEST_SKIP() << "this user may not create a time namespace with an offset";
  }
  EXPECT_EQ(answer_count, 1);
}

}  // namespace
}  // namespace curlew
