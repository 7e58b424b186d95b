// The C interface of the stamp writer, and its handlers for fork() and exit().

#include <pthread.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <cstdlib>
#include <memory>
#include <mutex>
#include <shared_mutex>
#include <vector>

#include "client/c_clock.h"
#include "curlew/stamp_writer.h"
#include "stamp_writer/errno_check.h"
#include "stamp_writer/event_writer.h"
#include "stamp_writer/signal_deferral.h"
#include "stamp_writer/signal_safe_wait.h"

namespace {

int wait_for_request(const curlew::EventWriter& writer, curlew::SignalSafeWait& wait) {
  return wait.wait_until([&writer] { return !writer.has_pending_request(); })
             ? writer.get_error_number()
             : ETIMEDOUT;
}

/// The open writers of one process. It is never destroyed, because static destructors may still
/// close writers. A forked child abandons its copy, with the copies of the writers and their locks.
class WriterRegistry {
 public:
  /// Returns null until this process has created a writer.
  static WriterRegistry* find_instance() { return instance.load(std::memory_order_acquire); }

  static WriterRegistry& get_instance() {
    WriterRegistry* existing = find_instance();
    if (existing != nullptr) {
      return *existing;
    }
    // Without a lock, which fork() could leave held. A second registration is harmless.
    if (!has_handlers) {
      curlew::check_error_number(::pthread_atfork(flush_before_fork, nullptr, abandon_writers));
      curlew::check_error_number(std::atexit(flush_before_exit) == 0 ? 0 : ENOMEM);
      has_handlers = true;
    }
    auto created = std::make_unique<WriterRegistry>();
    return instance.compare_exchange_strong(existing, created.get()) ? *created.release()
                                                                     : *existing;
  }

  /// Also waits for the writers that other threads are closing. It delegates even outside a signal
  /// handler, because code without unwind tables hides a signal frame.
  static void flush_before_exit() {
    WriterRegistry* const registry = find_own_instance();
    if (registry == nullptr) {
      return;
    }
    const curlew::SignalDeferral deferral;
    curlew::SignalSafeWait wait;
    std::unique_lock lock(registry->mutex_, std::defer_lock);
    if (!wait.wait_until([&lock] { return lock.try_lock(); })) {
      return;
    }
    std::ranges::for_each(registry->writers_, &curlew::EventWriter::request_exit_preparation);
    std::unique_lock close_lock(registry->close_mutex_, std::defer_lock);
    wait.wait_until([&] {
      return std::ranges::none_of(registry->writers_, &curlew::EventWriter::has_pending_request) &&
             close_lock.try_lock();
    });
  }

  void add_writer(curlew::EventWriter* writer) {
    const std::scoped_lock lock(mutex_);
    writers_.push_back(writer);
  }

  int close_writer(curlew::EventWriter* writer) {
    std::unique_lock lock(mutex_);
    std::erase(writers_, writer);
    const std::shared_lock close_lock(close_mutex_);
    lock.unlock();
    return writer->close_files();
  }

  /// The caller must not destroy `writer`.
  int close_writer_in_signal_handler(curlew::EventWriter* writer) {
    curlew::SignalSafeWait wait;
    std::unique_lock lock(mutex_, std::defer_lock);
    if (!wait.wait_until([&lock] { return lock.try_lock(); })) {
      return ETIMEDOUT;
    }
    std::erase(writers_, writer);
    const std::shared_lock close_lock(close_mutex_);
    lock.unlock();
    writer->request_close();
    return wait_for_request(*writer, wait);
  }

 private:
  /// exit() unregisters the handlers of fork() before the last flush.
  static WriterRegistry* find_own_instance() {
    WriterRegistry* const registry = find_instance();
    return registry != nullptr && registry->process_id_ == ::getpid() ? registry : nullptr;
  }

  /// A parent often ends with _exit(). The caller does the work, so that a slow sync does not keep
  /// the write thread from the events of other threads.
  static void flush_before_fork() {
    if (WriterRegistry* const registry = find_own_instance()) {
      const curlew::SignalDeferral deferral;
      const std::scoped_lock lock(registry->mutex_);
      std::ranges::for_each(registry->writers_, &curlew::EventWriter::prepare_exit);
      const std::scoped_lock close_lock(registry->close_mutex_);
    }
  }

  static void abandon_writers() {
    instance = nullptr;
    curlew::BackgroundThread::reset_count();
    curlew::BlockingCallScope::reset_count();
    curlew::LivenessLock::close_inherited_locks();
  }

  static inline std::atomic<WriterRegistry*> instance = nullptr;
  static inline std::atomic<bool> has_handlers = false;

