// The C interface of the stamp writer, and its handlers for fork() and exit().

#include <pthread.h>
#include <unistd.h>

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

namespace {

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
      curlew::check_error_number(
          ::pthread_atfork(flush_writers, nullptr, [] { instance = nullptr; }));
      curlew::check_error_number(std::atexit(flush_writers) == 0 ? 0 : ENOMEM);
      has_handlers = true;
    }
    auto created = std::make_unique<WriterRegistry>();
    return instance.compare_exchange_strong(existing, created.get()) ? *created.release()
                                                                     : *existing;
  }

  /// Also waits for the writers that other threads are closing. It precedes fork() too, because a
  /// parent often ends with _exit().
  static void flush_writers() {
    WriterRegistry* const registry = find_instance();
    // exit() unregisters the handlers of fork() before the last call of this function.
    if (registry != nullptr && registry->process_id_ == ::getpid()) {
      const curlew::SignalDeferral deferral;
      const std::scoped_lock lock(registry->mutex_);
      for (curlew::EventWriter* writer : registry->writers_) {
        writer->prepare_exit();
      }
      const std::scoped_lock close_lock(registry->close_mutex_);
    }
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

 private:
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
[[gnu::destructor(101)]] void flush_after_exit_handlers() { WriterRegistry::flush_writers(); }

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
  const int error_number = curlew_stamp_file::check_access(file);
  return error_number == 0 ? file->prepare_exit() : error_number;
}

int curlew_close_stamp_file(curlew_stamp_file* file) {
  if (const int error_number = curlew_stamp_file::check_access(file); error_number != 0) {
    return error_number;
  }
  const curlew::SignalDeferral deferral;
  const std::unique_ptr<curlew_stamp_file> owner(file);
  return WriterRegistry::find_instance()->close_writer(file);
}
