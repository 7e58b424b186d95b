#include "bench/live/event_recorder.h"

#include <fmt/core.h>

namespace curlew {

void EventRecorder::start_recording(std::shared_ptr<const CheckedClock> clock) {
  const std::scoped_lock lock(mutex_);
  files_.paths.push_back(fmt::format("{}-start-{}.stamps", path_prefix_, files_.paths.size()));
  keep_first_error(writer_.create_file(files_.paths.back()));
  clock_ = std::move(clock);
}

void EventRecorder::stop_recording() {
  const std::scoped_lock lock(mutex_);
  if (clock_) {
    keep_first_error(writer_.close_file());
    clock_.reset();
  }
}

void EventRecorder::record_event() {
  const std::scoped_lock lock(mutex_);
  if (const std::optional<TimedCounter> event = clock_ ? clock_->read_counter() : std::nullopt) {
    keep_first_error(writer_.append_event(clock_->get_clock(), event->time.count(), event->ticks));
    ++files_.event_count;
  }
}

Result<RecordedFiles> EventRecorder::finish_files() {
  stop_recording();
  const std::scoped_lock lock(mutex_);
  CURLEW_RETURN_IF_ERROR(result_);
  return files_;
}

void EventRecorder::keep_first_error(std::error_code error) {
  if (error && result_) {
    result_ = make_failure("cannot write {}: {}", files_.paths.back(), error.message());
  }
}

}  // namespace curlew
