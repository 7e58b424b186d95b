// Recorded times without a daemon. The offset of a time namespace stands in for a suspend.

#include <gtest/gtest.h>
#include <sched.h>
#include <sys/wait.h>
#include <unistd.h>

#include <fstream>

#include "client/recorded_span.h"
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

TEST(SuspendReaderTest, SuspendEndsTheWideIntervalOfAnExitedWriter) {
  const TemporaryDirectory directory;
  TestPage page(directory.get_path());
  page.publish_time();
  const Clock clock(directory.get_path());
  const std::uint64_t counter = clock.read_counter() + 1000 * page.get_page().ticks_per_second;
  const auto get_evidence = [&] {
    return static_cast<int>(clock.find_recorded_span(counter).evaluate_counter(counter).evidence);
  };
  const auto get_evidence_after_suspend = [&] {
    const bool has_offset =
        ::unshare(CLONE_NEWTIME) == 0 &&
        (std::ofstream("/proc/self/timens_offsets") << "boottime 60 0" << std::flush).good();
    return has_offset ? run_in_child(get_evidence) : kNoNamespaceExitCode;
  };
  const int evidence_with_writer = run_in_child(get_evidence_after_suspend);
  if (evidence_with_writer == kNoNamespaceExitCode) {
    GTEST_SKIP() << "this user may not create a time namespace with an offset";
  }
  EXPECT_EQ(evidence_with_writer, static_cast<int>(TimeEvidence::kWideInterval));
  page.get_page().writer_state = kWriterExitedFlag;
  EXPECT_EQ(run_in_child(get_evidence_after_suspend), static_cast<int>(TimeEvidence::kEstimate));
}

}  // namespace
}  // namespace curlew
