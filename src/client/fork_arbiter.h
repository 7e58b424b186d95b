#pragma once

#include <sys/mman.h>

#include <atomic>
#include <cstdint>
#include <new>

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

  ForkArbiter() {
    void* const address = ::mmap(nullptr, sizeof *shared_generation_, PROT_READ | PROT_WRITE,
                                 MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    if (address == MAP_FAILED) {
      throw std::bad_alloc();
    }
    shared_generation_ = new (address) std::atomic<std::uint64_t>(generation_);
  }
  ForkArbiter(const ForkArbiter&) = delete;
  ForkArbiter& operator=(const ForkArbiter&) = delete;
  ~ForkArbiter() { ::munmap(shared_generation_, sizeof *shared_generation_); }

  // After kFileFinished, the caller must claim again before it makes a change.
  [[nodiscard]] Claim claim_write() { return advance_generation((generation_ | 1) + 1); }
  [[nodiscard]] Claim claim_finish() { return advance_generation(generation_ | 1); }

 private:
  Claim advance_generation(std::uint64_t next_generation) {
    std::uint64_t actual_generation = generation_;
    if (shared_generation_->compare_exchange_strong(actual_generation, next_generation)) {
      generation_ = next_generation;
      return Claim::kGranted;
    }
    if (actual_generation != (generation_ | 1)) {
      return Claim::kDenied;
    }
    generation_ = actual_generation;
    return Claim::kFileFinished;
  }

  std::uint64_t generation_ = 0;  ///< The latest that this process has seen.
  std::atomic<std::uint64_t>* shared_generation_;
};

}  // namespace curlew
