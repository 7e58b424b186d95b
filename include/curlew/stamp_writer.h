#pragma once

#include <pthread.h>

#include <cerrno>
#include <chrono>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <system_error>
#include <utility>

#include "curlew/curlew.h"
#include "curlew/reading.h"

namespace curlew {

class Clock;

using StampWriterOptions = curlew_stamp_file_options;

/// Internal. curlew_append_event() and curlew_append_captured_event() for a Clock.
CURLEW_EXPORT int append_event(curlew_stamp_file* file, const Clock& clock,
                               std::uint64_t event_id) noexcept;
CURLEW_EXPORT int append_event(curlew_stamp_file* file, const Clock& clock, std::uint64_t event_id,
                               std::uint64_t counter) noexcept;

/// Internal. The category of EBUSY from a writer, which compares equal to its std::errc.
[[nodiscard]] CURLEW_EXPORT const std::error_category& get_forked_writer_category() noexcept;

/// Writes the binary stamp file that `curlewctl merge` reads. Not thread-safe: use one file for
/// each thread. The functions have the contracts of their counterparts in curlew.h.
class StampWriter {
 public:
  /// Closes the previous file, if any. If that fails, the new file is still created, and both this
  /// call and close_file() return the error.
  [[nodiscard]] std::error_code create_file(const std::filesystem::path& path,
                                            const StampWriterOptions& options = {}) noexcept {
    const int close_error_number = file_ ? curlew_close_stamp_file(file_.release()) : 0;
    earlier_error_number_ = earlier_error_number_ != 0 ? earlier_error_number_ : close_error_number;
    curlew_stamp_file* file = nullptr;
    const int error_number = curlew_create_stamp_writer(path.c_str(), &options, &file);
    file_.reset(file);
    return make_error(error_number != 0 ? error_number : close_error_number);
  }

  /// close_file() reports every error again, so it is enough to check that.
  std::error_code append_stamp(const std::optional<Stamp>& stamp, std::uint64_t event_id) noexcept {
    return check_append(curlew_append_stamp(file_.get(), stamp ? &*stamp : nullptr, event_id));
  }

  /// Records an event that happens now.
  std::error_code append_event(const Clock& clock, std::uint64_t event_id) noexcept {
    return check_append(curlew::append_event(file_.get(), clock, event_id));
  }

  /// Records an event at `counter`, which the caller has read from `clock`.
  std::error_code append_event(const Clock& clock, std::uint64_t event_id,
                               std::uint64_t counter) noexcept {
    return check_append(curlew::append_event(file_.get(), clock, event_id, counter));
  }

  [[nodiscard]] std::error_code set_watermark_delay(std::chrono::nanoseconds delay) noexcept {
    return make_error(curlew_set_watermark_delay(file_.get(), delay.count()));
  }

  /// Is no cancellation point.
  [[nodiscard]] std::error_code flush_file() noexcept {
    int cancel_state = PTHREAD_CANCEL_ENABLE;
    ::pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, &cancel_state);
    const int error_number = curlew_flush_stamp_file(file_.get());
    ::pthread_setcancelstate(cancel_state, &cancel_state);
    return make_error(error_number);
  }

  /// The destructor also closes the file, but cannot report an error.
  [[nodiscard]] std::error_code close_file() noexcept {
    const int error_number = curlew_close_stamp_file(file_.release());
    return make_error(earlier_error_number_ != 0 ? std::exchange(earlier_error_number_, 0)
                                                 : error_number);
  }

 private:
  [[nodiscard]] static std::error_code make_error(int error_number) noexcept {
    return {error_number,
            error_number == EBUSY ? get_forked_writer_category() : std::generic_category()};
  }

  std::error_code check_append(int error_number) noexcept {
    if (error_number != 0 && !file_ && earlier_error_number_ == 0) {
      earlier_error_number_ = error_number;
    }
    return make_error(error_number);
  }

  std::unique_ptr<curlew_stamp_file, int (*)(curlew_stamp_file*)> file_{nullptr,
                                                                        curlew_close_stamp_file};
  /// The first error that `file_` does not record: of a close in create_file(), or of an append
  /// without a file.
  int earlier_error_number_ = 0;
};

}  // namespace curlew
