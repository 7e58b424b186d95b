#pragma once

#include <fcntl.h>
#include <poll.h>
#include <pthread.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cerrno>
#include <chrono>
#include <cstdint>
#include <memory>
#include <new>
#include <thread>
#include <utility>

#include "client/owned_descriptor.h"

namespace curlew {

/// Decides which of the processes that inherit a stamp writer through fork() continues its files.
/// They share a generation number, which each write raises to the next even value, and the end of a
/// file to the next odd one. A process that has missed a write can make no further change.
class ForkArbiter {
 public:
  enum class Claim {
    kGranted,
    kFileFinished,  ///< Another process has finished the open file, and changed nothing else.
    kDenied,        ///< Another process has written.
  };

  using MutexLock = std::unique_ptr<pthread_mutex_t, int (*)(pthread_mutex_t*)>;

  ForkArbiter() {
    void* const address =
        ::mmap(nullptr, sizeof *shared_, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    if (address == MAP_FAILED) {
      throw std::bad_alloc();
    }
    shared_ = new (address) SharedState;
    pthread_mutexattr_t attributes;
    ::pthread_mutexattr_init(&attributes);
    ::pthread_mutexattr_setpshared(&attributes, PTHREAD_PROCESS_SHARED);
    ::pthread_mutexattr_setrobust(&attributes, PTHREAD_MUTEX_ROBUST);
    ::pthread_mutex_init(&shared_->mutex, &attributes);
    for (pthread_mutex_t& mutex : shared_->sync_mutexes) {
      ::pthread_mutex_init(&mutex, &attributes);
    }
    ::pthread_mutexattr_destroy(&attributes);
  }
  ForkArbiter(const ForkArbiter&) = delete;
  ForkArbiter& operator=(const ForkArbiter&) = delete;
  ~ForkArbiter() { ::munmap(shared_, sizeof *shared_); }

  /// Precedes fork(). Each process then holds a pipe's write end until it exits or calls exec().
  /// With `is_idle_child`, this process has not appended, so a pending write keeps its priority.
  void track_processes(bool is_idle_child) {
    forking_process_id_ = ::getpid();
    if (const std::uint64_t announcement_count = shared_->announcement_count;
        !is_idle_child || !is_write_pending()) {
      announcement_count_ = announcement_count;
    }
    if (std::array<int, 2> ends{};
        !std::exchange(has_forked_, true) && ::pipe2(ends.data(), O_CLOEXEC) == 0) {
      pipe_read_end_ = OwnedDescriptor(ends[0]);
      pipe_write_end_ = OwnedDescriptor(ends[1]);
    }
  }

  /// Returns whether this was the last process with the writer.
  [[nodiscard]] bool leave_processes() {
    pipe_write_end_.close_descriptor();
    pollfd entry{pipe_read_end_.get_number(), POLLIN};
    return ::poll(&entry, 1, 0) > 0 && (entry.revents & POLLHUP) != 0;
  }

  [[nodiscard]] bool has_forked() const { return has_forked_; }

  /// A child that has not forked gives its parent's identifier, but has already claimed the files.
  void announce_append() {
    shared_->announcing_process_id = forking_process_id_.load();
    ++shared_->announcement_count;
  }

  /// Returns whether any process has buffered or written an event since the last fork().
  [[nodiscard]] bool has_missed_event() const {
    return shared_->announcement_count != announcement_count_ || has_missed_write();
  }

  /// Lets a process that has buffered an event since the last fork() claim the files first. It may
  /// be stopped, so the wait has a timeout.
  void await_announced_write() const {
    const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds{1};
    while (is_write_pending() && std::chrono::steady_clock::now() < deadline) {
      std::this_thread::sleep_for(kPollInterval);
    }
  }

  // After kFileFinished, the caller must claim again before it makes a change.
  [[nodiscard]] Claim claim_write() { return advance_generation((generation_ | 1) + 1); }
  [[nodiscard]] Claim claim_finish() { return advance_generation(generation_ | 1); }

  /// A process holds this lock from claim_finish() until the file is finished, and from the claim
  /// that follows kFileFinished until it has reopened the file.
  [[nodiscard]] MutexLock lock_file_end() { return lock_mutex(shared_->mutex); }

  /// Calls `sync`, and returns the first nonzero result so far of such a call in any of the
  /// processes: the kernel reports a write error to only one fsync(2) of an inherited descriptor.
  /// Thread-safe.
  [[nodiscard]] int run_sync(const auto& sync) {
    const MutexLock lock = lock_unused_sync_mutex();
    int expected_error_number = 0;
    shared_->sync_error_number.compare_exchange_strong(expected_error_number, sync());
    return shared_->sync_error_number;
  }

  /// Waits for the calls of run_sync() that are running in any of the processes, because one may
  /// have received this process's write error. Returns their first error number, or 0.
  [[nodiscard]] int await_shared_syncs() {
    for (pthread_mutex_t& mutex : shared_->sync_mutexes) {
      lock_mutex(mutex).reset();
    }
    return shared_->sync_error_number;
  }

  /// The AccessMonitor watch that was set before the end record. Needs lock_file_end().
  [[nodiscard]] int get_watch_id() const { return shared_->watch_id; }
  void set_watch_id(int watch_id) { shared_->watch_id = watch_id; }

 private:
  static constexpr std::chrono::milliseconds kPollInterval{1};
  static constexpr std::size_t kMaxConcurrentSyncCount = 64;

  struct SharedState {
    std::atomic<std::uint64_t> generation = 0;
    std::atomic<std::uint64_t> announcement_count = 0;
    std::atomic<pid_t> announcing_process_id = 0;
    pthread_mutex_t mutex{};
    int watch_id = -1;
    /// Each running sync holds one, so a stopped process does not delay another's rotation.
    std::array<pthread_mutex_t, kMaxConcurrentSyncCount> sync_mutexes{};
    std::atomic<int> sync_error_number = 0;
  };

  /// Unlike kill(2), this also detects a zombie.
  static bool has_process_ended(pid_t process_id) {
    const OwnedDescriptor process(static_cast<int>(::syscall(SYS_pidfd_open, process_id, 0)));
    if (process.is_empty()) {
      return errno == ESRCH;
    }
    pollfd entry{process.get_number(), POLLIN};
    return ::poll(&entry, 1, 0) > 0;
  }

  /// Returns nullptr if `lock_function` gives EBUSY.
  static MutexLock lock_mutex(pthread_mutex_t& mutex,
                              int (*lock_function)(pthread_mutex_t*) = ::pthread_mutex_lock) {
    const int error_number = lock_function(&mutex);
    if (error_number == EOWNERDEAD) {
      ::pthread_mutex_consistent(&mutex);
    }
    return {error_number == EBUSY ? nullptr : &mutex, ::pthread_mutex_unlock};
  }

  MutexLock lock_unused_sync_mutex() {
    while (true) {
      for (pthread_mutex_t& mutex : shared_->sync_mutexes) {
        if (MutexLock lock = lock_mutex(mutex, ::pthread_mutex_trylock)) {
          return lock;
        }
      }
      std::this_thread::sleep_for(kPollInterval);
    }
  }

  [[nodiscard]] bool has_missed_write() const { return shared_->generation > (generation_ | 1); }

  /// Returns whether a running process has announced an event, and none has written since.
  [[nodiscard]] bool is_write_pending() const {
    return has_missed_event() && !has_missed_write() &&
           !has_process_ended(shared_->announcing_process_id);
  }

  Claim advance_generation(std::uint64_t next_generation) {
    std::uint64_t actual_generation = generation_;
    if (shared_->generation.compare_exchange_strong(actual_generation, next_generation)) {
      generation_ = next_generation;
      return Claim::kGranted;
    }
    if (actual_generation != (generation_ | 1)) {
      return Claim::kDenied;
    }
    generation_ = actual_generation;
    return Claim::kFileFinished;
  }

  std::uint64_t generation_ = 0;          ///< The latest that this process has seen.
  std::uint64_t announcement_count_ = 0;  ///< At the last fork() without a pending write.
  std::atomic<pid_t> forking_process_id_ = 0;
  SharedState* shared_;
  bool has_forked_ = false;
  OwnedDescriptor pipe_read_end_;
  OwnedDescriptor pipe_write_end_;
};

}  // namespace curlew
