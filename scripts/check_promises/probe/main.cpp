// Usage: promise_probe RUNTIME_DIR FLOOR_FILE READS_PER_SECOND
//
// Reads the time as an application does, between two readings of true time, until SIGTERM.
// It judges nothing. For each window it prints one JSON line with its period, its counts and the
// answers that are extreme by each criterion, so a window with a wrong answer shows one.
// The probes of a host share FLOOR_FILE, which holds the highest time that any of them has got.
// With CURLEW_CHECK_EPOCH_NS, true time is CLOCK_MONOTONIC_RAW plus that value, and a second line
// for each window has conversions of the system clock, with a floor of -1.

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <chrono>
#include <csignal>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <ctime>
#include <iostream>
#include <optional>
#include <span>
#include <thread>
#include <utility>
#include <vector>

#include "curlew/clock.h"
#include "curlew/system_time_converter.h"

namespace {

constexpr std::chrono::milliseconds kWindowLength{500};
// Frequent enough to get a restarted daemon's first estimate, which lasts about 40 ms.
constexpr std::int64_t kBurstsPerSecond = 200;
constexpr std::chrono::microseconds kBurstInterval{1'000'000 / kBurstsPerSecond};
constexpr std::size_t kCriterionCount = 10;
// No daemon sets and clears the flag within this time.
constexpr std::int64_t kMaxFlagIntervalNs = 1'000'000;

volatile std::sig_atomic_t is_stop_requested = 0;

struct Answer {
  std::int64_t floor_ns = 0;
  std::int64_t before_ns = 0;
  curlew::Reading reading;
  std::int64_t after_ns = 0;
  bool is_proved = false;
};

class Window {
 public:
  void add_read(const Answer& answer) {
    start_ns_ = read_count_ == 0 ? answer.before_ns : start_ns_;
    end_ns_ = answer.after_ns;
    ++read_count_;
    const curlew::Reading& reading = answer.reading;
    if (!reading.has_time()) {
      leaked_number_count_ +=
          (reading.time_ns | reading.earliest_ns | reading.latest_ns) != 0 ? 1 : 0;
      return;
    }
    const std::array<std::int64_t, kCriterionCount> scores{
        -read_count_,
        reading.earliest_ns - answer.after_ns,
        answer.before_ns - reading.latest_ns,
        reading.time_ns - answer.after_ns,
        answer.before_ns - reading.time_ns,
        reading.get_bound_ns(),
        answer.floor_ns - reading.time_ns,
        read_count_,
        answer.is_proved ? reading.earliest_ns - answer.after_ns : INT64_MIN,
        answer.is_proved ? answer.before_ns - reading.latest_ns : INT64_MIN};
    for (std::size_t index = 0; index < kCriterionCount; ++index) {
      if (answer_count_ == 0 || scores[index] > max_scores_[index]) {
        max_scores_[index] = scores[index];
        extremes_[index] = answer;
      }
    }
    ++answer_count_;
    compensated_count_ += reading.route_compensated ? 1 : 0;
  }

  void print_line() const {
    std::cout << std::fixed << '[' << start_ns_ << ',' << end_ns_ << ',' << read_count_ << ','
              << answer_count_ << ',' << leaked_number_count_ << ',' << compensated_count_;
    if (answer_count_ > 0) {
      for (const auto& [floor_ns, before_ns, reading, after_ns, is_proved] : extremes_) {
        std::cout << ",[" << before_ns << ',' << after_ns << ',' << floor_ns << ','
                  << reading.time_ns << ',' << reading.earliest_ns << ',' << reading.latest_ns
                  << ',' << reading.counter << ',' << reading.rate_ppb << ','
                  << reading.rate_bound_ppb << ',' << is_proved << ']';
      }
    }
    std::cout << "]\n" << std::flush;
  }

