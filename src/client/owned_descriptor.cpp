#include "client/owned_descriptor.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cerrno>
#include <csignal>
#include <new>

#include "client/cancellation_deferral.h"

namespace curlew {
namespace {

constexpr int kStandardStreamCount = 3;

/// Occupies the numbers of closed standard streams, so that another thread's output cannot reach a
/// file that is being opened. Reads and writes of an O_PATH descriptor still give EBADF.
class StandardStreamReservation {
 public:
  StandardStreamReservation() {
    for (int number = 0; number < kStandardStreamCount; ++number) {
      numbers_[number] = ::fcntl(number, F_GETFD) < 0 ? ::open("/", O_PATH | O_CLOEXEC) : -1;
    }
  }
  StandardStreamReservation(const StandardStreamReservation&) = delete;
  StandardStreamReservation& operator=(const StandardStreamReservation&) = delete;
  ~StandardStreamReservation() {
    const int error_number = errno;
    for (const int number : numbers_) {
      // The application may have redirected the stream meanwhile.
      if (number >= 0 && ::fcntl(number, F_GETFL) == O_PATH) {
        ::close(number);
      }
    }
    errno = error_number;
  }

 private:
  std::array<int, kStandardStreamCount> numbers_{};
};

}  // namespace

/// Distinguishes the library's own descriptors with one number, whose inodes may be equal.
struct OwnedDescriptor::NumberEntry {
  int number;
  NumberEntry* next;
  std::atomic<std::uint64_t> generation = 0;  ///< Of the latest owner of `number`.
};

OwnedDescriptor::NumberEntry* OwnedDescriptor::find_or_add_entry(int number) {
  // The list only grows, and has no lock that fork() could leave held.
  static std::atomic<NumberEntry*> head = nullptr;
  for (NumberEntry* entry = head; entry != nullptr; entry = entry->next) {
    if (entry->number == number) {
      return entry;
    }
  }
  auto* const entry = new (std::nothrow) NumberEntry{number, head};
  while (entry != nullptr && !head.compare_exchange_weak(entry->next, entry)) {
  }
  return entry;
}

OwnedDescriptor::Identity OwnedDescriptor::read_identity(int number) {
  struct stat status {};
  if (::fstat(number, &status) != 0) {
    return {};
  }
  return {status.st_dev, status.st_ino, ::fcntl(number, F_GETSIG)};
}

OwnedDescriptor::OwnedDescriptor(int number) {
  const CancellationDeferral deferral;
  if (number >= 0 && number < kStandardStreamCount) {
    ::close(std::exchange(number, ::fcntl(number, F_DUPFD_CLOEXEC, kStandardStreamCount)));
  }
  if (number < 0) {
    return;
  }
  entry_ = find_or_add_entry(number);
  if (entry_ == nullptr) {
    ::close(number);
    errno = ENOMEM;
    return;
  }
  generation_ = ++entry_->generation;
  // All of inotify, timerfd, epoll and eventfd have one inode, so a signal number is the tag.
  // Without O_ASYNC, it is never sent. It varies, because a second copy of the library has its own
  // entries.
  static std::atomic<unsigned> tag_count = 0;
  ::fcntl(number, F_SETSIG, static_cast<int>(tag_count++ % (NSIG - 1)) + 1);
  identity_ = read_identity(number);
}

OwnedDescriptor& OwnedDescriptor::operator=(OwnedDescriptor&& other) noexcept {
  close_descriptor();
  entry_ = std::exchange(other.entry_, nullptr);
  generation_ = other.generation_;
  identity_ = other.identity_;
  return *this;
}

OwnedDescriptor OwnedDescriptor::open_path(const std::filesystem::path& path, int flags) {
  const StandardStreamReservation reservation;
  return OwnedDescriptor(::open(path.c_str(), flags | O_CLOEXEC, 0666));
}

int OwnedDescriptor::get_number() const {
  // In this order, because a new owner raises the generation before it sets its tag.
  return !is_empty() && read_identity(entry_->number) == identity_ &&
                 entry_->generation == generation_
             ? entry_->number
             : -1;
}

int OwnedDescriptor::close_descriptor() {
  if (is_empty()) {
    return 0;
  }
  const CancellationDeferral deferral;
  const int previous_error_number = errno;
  int error_number = EBADF;
  if (const int number = get_number(); number >= 0) {
    error_number = ::close(number) == 0 ? 0 : errno;
  }
  entry_ = nullptr;
  errno = previous_error_number;
  return error_number;
}

}  // namespace curlew
