#pragma once

#include <pthread.h>

#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <system_error>
#include <utility>

#include "curlew/curlew.h"
#include "curlew/reading.h"

namespace curlew {

using StampWriterOptions = curlew_stamp_file_options;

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
    return {error_number != 0 ? error_number : close_error_number, std::generic_category()};
  }

  /// close_file() reports every error again, so it is enough to check that.
  std::error_code append_stamp(const std::optional<Stamp>& stamp, std::uint64_t event_id) noexcept {
    const int error_number = curlew_append_stamp(file_.get(), stamp ? &*stamp : nullptr, event_id);
    if (error_number != 0 && !file_ && earlier_error_number_ == 0) {
      earlier_error_number_ = error_number;
    }
    return {error_number, std::generic_category()};
  }

  /// Is no cancellation point.
  [[nodiscard]] std::error_code flush_file() noexcept {
    int cancel_state = PTHREAD_CANCEL_ENABLE;
    ::pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, &cancel_state);
    const int error_number = curlew_flush_stamp_file(file_.get());
    ::pthread_setcancelstate(cancel_state, &cancel_state);
    return {error_number, std::generic_category()};
  }

  /// The destructor also closes the file, but cannot report an error.
  [[nodiscard]] std::error_code close_file() noexcept {
    const int error_number = curlew_close_stamp_file(file_.release());
    return {earlier_error_number_ != 0 ? std::exchange(earlier_error_number_, 0) : error_number,
            std::generic_category()};
  }

 private:
  std::unique_ptr<curlew_stamp_file, int (*)(curlew_stamp_file*)> file_{nullptr,
                                                                        curlew_close_stamp_file};
  /// The first error that `file_` does not record: of a close in create_file(), or of an append
  /// without a file.
  int earlier_error_number_ = 0;
};

}  // namespace curlew
