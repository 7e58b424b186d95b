#include "client/vmclock.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>

#include "client/owned_descriptor.h"

namespace curlew {
namespace {

/// The start of the structure in Linux's vmclock-abi.h.
struct VmClockHeader {
  std::uint32_t magic;
  std::uint32_t size;
  std::uint16_t version;
  std::uint8_t counter_id;
  std::uint8_t time_type;
  /// Guards the fields that change together. The marker is one aligned word, and needs no guard.
  std::uint32_t sequence_count;
  std::uint64_t disruption_marker;
};
static_assert(sizeof(VmClockHeader) == 24);

constexpr std::uint32_t kVmClockMagic = 0x4b4c'4356;

}  // namespace

DisruptionMarker map_disruption_marker(const std::filesystem::path& path) {
  const int descriptor = open_temporary_descriptor(path.c_str(), O_RDONLY | O_NONBLOCK | O_NOCTTY);
  if (descriptor < 0) {
    return nullptr;
  }
  struct stat status {};
  const bool has_header =
      ::fstat(descriptor, &status) == 0 &&
      (S_ISCHR(status.st_mode) || status.st_size >= static_cast<off_t>(sizeof(VmClockHeader)));
  void* const address =
      has_header ? ::mmap(nullptr, sizeof(VmClockHeader), PROT_READ, MAP_SHARED, descriptor, 0)
                 : MAP_FAILED;
  const int error_number = has_header && address == MAP_FAILED ? errno : EPROTO;
  ::close(descriptor);
  if (address != MAP_FAILED) {
    const std::shared_ptr<VmClockHeader> header(
        static_cast<VmClockHeader*>(address),
        [](VmClockHeader* start) { ::munmap(start, sizeof(VmClockHeader)); });
    if (header->magic == kVmClockMagic && header->version == 1) {
      return {header, &header->disruption_marker};
    }
  }
  errno = error_number;
  return nullptr;
}

std::string read_vmclock_path(const ClockPage& page) {
  std::string path;
  if (uses_vmclock(page)) {
    for (const char& character : get_vmclock_record(page).device_path) {
      path += SharedMemory::load(character);
    }
  }
  return path.substr(0, path.find('\0'));
}

}  // namespace curlew
