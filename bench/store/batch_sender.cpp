#include "bench/store/batch_sender.h"

#include <pthread.h>
#include <unistd.h>

#include <csignal>
#include <utility>

#include "bench/console/progress_display.h"

namespace curlew {
namespace {

constexpr Duration kFirstRetryDelay = std::chrono::milliseconds{50};
constexpr Duration kMaxRetryDelay = std::chrono::seconds{1};

/// Starts a thread that receives no signals, which belong to the runner's own threads.
std::jthread start_thread_without_signals(const std::function<void(std::stop_token)>& function) {
  sigset_t all_signals;
  sigset_t previous_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
  std::jthread thread(function);
  pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
  return thread;
}

}  // namespace

BatchSender::BatchSender(StoreLocation location, AcknowledgementHandler on_acknowledgement)
    : location_(std::move(location)),
      on_acknowledgement_(std::move(on_acknowledgement)),
      thread_(start_thread_without_signals(std::bind_front(&BatchSender::send_batches, this))) {}

void BatchSender::enqueue_batch(Batch batch) {
  const std::scoped_lock lock(mutex_);
  queue_.push_back(std::move(batch));
  state_changed_.notify_all();
}

Result<> BatchSender::wait_until_acknowledged(Duration timeout) {
  std::unique_lock lock(mutex_);
  // The operator may have repaired the store since an earlier attempt.
  state_changed_.wait_for(lock, timeout, [this, earlier_attempt_count = attempt_count_] {
    return queue_.empty() || (last_error_ && last_error_->kind == ErrorKind::kBadInput &&
                              last_error_attempt_ > earlier_attempt_count);
  });
  return get_outcome();
}

Result<> BatchSender::wait_for_attempt(Duration timeout) {
  std::unique_lock lock(mutex_);
  state_changed_.wait_for(lock, timeout, [this] { return queue_.empty() || last_error_; });
  return get_outcome();
}

Result<> BatchSender::get_outcome() const {
  if (queue_.empty()) {
    return {};
  }
  if (last_error_) {
    return tl::unexpected(*last_error_);
  }
  return make_failure("{}: a commit is still in progress", location_.get_name());
}

void BatchSender::stop_sending() { thread_ = {}; }

void BatchSender::send_batches(const std::stop_token& stop_token) {
  std::optional<ResultStore> store;
  Duration retry_delay{};
  std::unique_lock lock(mutex_);
  while (state_changed_.wait(lock, stop_token, [this] { return !queue_.empty(); }) &&
         !stop_token.stop_requested()) {
    const Batch& batch = queue_.front();  // std::deque::push_back() keeps references valid.
    ++attempt_count_;
    lock.unlock();
    const Result<> outcome = send_batch(batch, store, stop_token);
    if (!outcome && stop_token.stop_requested()) {
      return;
    }
    if (!outcome) {
      store.reset();
      log_new_failure(outcome.error());
    }
    retry_delay =
        outcome ? Duration{} : std::clamp(2 * retry_delay, kFirstRetryDelay, kMaxRetryDelay);

    lock.lock();
    if (outcome) {
      queue_.pop_front();
      ++acknowledged_count_;
      last_error_.reset();
    } else {
      last_error_ = outcome.error();
      last_error_attempt_ = attempt_count_;
    }
    state_changed_.notify_all();
    state_changed_.wait_for(lock, stop_token, retry_delay, [] { return false; });
  }
}

// Only the calling thread writes `last_error_`, so it needs no lock to read it.
void BatchSender::log_new_failure(const Error& error) const {
  if (error.kind == ErrorKind::kFailure &&
      (!last_error_ || last_error_->message != error.message)) {
    print_log_line("retrying in the background: " + error.message);
  }
}

Result<> BatchSender::send_batch(const Batch& batch, std::optional<ResultStore>& store,
                                 const std::stop_token& stop_token) const {
  if (!store) {
    CURLEW_ASSIGN_OR_RETURN(store,
                            ResultStore::open_store(location_, StoreAccess::kWrite, stop_token));
  }
  CURLEW_RETURN_IF_ERROR(store->commit_batch(batch));
  if (on_acknowledgement_) {
    on_acknowledgement_(batch);
  }
  return {};
}

void log_acknowledgement(const Batch& batch) {
  if (isatty(STDERR_FILENO) == 0) {
    print_log_line(fmt::format("acknowledged run={} shard={} sequence={} checksum={}",
                               batch.key.run_id, batch.key.shard_index, batch.key.sequence,
                               batch.checksum));
  }
}

}  // namespace curlew