 private:
  std::int64_t start_ns_ = 0;
  std::int64_t end_ns_ = 0;
  std::int64_t read_count_ = 0;
  std::int64_t answer_count_ = 0;
  std::int64_t leaked_number_count_ = 0;  // Unsynchronized reads with a nonzero time.
  std::int64_t compensated_count_ = 0;    // Only read() shows the flag.
  std::array<std::int64_t, kCriterionCount> max_scores_{};
  std::array<Answer, kCriterionCount> extremes_{};
};

std::int64_t read_system_clock_ns() {
  return std::chrono::nanoseconds{std::chrono::system_clock::now().time_since_epoch()}.count();
}

std::optional<std::int64_t> get_epoch_ns() {
  static const char* const text = std::getenv("CURLEW_CHECK_EPOCH_NS");
  static const std::int64_t epoch_ns = text == nullptr ? 0 : std::strtoll(text, nullptr, 10);
  return text == nullptr ? std::nullopt : std::optional{epoch_ns};
}

std::int64_t read_true_ns() {
  const std::optional<std::int64_t> epoch_ns = get_epoch_ns();
  if (!epoch_ns) {
    return read_system_clock_ns();
  }
  timespec time{};
  clock_gettime(CLOCK_MONOTONIC_RAW, &time);
  return *epoch_ns + time.tv_sec * 1'000'000'000 + time.tv_nsec;
}

// Converts a system time after 0.3 ms, in which the system clock may be stepped or slewed.
Answer convert_system_time(curlew::SystemTimeConverter& converter) {
  Answer answer{.floor_ns = -1, .before_ns = read_true_ns(), .reading = {}};
  const std::int64_t system_time_ns = read_system_clock_ns();
  answer.after_ns = read_true_ns();
  std::this_thread::sleep_for(std::chrono::microseconds{300});
  answer.reading = converter.convert_system_time(system_time_ns);
  answer.reading.counter = 0;
  answer.is_proved = !answer.reading.route_compensated;
  return answer;
}

// Returns the result of the inline now(), which has no counter value or rate.
curlew::Reading read_inline(const curlew::Clock& clock) {
  const auto stamp = clock.now();
  if (!stamp) {
    return {};
  }
  return {.status = curlew::ClockStatus::kSynchronized,
          .time_ns = stamp->time_ns,
          .earliest_ns = stamp->earliest_ns,
          .latest_ns = stamp->latest_ns};
}

// now() has no flag. Its answer counts as proved between two proved answers of read() that are
// close.
void mark_proved_answers(std::span<Answer> answers) {
  std::size_t first_index = 0;
  for (std::size_t index = 0; index < answers.size(); ++index) {
    Answer& answer = answers[index];
    if (answer.reading.counter == 0) {
      continue;
    }
    answer.is_proved = answer.reading.has_time() && !answer.reading.route_compensated;
    const Answer& first = answers[std::exchange(first_index, index)];
    if (first.is_proved && answer.is_proved &&
        answer.after_ns - first.before_ns < kMaxFlagIntervalNs) {
      for (Answer& between : answers.first(index).subspan(&first - answers.data())) {
        between.is_proved = true;
      }
    }
  }
}

// The first and the last read use read(), and the others now().
void run_burst(const curlew::Clock& clock, std::atomic_ref<std::int64_t> floor,
               std::int64_t read_count, Window& window) {
  std::vector<Answer> answers;
  answers.reserve(read_count);
  Answer answer{.reading = {}, .after_ns = read_true_ns()};
  for (std::int64_t index = 0; index < read_count; ++index) {
    // The first answer after an unsynchronized read needs its rate too.
    const bool needs_rate = !answer.reading.has_time() || index == read_count - 1;
    answer.before_ns = answer.after_ns;
    answer.floor_ns = floor.load();
    answer.reading = needs_rate ? clock.read() : read_inline(clock);
    answer.after_ns = read_true_ns();
    std::int64_t expected_ns = answer.floor_ns;
    while (expected_ns < answer.reading.time_ns &&
           !floor.compare_exchange_weak(expected_ns, answer.reading.time_ns)) {
    }
    answers.push_back(answer);
  }
  mark_proved_answers(answers);
  for (const Answer& marked_answer : answers) {
    window.add_read(marked_answer);
  }
}

// Returns nullptr and sets errno on failure.
std::int64_t* map_floor_file(const char* path) {
  const int descriptor = open(path, O_RDWR | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR);
  if (descriptor < 0 || ftruncate(descriptor, sizeof(std::int64_t)) != 0) {
    return nullptr;
  }
  void* address =
      mmap(nullptr, sizeof(std::int64_t), PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
  return address == MAP_FAILED ? nullptr : static_cast<std::int64_t*>(address);
}

}  // namespace

int main(int argc, char** argv) {
  const std::int64_t burst_size =
      argc == 4 ? std::strtoll(argv[3], nullptr, 10) / kBurstsPerSecond : 0;
  if (burst_size < 1) {
    std::cerr << "usage: promise_probe RUNTIME_DIR FLOOR_FILE READS_PER_SECOND (at least "
              << kBurstsPerSecond << ")\n";
    return 2;
  }
  std::int64_t* floor_ns = map_floor_file(argv[2]);
  if (floor_ns == nullptr) {
    std::perror(argv[2]);
    return 1;
  }
  static_cast<void>(std::signal(SIGTERM, [](int) { is_stop_requested = 1; }));

  const curlew::Clock clock{argv[1]};
  curlew::SystemTimeConverter converter(clock);
  auto burst_time = std::chrono::steady_clock::now();
  while (is_stop_requested == 0) {
    Window window;
    Window conversions;
    const auto window_end = burst_time + kWindowLength;
    while (is_stop_requested == 0 && burst_time < window_end) {
      run_burst(clock, std::atomic_ref{*floor_ns}, burst_size, window);
      if (get_epoch_ns()) {
        conversions.add_read(convert_system_time(converter));
      }
      burst_time = std::max(burst_time + kBurstInterval, std::chrono::steady_clock::now());
      std::this_thread::sleep_until(burst_time);
    }
    window.print_line();
    if (get_epoch_ns()) {
      conversions.print_line();
    }
  }
  return std::cout.good() ? 0 : 1;
}
