// Gives an unmodified program an emulated oscillator, through LD_PRELOAD.
//
// The counter table in the directory CURLEW_COUNTER_TABLE_DIR replaces CLOCK_MONOTONIC_RAW and the
// boot ID. If CURLEW_EMULATE_SYSTEM_CLOCK is set, the counter is also CLOCK_REALTIME in Unix
// nanoseconds, and the clock of the kernel's packet timestamps.

#include <dlfcn.h>
#include <sys/socket.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <ctime>
#include <memory>

#include "bench/emulation/counter_table.h"

namespace curlew {
namespace {

constexpr std::int64_t kNanosecondsPerSecond = 1'000'000'000;
constexpr const char* kBootIdPath = "/proc/sys/kernel/random/boot_id";

struct Emulation {
  CounterTable table;
  bool has_system_clock = false;
};

const Emulation& get_emulation() {
  // Never destroyed, because threads read clocks while the process exits.
  static const Emulation* const emulation = [] {
    const char* directory = secure_getenv("CURLEW_COUNTER_TABLE_DIR");
    const auto table = directory != nullptr ? open_counter_table(directory) : std::nullopt;
    if (!table) {
      std::fputs("CURLEW_COUNTER_TABLE_DIR must name a directory with a counter table\n", stderr);
      std::_Exit(EXIT_FAILURE);
    }
    return new Emulation{*table, secure_getenv("CURLEW_EMULATE_SYSTEM_CLOCK") != nullptr};
  }();
  return *emulation;
}

/// Calls the C library's definition of `function`, whose symbol is `name`.
template <auto function, typename... Arguments>
auto call_original(const char* name, Arguments... arguments) {
  static const auto original = reinterpret_cast<decltype(function)>(dlsym(RTLD_NEXT, name));
  return original(arguments...);
}

std::int64_t to_nanoseconds(const timespec& time) {
  return time.tv_sec * kNanosecondsPerSecond + time.tv_nsec;
}

std::int64_t read_original_clock_ns(clockid_t clock_id) {
  timespec time{};
  call_original<&clock_gettime>("clock_gettime", clock_id, &time);
  return to_nanoseconds(time);
}

timespec to_emulated_time(std::int64_t raw_ns) {
  const auto ticks =
      static_cast<std::int64_t>(interpolate_counter(get_emulation().table.knots, raw_ns));
  return {ticks / kNanosecondsPerSecond, ticks % kNanosecondsPerSecond};
}

/// Returns the machine's CLOCK_REALTIME minus its CLOCK_MONOTONIC_RAW.
std::int64_t measure_system_offset_ns() {
  for (std::int64_t max_width_ns = 200;; max_width_ns *= 2) {
    const std::int64_t before_ns = read_original_clock_ns(CLOCK_MONOTONIC_RAW);
    const std::int64_t system_ns = read_original_clock_ns(CLOCK_REALTIME);
    const std::int64_t width_ns = read_original_clock_ns(CLOCK_MONOTONIC_RAW) - before_ns;
    if (width_ns <= max_width_ns) {
      return system_ns - before_ns - width_ns / 2;
    }
  }
}

void emulate_packet_timestamps(msghdr& message) {
  if (!get_emulation().has_system_clock) {
    return;
  }
  for (cmsghdr* control = CMSG_FIRSTHDR(&message); control != nullptr;
       control = CMSG_NXTHDR(&message, control)) {
    if (control->cmsg_level == SOL_SOCKET &&
        (control->cmsg_type == SCM_TIMESTAMPING || control->cmsg_type == SCM_TIMESTAMPNS)) {
      timespec time{};
      std::memcpy(&time, CMSG_DATA(control), sizeof time);
      time = to_emulated_time(to_nanoseconds(time) - measure_system_offset_ns());
      std::memcpy(CMSG_DATA(control), &time, sizeof time);
    }
  }
}

/// std::ifstream needs a stream with a descriptor, which fmemopen() does not give.
FILE* open_boot_id() {
  FILE* file = std::tmpfile();
  if (file != nullptr) {
    for (const std::uint8_t byte : get_emulation().table.boot_id) {
      std::fprintf(file, "%02x", byte);
    }
    std::rewind(file);
  }
  return file;
}

}  // namespace
}  // namespace curlew

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): the C library's are reserved.
#pragma GCC visibility push(default)
extern "C" {

int clock_gettime(clockid_t clock_id, timespec* time) noexcept {
  using namespace curlew;
  if (clock_id == CLOCK_MONOTONIC_RAW ||
      (clock_id == CLOCK_REALTIME && get_emulation().has_system_clock)) {
    *time = to_emulated_time(read_original_clock_ns(CLOCK_MONOTONIC_RAW));
    return 0;
  }
  return call_original<&clock_gettime>("clock_gettime", clock_id, time);
}

int recvmmsg(int descriptor, mmsghdr* messages, unsigned capacity, int flags, timespec* timeout) {
  const int count =
      curlew::call_original<&recvmmsg>("recvmmsg", descriptor, messages, capacity, flags, timeout);
  for (int index = 0; index < count; ++index) {
    curlew::emulate_packet_timestamps(messages[index].msg_hdr);
  }
  return count;
}

// The label avoids a conflict with the variadic and fortified declarations of open().
int open_emulated_file(const char* path, int flags, mode_t mode) asm("open");
int open_emulated_file(const char* path, int flags, mode_t mode) {
  if (std::strcmp(path, curlew::kBootIdPath) != 0) {
    return curlew::call_original<&open_emulated_file>("open", path, flags, mode);
  }
  const std::unique_ptr<FILE, int (*)(FILE*)> file(curlew::open_boot_id(), std::fclose);
  return file ? dup(fileno(file.get())) : -1;
}

// Releases up to 0.6.0, with which benchmarks compare, read the boot ID through a stream.
FILE* fopen64(const char* path, const char* mode) {
  return std::strcmp(path, curlew::kBootIdPath) == 0
             ? curlew::open_boot_id()
             : curlew::call_original<&fopen64>("fopen64", path, mode);
}
}
#pragma GCC visibility pop
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
