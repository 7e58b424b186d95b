// A reader's own check of the VMClock marker, for which a mapped file stands in.

#include "client/vmclock.h"

#include <gtest/gtest.h>

#include <array>
#include <chrono>
#include <fstream>
#include <thread>

#include "client/recorded_span.h"
#include "curlew/clock.h"
#include "support/temporary_directory.h"
#include "support/test_page.h"

namespace curlew {
namespace {

class InlineClock : public Clock {
 public:
  using Clock::Clock;
  using Clock::try_read_inline;
};

class VmClockReaderTest : public testing::Test {
 protected:
  VmClockReaderTest() {
    std::ofstream(device_path).put('\0');
    write_marker(1);
    record.disruption_marker = 1;
    device_path.string().copy(record.device_path.data(), record.device_path.size() - 1);
    page.get_page().writer_state = kVmClockFlag | kWriterExitedFlag;
    page.publish_time();
    clock.emplace(directory.get_path());
    // A page that names a writer needs its lock only while a reader attaches.
    page.get_page().writer_state = kVmClockFlag | 1;
  }

  void write_marker(std::uint64_t marker) const {
    const std::array<std::uint64_t, 3> words{0x1000'4b4c'4356, 1, marker};
    std::fstream(device_path).write(reinterpret_cast<const char*>(words.data()), sizeof words);
  }

  [[nodiscard]] TimeEvidence get_evidence(std::uint64_t counter) const {
    return clock->find_recorded_span(counter).evaluate_counter(counter).evidence;
  }

  TemporaryDirectory directory;
  std::filesystem::path device_path = directory.get_path() / "vmclock";
  TestPage page{directory.get_path()};
  VmClockRecord& record = const_cast<VmClockRecord&>(get_vmclock_record(page.get_page()));
  std::optional<InlineClock> clock;
};

TEST_F(VmClockReaderTest, NewMarkerEndsEveryKindOfRead) {
  Stamp stamp;
  // The inline read answers only in the same period of kInlineReadTicks as a full read.
  bool has_inline_answer = false;
  for (int attempt = 0; attempt < 1000 && !has_inline_answer; ++attempt) {
    ASSERT_TRUE(clock->read().has_time());
    has_inline_answer = clock->try_read_inline(stamp);
  }
  EXPECT_EQ(has_inline_answer, page.get_page().counter_kind == CounterKind::kTsc);
  write_marker(2);
  EXPECT_FALSE(clock->try_read_inline(stamp));
  EXPECT_FALSE(clock->now());
  const std::uint64_t counter = clock->read_counter();
  EXPECT_FALSE(clock->convert_counter(counter).has_time());
  ClockStatus status{};
  EXPECT_EQ(clock->convert_counters({&counter, 1}, {&stamp, 1}, {&status, 1}), 1U);
}

TEST_F(VmClockReaderTest, ClockWithoutTheDeviceAdoptsItFromAnother) {
  page.get_page().writer_state = kVmClockFlag | kWriterExitedFlag;
  std::filesystem::rename(device_path, directory.get_path() / "hidden");
  const Clock other(directory.get_path());
  std::filesystem::rename(directory.get_path() / "hidden", device_path);
  other.adopt_page(*clock);
  EXPECT_TRUE(other.read().has_time());
  write_marker(2);
  EXPECT_FALSE(other.read().has_time());
}

TEST_F(VmClockReaderTest, CounterAfterTheLastCheckNeverGetsTheOldTime) {
  const std::uint64_t early_counter = clock->read_counter();
  record.verified_counter = early_counter + 1;
  write_marker(2);
  const std::uint64_t late_counter = clock->read_counter();
  EXPECT_EQ(get_evidence(early_counter), TimeEvidence::kAnswer);
  EXPECT_FALSE(clock->find_recorded_span(early_counter).contains(late_counter));
  EXPECT_EQ(get_evidence(late_counter), TimeEvidence::kNone);

  // The successor of this segment starts before it.
  page.publish_time();
  page.get_writer().end_estimate();
  page.get_writer().end_estimate_since(record.verified_counter);
  record.disruption_marker = 2;
  EXPECT_EQ(get_evidence(early_counter), TimeEvidence::kAnswer);
  EXPECT_FALSE(clock->find_recorded_span(early_counter).contains(late_counter));
  EXPECT_FALSE(clock->convert_counter(late_counter).has_time());
  page.publish_time();
  EXPECT_EQ(get_evidence(late_counter), TimeEvidence::kBackdated);
  std::this_thread::sleep_for(std::chrono::milliseconds{2});
  EXPECT_TRUE(clock->now());
}

}  // namespace
}  // namespace curlew