  pid_t process_id_ = ::getpid();
  std::mutex mutex_;
  std::vector<curlew::EventWriter*> writers_;
  /// Shared by the threads that are closing a writer. Acquired only under `mutex_`.
  std::shared_mutex close_mutex_;
};

/// Follows the exit handlers and static destructors that were registered before the first writer.
/// 101 is the priority that runs last.
[[gnu::destructor(101)]] void flush_after_exit_handlers() { WriterRegistry::flush_before_exit(); }

}  // namespace

struct curlew_stamp_file : curlew::EventWriter {
  using EventWriter::EventWriter;

  /// Returns 0 if this process may use `file`.
  [[gnu::always_inline]] static int check_access(const curlew_stamp_file* file) {
    if (file == nullptr) [[unlikely]] {
      return EBADF;
    }
    return file->registry == WriterRegistry::find_instance() ? 0 : EBUSY;
  }

  const WriterRegistry* registry = nullptr;
};

int curlew_create_stamp_writer(const char* path, const curlew_stamp_file_options* options,
                               curlew_stamp_file** file) {
  constexpr std::uint64_t kMinFileSize = 168;
  *file = nullptr;
  const auto settings = options != nullptr ? *options : curlew_stamp_file_options{};
  if (settings.buffer_event_count > curlew::EventWriter::kMaxBufferEventCount ||
      (settings.max_file_size != 0 && settings.max_file_size < kMinFileSize)) {
    return EINVAL;
  }
  const curlew::SignalDeferral deferral;
  return curlew::catch_error_number([&] {
    WriterRegistry& registry = WriterRegistry::get_instance();
    auto writer = std::make_unique<curlew_stamp_file>(path, settings);
    writer->registry = &registry;
    registry.add_writer(writer.get());
    *file = writer.release();
  });
}

int curlew_create_stamp_file(const char* path, curlew_stamp_file** file) {
  return curlew_create_stamp_writer(path, nullptr, file);
}

int curlew_append_stamp(curlew_stamp_file* file, const curlew_stamp* stamp, uint64_t event_id) {
  const int error_number = curlew_stamp_file::check_access(file);
  return error_number == 0 ? file->append_stamp(stamp, event_id) : error_number;
}

int curlew_append_event(curlew_stamp_file* file, const curlew_clock* clock, uint64_t event_id) {
  return curlew::append_event(file, *clock, event_id);
}

int curlew_append_captured_event(curlew_stamp_file* file, const curlew_clock* clock,
                                 uint64_t event_id, uint64_t counter) {
  return curlew::append_event(file, *clock, event_id, counter);
}

int curlew::append_event(curlew_stamp_file* file, const Clock& clock,
                         std::uint64_t event_id) noexcept {
  const int error_number = curlew_stamp_file::check_access(file);
  return error_number == 0 ? file->append_current_event(clock, event_id) : error_number;
}

int curlew::append_event(curlew_stamp_file* file, const Clock& clock, std::uint64_t event_id,
                         std::uint64_t counter) noexcept {
  const int error_number = curlew_stamp_file::check_access(file);
  return error_number == 0 ? file->append_captured_event(clock, event_id, counter) : error_number;
}

int curlew_set_watermark_delay(curlew_stamp_file* file, int64_t delay_ns) {
  const int error_number = delay_ns < 0 ? EINVAL : curlew_stamp_file::check_access(file);
  if (error_number == 0) {
    file->set_watermark_delay(delay_ns);
  }
  return error_number;
}

int curlew_flush_stamp_file(curlew_stamp_file* file) {
  if (const int error_number = curlew_stamp_file::check_access(file); error_number != 0) {
    return error_number;
  }
  // With an empty buffer, release 0.4.0 had no cancellation point, and its
  // StampWriter::flush_file() is noexcept without disabling cancellation.
  if (file->has_buffered_events()) {
    ::pthread_testcancel();
  }
  return file->flush_events();
}

int curlew_prepare_exit(curlew_stamp_file* file) {
  if (const int error_number = curlew_stamp_file::check_access(file); error_number != 0) {
    return error_number;
  }
  if (!curlew::is_in_signal_handler()) {
    return file->prepare_exit();
  }
  const curlew::SignalDeferral deferral;
  curlew::SignalSafeWait wait;
  file->request_exit_preparation();
  return wait_for_request(*file, wait);
}

int curlew_close_stamp_file(curlew_stamp_file* file) {
  if (const int error_number = curlew_stamp_file::check_access(file); error_number != 0) {
    return error_number;
  }
  const curlew::SignalDeferral deferral;
  if (curlew::is_in_signal_handler()) {
    return WriterRegistry::find_instance()->close_writer_in_signal_handler(file);
  }
  const std::unique_ptr<curlew_stamp_file> owner(file);
  return WriterRegistry::find_instance()->close_writer(file);
}
