#pragma once

#include <fcntl.h>
#include <poll.h>
#include <pthread.h>
#include <sys/mman.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cerrno>
#include <cstdint>
#include <memory>
#include <new>
#include <tuple>
#include <utility>

#include "client/descriptor_id.h"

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
    ::pthread_mutex_init(&shared_->sync_mutex, &attributes);
    ::pthread_mutexattr_destroy(&attributes);
  }
  ForkArbiter(const ForkArbiter&) = delete;
  ForkArbiter& operator=(const ForkArbiter&) = delete;
  ~ForkArbiter() {
    ::munmap(shared_, sizeof *shared_);
    discard_stale_pipe();
    for (const int descriptor : pipe_) {
      if (descriptor >= 0) {
        ::close(descriptor);
      }
    }
  }

  /// Precedes fork(). Each process then holds a pipe's write end until it exits or calls exec().
  void track_processes() {
    announcement_count_ = shared_->announcement_count;
    if (!std::exchange(has_forked_, true)) {
      std::ignore = ::pipe2(pipe_.data(), O_CLOEXEC);
      pipe_ids_ = {tag_descriptor(pipe_[0]), tag_descriptor(pipe_[1])};
    }
  }

  /// Returns whether this was the last process with the writer.
  [[nodiscard]] bool leave_processes() {
    discard_stale_pipe();
    pollfd entry{pipe_[0], POLLIN};
    return (pipe_[1] < 0 || ::close(std::exchange(pipe_[1], -1)) == 0) &&
           ::poll(&entry, 1, 0) > 0 && (entry.revents & POLLHUP) != 0;
  }

  [[nodiscard]] bool has_forked() const { return has_forked_; }

  void announce_append() { ++shared_->announcement_count; }

  /// Returns whether any process has buffered or written an event since the last fork().
  [[nodiscard]] bool has_missed_event() const {
    return shared_->announcement_count != announcement_count_ ||
           shared_->generation > (generation_ | 1);
  }

  // After kFileFinished, the caller must claim again before it makes a change.
  [[nodiscard]] Claim claim_write() { return advance_generation((generation_ | 1) + 1); }
  [[nodiscard]] Claim claim_finish() { return advance_generation(generation_ | 1); }

  /// A process holds this lock from claim_finish() until the file is finished, and from the claim
  /// that follows kFileFinished until it has reopened the file.
  [[nodiscard]] MutexLock lock_file_end() { return lock_mutex(shared_->mutex); }

  /// Calls `sync`, and returns the first nonzero result of such a call in any of the processes: the
  /// kernel reports a write error to only one fsync(2) of an inherited descriptor. Thread-safe.
  [[nodiscard]] int run_sync(const auto& sync) {
    const MutexLock lock = lock_mutex(shared_->sync_mutex);
    if (const int error_number = sync(); shared_->sync_error_number == 0) {
      shared_->sync_error_number = error_number;
    }
    return shared_->sync_error_number;
  }

  /// The AccessMonitor watch that was set before the end record. Needs lock_file_end().
  [[nodiscard]] int get_watch_id() const { return shared_->watch_id; }
  void set_watch_id(int watch_id) { shared_->watch_id = watch_id; }

 private:
  struct SharedState {
    std::atomic<std::uint64_t> generation = 0;
    std::atomic<std::uint64_t> announcement_count = 0;
    pthread_mutex_t mutex{};
    int watch_id = -1;
    pthread_mutex_t sync_mutex{};
    int sync_error_number = 0;
  };

  /// If an end of the pipe is stale, neither end is used or closed afterwards.
  void discard_stale_pipe() {
    if (is_descriptor_stale(pipe_[0], pipe_ids_[0]) ||
        is_descriptor_stale(pipe_[1], pipe_ids_[1])) {
      pipe_ = {-1, -1};
    }
  }

  static MutexLock lock_mutex(pthread_mutex_t& mutex) {
    if (::pthread_mutex_lock(&mutex) == EOWNERDEAD) {
      ::pthread_mutex_consistent(&mutex);
    }
    return {&mutex, ::pthread_mutex_unlock};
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
  std::uint64_t announcement_count_ = 0;  ///< At the last fork().
  SharedState* shared_;
  bool has_forked_ = false;
  std::array<int, 2> pipe_{-1, -1};
  std::array<DescriptorId, 2> pipe_ids_;
};

}  // namespace curlew
