// A preloaded library that reports a suspend, as the kernel does: CLOCK_BOOTTIME and the coarse
// system clock gain the seconds in the first byte of the file CURLEW_SUSPEND_MOCK. The precise
// system clock stays, because the tests take it for true time.

#include <dlfcn.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cstdint>
#include <cstdlib>
#include <ctime>

namespace {

const volatile std::uint8_t* map_suspended_seconds() {
  const char* const path = std::getenv("CURLEW_SUSPEND_MOCK");
  const int descriptor = path != nullptr ? ::open(path, O_RDONLY | O_CLOEXEC) : -1;
  void* const address = ::mmap(nullptr, 1, PROT_READ, MAP_SHARED, descriptor, 0);
  if (address == MAP_FAILED) {
    std::abort();
  }
  ::close(descriptor);
  return static_cast<const std::uint8_t*>(address);
}

}  // namespace

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" [[gnu::visibility("default")]] int clock_gettime(clockid_t clock_id,
                                                            timespec* time) noexcept {
  static const auto read_clock =
      reinterpret_cast<decltype(&clock_gettime)>(::dlsym(RTLD_NEXT, "clock_gettime"));
  static const volatile std::uint8_t* const suspended_seconds = map_suspended_seconds();
  const int result = read_clock(clock_id, time);
  if (result == 0 && (clock_id == CLOCK_BOOTTIME || clock_id == CLOCK_REALTIME_COARSE)) {
    time->tv_sec += *suspended_seconds;
  }
  return result;
}
