#include "client/owned_descriptor.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cerrno>
#include <chrono>
#include <csignal>
#include <new>

#include "client/cancellation_deferral.h"

namespace curlew {
namespace {

constexpr int kStandardStreamCount = 3;
constexpr std::size_t kTagCount = NSIG - 1;

/// Occupies the numbers of closed standard streams, so that another thread's output cannot reach a
/// file that is being opened. Reads and writes of an O_PATH descriptor still give EBADF. All
/// threads share the descriptors, and the last one to finish closes them.
class StandardStreamReservation {
 public:
  StandardStreamReservation() : is_registered_(register_user()) {
    for (int number = 0; number < kStandardStreamCount; ++number) {
      const int reserved = ::fcntl(number, F_GETFD) < 0 ? ::open("/", O_PATH | O_CLOEXEC) : -1;
      if (reserved >= kStandardStreamCount) {
        ::close(reserved);
      } else if (reserved >= 0) {
        reserved_mask |= 1U << reserved;
      }
    }
  }
  StandardStreamReservation(const StandardStreamReservation&) = delete;
  StandardStreamReservation& operator=(const StandardStreamReservation&) = delete;
  ~StandardStreamReservation() {
    if (!is_registered_) {
      return;
    }
    Users users = shared_users;
    Users next{};
    do {
      next = {users.process_id,
              users.count == 1 && reserved_mask != 0 ? kClosing : users.count - 1};
    } while (!shared_users.compare_exchange_weak(users, next));
    if (next.count == kClosing) {
      close_descriptors();
      shared_users = Users{users.process_id, 0};
    }
  }

 private:
  /// The child of a fork() has none of its parent's users.
  struct alignas(8) Users {
    pid_t process_id;
    int count;
  };
  static constexpr int kClosing = -1;

  /// Fails after a timeout, because a signal handler may have interrupted the closing thread.
  static bool register_user() {
    const pid_t process_id = ::getpid();
    const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds{1};
    for (Users users = shared_users;; users = shared_users) {
      const int count = users.process_id == process_id ? users.count : 0;
      if (count != kClosing) {
        if (shared_users.compare_exchange_strong(users, {process_id, count + 1})) {
          return true;
        }
      } else if (std::chrono::steady_clock::now() > deadline) {
        return false;
      } else {
        ::sched_yield();
      }
    }
  }

  static void close_descriptors() {
    const int error_number = errno;
    const unsigned mask = reserved_mask.exchange(0);
    for (int number = 0; number < kStandardStreamCount; ++number) {
      // The application may have redirected the stream meanwhile.
      if ((mask >> number & 1) != 0 && ::fcntl(number, F_GETFL) == O_PATH) {
        ::close(number);
      }
    }
    errno = error_number;
  }

  static inline constinit std::atomic<Users> shared_users{};
  static inline constinit std::atomic<unsigned> reserved_mask = 0;
  bool is_registered_;
};

}  // namespace

int open_temporary_descriptor(const char* path, int flags) noexcept {
  const StandardStreamReservation reservation;
  return ::open(path, flags | O_CLOEXEC);
}

/// Distinguishes the library's own descriptors with one number, whose inodes may be equal.
struct OwnedDescriptor::NumberEntry {
  int number;
  NumberEntry* next;
  /// By tag index; 0 for an unused tag. A number has several owners if some are stale, or in
  /// threads with their own descriptor tables.
  std::array<std::atomic<std::uint64_t>, kTagCount> owner_ids{};

  /// Returns the index of an unused tag. Without one, it makes another owner stale.
  std::size_t claim_tag(std::uint64_t owner_id) {
    for (std::size_t offset = 0; offset < kTagCount; ++offset) {
      const std::size_t index = (owner_id + offset) % kTagCount;
      if (std::uint64_t expected_id = 0;
          owner_ids[index].compare_exchange_strong(expected_id, owner_id)) {
        return index;
      }
    }
    owner_ids[owner_id % kTagCount] = owner_id;
    return owner_id % kTagCount;
  }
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
  const bool has_status = ::fstat(number, &status) == 0;
  return {has_status ? std::optional{std::pair{status.st_dev, status.st_ino}} : std::nullopt,
          ::fcntl(number, F_GETSIG)};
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
  static std::atomic<std::uint64_t> owner_count = 0;
  owner_id_ = ++owner_count;
  tag_index_ = entry_->claim_tag(owner_id_);
  // All of inotify, timerfd, epoll and eventfd have one inode, so a signal number is the tag.
  // Without O_ASYNC, it is never sent. It varies, because a second copy of the library has its own
  // entries.
  ::fcntl(number, F_SETSIG, static_cast<int>(tag_index_) + 1);
  identity_ = read_identity(number);
}

OwnedDescriptor& OwnedDescriptor::operator=(OwnedDescriptor&& other) noexcept {
  close_descriptor();
  entry_ = std::exchange(other.entry_, nullptr);
  owner_id_ = other.owner_id_;
  tag_index_ = other.tag_index_;
  identity_ = other.identity_;
  return *this;
}

OwnedDescriptor OwnedDescriptor::open_path(const std::filesystem::path& path, int flags) {
  const StandardStreamReservation reservation;
  return OwnedDescriptor(::open(path.c_str(), flags | O_CLOEXEC, 0666));
}

OwnedDescriptor OwnedDescriptor::open_at(int directory, const std::filesystem::path& name,
                                         int flags) {
  const StandardStreamReservation reservation;
  return OwnedDescriptor(::openat(directory, name.c_str(), flags | O_CLOEXEC, 0666));
}

int OwnedDescriptor::get_number() const {
  // In this order, because a new owner claims its tag before it sets it.
  return !is_empty() && read_identity(entry_->number).matches_identity(identity_) &&
                 entry_->owner_ids[tag_index_] == owner_id_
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
  std::uint64_t expected_id = owner_id_;
  entry_->owner_ids[tag_index_].compare_exchange_strong(expected_id, 0);
  entry_ = nullptr;
  errno = previous_error_number;
  return error_number;
}

}  // namespace curlew
