// The C interface of the stamp writer, and its handlers for fork() and exit().

#include <pthread.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <functional>
#include <memory>
#include <mutex>
#include <shared_mutex>
#include <vector>

#include "client/signal_deferral.h"
#include "client/stamp_ring.h"

/// The function of the Linux Standard Base behind pthread_atfork(). No header declares it.
extern "C" int register_fork_handlers(void (*prepare)(), void (*parent)(), void (*child)(),
                                      void* dso_handle) __asm__("__register_atfork");

namespace {

std::atomic<bool> has_writer_registry = false;

/// The open writers of the process, for fork() and exit().
class WriterRegistry {
 public:
  /// The instance is never destroyed, because static destructors may still close writers.
  static WriterRegistry& get_instance() {
    static auto* const instance = new WriterRegistry;
    return *instance;
  }

  void add_writer(curlew_stamp_file* writer) {
    const curlew::SignalDeferral deferral;
    const std::scoped_lock lock(mutex_);
    writer->prepare_user_change();
    writers_.push_back(writer);
  }

  /// Frees `writer`.
  int close_writer(curlew_stamp_file* writer) {
    const curlew::SignalDeferral deferral;
    std::unique_lock lock(mutex_);
    std::erase(writers_, writer);
    const std::shared_lock close_lock(close_mutex_);
    lock.unlock();
    return std::unique_ptr<curlew_stamp_file>(writer)->close_file();
  }

  static void prepare_exit() {
    const curlew::SignalDeferral deferral;
    const std::scoped_lock lock(get_instance().mutex_);
    get_instance().flush_writers();
  }

 private:
  WriterRegistry() {
    // exit() unregisters the handlers of pthread_atfork(), even if another thread's fork() has run
    // only the first, which would keep the locks. A null `dso_handle` makes them permanent.
    register_fork_handlers(
        [] {
          const curlew::CancellationDeferral deferral;
          const sigset_t signal_mask = curlew::block_handled_signals();
          get_instance().mutex_.lock();
          get_instance().fork_signal_mask_ = signal_mask;
          get_instance().flush_writers();
          get_instance().lock_writers();
          call_writers(&curlew_stamp_file::prepare_fork);
        },
        [] {
          call_writers(&curlew_stamp_file::unlock_files);
          get_instance().unlock_after_fork();
        },
        [] {
          call_writers(&curlew_stamp_file::resume_in_child);
          get_instance().unlock_after_fork();
        },
        nullptr);
    std::ignore = std::atexit(prepare_exit);
    has_writer_registry = true;
  }

  /// Also waits for the writers that other threads are closing. Needs `mutex_`.
  void flush_writers() {
    call_writers(&curlew_stamp_file::prepare_exit);
    const std::scoped_lock close_lock(close_mutex_);
  }

  void unlock_after_fork() {
    const sigset_t signal_mask = fork_signal_mask_;
    mutex_.unlock();
    ::pthread_sigmask(SIG_SETMASK, &signal_mask, nullptr);
  }

  /// Locks the writers with a stalled disk first, so that the others write meanwhile. Each restart
  /// moves one more writer to the front. Needs `mutex_`.
  void lock_writers() {
    auto stalled_end = writers_.begin();
    for (auto next = writers_.begin(); next != writers_.end();) {
      if (next < stalled_end) {
        (*next++)->lock_files();
      } else if ((*next)->try_lock_files()) {
        ++next;
      } else {
        std::for_each(writers_.begin(), next, std::mem_fn(&curlew_stamp_file::unlock_files));
        std::rotate(writers_.begin(), next, next + 1);
        ++stalled_end;
        next = writers_.begin();
      }
    }
  }

  template <typename Value>
  static void call_writers(Value (curlew_stamp_file::*function)()) {
    for (curlew_stamp_file* writer : get_instance().writers_) {
      (writer->*function)();
    }
  }

  std::mutex mutex_;
  std::vector<curlew_stamp_file*> writers_;
  sigset_t fork_signal_mask_{};  ///< Of the thread in fork(), before the call.
  /// Shared by the threads that are closing a writer. Acquired only under `mutex_`.
  std::shared_mutex close_mutex_;
};

/// Follows the exit handlers and static destructors that were registered before the first writer.
/// 101 is the priority that runs last.
[[gnu::destructor(101)]] void flush_after_exit_handlers() {
  if (has_writer_registry) {
    WriterRegistry::prepare_exit();
  }
}

}  // namespace

int curlew_create_stamp_writer(const char* path, const curlew_stamp_file_options* options,
                               curlew_stamp_file** file) {
  *file = nullptr;
  const auto settings = options != nullptr ? *options : curlew_stamp_file_options{};
  if (settings.buffer_event_count > curlew_stamp_file::kMaxBufferEventCount ||
      (settings.max_file_size != 0 &&
       settings.max_file_size < curlew::StampFileSequence::kMinFileSize)) {
    return EINVAL;
  }
  const curlew::CancellationDeferral deferral;
  return curlew::catch_error_number([&] {
    auto writer = std::make_unique<curlew_stamp_file>(path, settings);
    if (const int error_number = writer->open_file(); error_number != 0) {
      throw std::system_error(error_number, std::generic_category());
    }
    WriterRegistry::get_instance().add_writer(writer.get());
    *file = writer.release();
  });
}

int curlew_create_stamp_file(const char* path, curlew_stamp_file** file) {
  return curlew_create_stamp_writer(path, nullptr, file);
}

int curlew_append_stamp(curlew_stamp_file* file, const curlew_stamp* stamp, uint64_t event_id) {
  return file != nullptr ? file->append_stamp(stamp, event_id) : EBADF;
}

int curlew_flush_stamp_file(curlew_stamp_file* file) {
  // With an empty buffer, release 0.4.0 had no cancellation point, and its
  // StampWriter::flush_file() is noexcept without disabling cancellation.
  if (file != nullptr && file->has_buffered_events()) {
    ::pthread_testcancel();
  }
  return file != nullptr ? file->flush_file() : EBADF;
}

int curlew_prepare_exit(curlew_stamp_file* file) {
  const curlew::SignalDeferral deferral;
  return file != nullptr ? file->prepare_exit() : EBADF;
}

int curlew_close_stamp_file(curlew_stamp_file* file) {
  return file != nullptr ? WriterRegistry::get_instance().close_writer(file) : EBADF;
}
