// The members of Daemon that keep the runtime directory's files present and its status current.

#include "common/system_clock.h"
#include "daemon/daemon.h"
#include "daemon/service_notifier.h"
#include "daemon/status_log.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;
using std::chrono::steady_clock;

constexpr Duration kFileCheckInterval = 2s;

}  // namespace

Result<> Daemon::check_runtime_files() {
  if (stop_reason_ || steady_clock::now() < next_file_check_time_) {
    return {};
  }
  next_file_check_time_ = steady_clock::now() + kFileCheckInterval;
  storage_.retry_load();
  // The unit's writable mount has followed the old directory. The next daemon sees no replacement,
  // so this cannot loop.
  if (storage_.has_read_only_replacement() &&
      get_service_variable("STATE_DIRECTORY") == config_.state_directory.native()) {
    return make_failure("{} was replaced; exiting so that the service manager mounts it again",
                        config_.state_directory.string());
  }
  if (page_.ownership && page_.vmclock.retry_device(page_.counter.read_ticks())) {
    status_.freeze_detection = page_.get_freeze_detection();
    log_.write_line(LogLevel::kInfo, "vmclock: the device has appeared, and is now used");
  }
  errno = 0;
  const Result<> result = restore_runtime_files();
  // ENOENT means that the directory was deleted again meanwhile.
  if (!result && errno != ENOENT && !is_transient_error(errno)) {
    // Another daemon has the directory, or only the service manager may create it.
    return make_failure("cannot restore the deleted runtime files: {}", result.error().message);
  }
  runtime_error_.record_result(result);
  return {};
}

Result<> Daemon::restore_runtime_files() {
  const std::filesystem::path& directory = config_.runtime_directory;
  CURLEW_RETURN_IF_ERROR(context_.runtime_lock.acquire_lock());
  const int page_descriptor = page_.file.get();
  const CounterTicks check_counter = page_.counter.read_ticks();
  CURLEW_RETURN_IF_ERROR(page_.claim_file(page_writer_));
  const bool is_page_restored = page_.file.get() != page_descriptor;
  if (is_page_restored) {
    log_.write_line(LogLevel::kWarn, "{} was deleted; restored it", page_.path.string());
    const CounterRange range{std::min(page_check_counter_, check_counter),
                             std::max(check_counter, page_.counter.read_ticks())};
    for (const auto& output : outputs_) {
      output->handle_missing_page(range);
    }
  }
  page_check_counter_ = check_counter;
  if (is_page_restored || !page_settings_.has_file() || !distrust_file_.has_file()) {
    page_settings_.write_file();
    distrust_file_.write_file();
  }
  if (!status_writer_.has_file(directory)) {
    CURLEW_RETURN_IF_ERROR(status_writer_.create_file(directory, status_));
  }
  // Until the history has the alarm, the next daemon must find the jump again.
  if (!std::exchange(has_startup_jump_, false)) {
    counter_file_.write_sample(last_event_.sample);
  }
  return {};
}

void Daemon::collect_status(CounterTicks now) {
  HostStatus host_status = host_->get_status(now);
  host_status.contradiction_count += earlier_contradiction_count_;
  log_status_changes(status_.host, host_status, log_);
  status_.host = std::move(host_status);
  status_.tolerance = config_.tolerance;
  status_.site = config_.site;
  status_.min_delay_increase = config_.min_delay_increase;
  status_.update_time = read_host_monotonic_clock();
  status_.has_synchronized = status_.has_synchronized || status_.host.estimate;
  status_.links.clear();
  for (std::size_t index = 0; index < links_.size(); ++index) {
    status_.links.push_back(links_[index].get_status());
  }
  path_monitor_.update_faults(status_, config_.min_delay_increase, now);
  status_.output_errors.clear();
  if (!runtime_error_.get_error().empty()) {
    status_.output_errors.push_back(runtime_error_.get_error());
  }
  for (const auto& output : outputs_) {
    if (!output->get_error().empty()) {
      status_.output_errors.push_back(output->get_error());
    }
  }
}

void Daemon::publish_status() {
  const CounterTicks now = read_event_counter();
  collect_status(now);
  status_writer_.write_status(status_);
  next_status_time_ = steady_clock::now() + kStatusInterval;
  for (const auto& output : outputs_) {
    output->handle_status(status_.host, now);
  }
}

}  // namespace curlew
