#include "daemon/nts_session_output.h"

#include <algorithm>
#include <future>

namespace curlew {
namespace {

using std::chrono::steady_clock;

constexpr const char* kSessionFileName = "nts-sessions";
constexpr Duration kSessionLoadTimeout = std::chrono::seconds{5};
// After a crash, a certificate can be refused this long before it expires.
constexpr Duration kSessionSaveInterval = std::chrono::minutes{5};
constexpr Duration kSessionSaveRetryInterval = std::chrono::seconds{10};

}  // namespace

SessionFile load_nts_sessions(const DaemonConfig& config, Worker& worker, Log& log) {
  if (std::ranges::none_of(config.servers, [](const auto& server) { return !!server.nts; })) {
    return {};
  }
  const auto load = std::make_shared<std::packaged_task<Result<SessionFile>()>>(
      std::bind_front(load_session_file, config.state_directory / kSessionFileName));
  std::future<Result<SessionFile>> future = load->get_future();
  const Result<SessionFile> file =
      worker.post_task([load] { (*load)(); }).and_then([&]() -> Result<SessionFile> {
        if (future.wait_for(kSessionLoadTimeout) != std::future_status::ready) {
          return make_failure("reading {} timed out", kSessionFileName);
        }
        return future.get();
      });
  if (!file) {
    log.write_line(LogLevel::kWarn, "establishing new NTS keys: {}", file.error().message);
  }
  return file.value_or(SessionFile{});
}

NtsSessionOutput::NtsSessionOutput(const DaemonConfig& config, NtsClientPool& pool, Log& log,
                                   StateStorage& storage, CompletionQueue& completions)
    : Output(log, kSessionFileName),
      path_(config.state_directory / kSessionFileName),
      pool_(pool),
      storage_(storage),
      completions_(completions) {}

void NtsSessionOutput::handle_status(const HostStatus& status, CounterTicks /*now*/) {
  const SteadyTime now = steady_clock::now();
  pool_.remove_unused_sessions(now);
  bool is_save_due = pool_.get_session_count() != saved_session_count_ ||
                     now - last_save_time_ >=
                         (get_error().empty() ? kSessionSaveInterval : kSessionSaveRetryInterval);
  if (status.estimate) {
    pool_.set_known_past_time(status.estimate->bound.earliest);
    is_save_due = !std::exchange(has_known_time_, true) || is_save_due;
  }
  if (is_save_due) {
    // The saved time must cover the times that the host reaches before the next save.
    start_save(has_known_time_ ? kSessionSaveInterval + kSessionSaveRetryInterval : Duration{});
  }
}

bool NtsSessionOutput::finish_writing(SteadyTime deadline) {
  start_save(Duration{});
  return storage_.get_worker().wait_until_idle(deadline);
}

void NtsSessionOutput::start_save(Duration time_margin) {
  saved_session_count_ = pool_.get_session_count();
  last_save_time_ = steady_clock::now();
  if (!pool_.is_empty()) {
    SessionFile sessions = pool_.collect_sessions();
    sessions.known_past_time += time_margin;
    start_write(storage_.get_worker(), completions_,
                storage_.guard_write([path = path_, file = std::move(sessions)] {
                  return save_session_file(path, file);
                }));
  }
}

}  // namespace curlew
