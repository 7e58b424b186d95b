// Usage: stress_readers RUNTIME_DIR READER_COUNT REOPENING_COUNT
// Reader processes take stamps without pause and pass them to each other. For each line of standard
// input, this program waits until every reader has made progress and prints the totals as JSON.
// The first REOPENING_COUNT readers keep opening a new Clock, as new processes would.

#include <fmt/core.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <iostream>
#include <thread>

#include "client/counter_source.h"
#include "curlew/clock.h"

namespace curlew {
namespace {

constexpr std::size_t kBlockSize = 128;

struct ReaderState {
  alignas(64) std::atomic<std::int64_t> last_time_ns;
  alignas(64) std::atomic<std::uint64_t> read_count;
  std::atomic<std::uint64_t> unanswered_count;
  std::atomic<std::uint64_t> backward_count;
  std::atomic<std::uint64_t> torn_count;
  std::atomic<std::uint64_t> uncovered_count;
};

/// Checks that a stamp follows this reader's previous stamp and the latest stamp of `peer`.
std::optional<Stamp> pass_stamp(ReaderState& self, const ReaderState& peer,
                                const auto& take_stamp) {
  const std::int64_t min_time_ns = std::max(self.last_time_ns.load(), peer.last_time_ns.load());
  const std::optional<Stamp> stamp = take_stamp();
  if (!stamp) {
    ++self.unanswered_count;
    return stamp;
  }
  if (stamp->time_ns < min_time_ns) {
    ++self.backward_count;
  }
  self.last_time_ns.store(stamp->time_ns, std::memory_order_release);
  return stamp;
}

void check_block(const Clock& clock, ReaderState& self, const ReaderState& peer) {
  std::array<std::uint64_t, kBlockSize> counters{};
  std::array<std::optional<Stamp>, 2 * kBlockSize> stamps;
  const std::int64_t start_ns = read_posix_clock_ns(CLOCK_REALTIME);
  for (std::size_t index = 0; index < kBlockSize; ++index) {
    stamps[index] = pass_stamp(self, peer, [&] {
      const Reading reading = clock.read();
      counters[index] = reading.counter;
      return reading.get_stamp();
    });
    stamps[kBlockSize + index] = pass_stamp(self, peer, [&] { return clock.now(); });
  }
  // The servers serve the system clock.
  const std::int64_t end_ns = read_posix_clock_ns(CLOCK_REALTIME);
  self.uncovered_count += std::ranges::count_if(stamps, [&](const std::optional<Stamp>& stamp) {
    return stamp && (stamp->latest_ns < start_ns || stamp->earliest_ns > end_ns);
  });

  // A read that mixed two segments differs from the later conversion of its counter.
  std::array<Stamp, kBlockSize> converted{};
  std::array<ClockStatus, kBlockSize> statuses{};
  clock.convert_counters(counters, converted, statuses);
  for (std::size_t index = 0; index < kBlockSize; ++index) {
    if (stamps[index] && statuses[index] != ClockStatus::kTooOld &&
        stamps[index] != converted[index]) {
      ++self.torn_count;
    }
  }
  self.read_count += stamps.size();
}

[[noreturn]] void run_reader(const char* runtime_directory, ReaderState& self,
                             std::span<const ReaderState> readers, bool is_reopening) {
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  Clock clock(runtime_directory);
  for (std::size_t block_index = 0;; ++block_index) {
    check_block(clock, self, readers[block_index % readers.size()]);
    if (is_reopening) {
      clock = Clock(runtime_directory);
    }
  }
}

void report_progress(std::span<const ReaderState> readers) {
  for (const ReaderState& reader : readers) {
    for (const std::uint64_t read_count = reader.read_count; reader.read_count == read_count;) {
      std::this_thread::yield();
    }
  }
  const auto get_total = [readers](auto field) {
    std::uint64_t total = 0;
    for (const ReaderState& reader : readers) {
      total += reader.*field;
    }
    return total;
  };
  const auto slowest = std::ranges::min_element(
      readers, {}, [](const ReaderState& reader) { return reader.read_count.load(); });
  std::cout << fmt::format(
                   R"({{"reads": {}, "slowest_reader_reads": {}, "unanswered": {}, "backward": {},)"
                   R"( "torn": {}, "uncovered": {}}})",
                   get_total(&ReaderState::read_count), slowest->read_count.load(),
                   get_total(&ReaderState::unanswered_count),
                   get_total(&ReaderState::backward_count), get_total(&ReaderState::torn_count),
                   get_total(&ReaderState::uncovered_count))
            << std::endl;
}

int run_readers(const char* runtime_directory, std::size_t reader_count,
                std::ptrdiff_t reopening_count) {
  void* const memory = ::mmap(nullptr, reader_count * sizeof(ReaderState), PROT_READ | PROT_WRITE,
                              MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) {
    std::perror("mmap");
    return 1;
  }
  const std::span readers(new (memory) ReaderState[reader_count], reader_count);
  for (ReaderState& reader : readers) {
    const pid_t process_id = ::fork();
    if (process_id < 0) {
      std::perror("fork");
      return 1;
    }
    if (process_id == 0) {
      run_reader(runtime_directory, reader, readers, &reader - readers.data() < reopening_count);
    }
  }
  for (std::string line; std::getline(std::cin, line);) {
    constexpr unsigned kBlockedReaderTimeoutS = 60;
    ::alarm(kBlockedReaderTimeoutS);
    report_progress(readers);
    ::alarm(0);
  }
  return 0;
}

}  // namespace
}  // namespace curlew

int main(int argc, char** argv) {
  if (argc != 4) {
    std::cerr << "Usage: stress_readers RUNTIME_DIR READER_COUNT REOPENING_COUNT\n";
    return 2;
  }
  return curlew::run_readers(argv[1], std::strtoul(argv[2], nullptr, 10),
                             std::strtol(argv[3], nullptr, 10));
}
