#include "bench/store/batch_sender.h"

#include <unistd.h>

#include <algorithm>
#include <utility>

#include "bench/console/progress_display.h"
#include "bench/store/store_thread.h"

namespace curlew {
namespace {

constexpr Duration kFirstRetryDelay = std::chrono::milliseconds{50};
constexpr Duration kMaxRetryDelay = std::chrono::seconds{1};

Result<> refuse_other_start(ResultStore& store, const BatchKey& header_key) {
  CURLEW_ASSIGN_OR_RETURN(const auto references, store.list_batches(header_key.run_id));
  std::set<std::string> start_ids;
  for (const BatchReference& reference : references) {
    if (reference.key.shard_index == header_key.shard_index) {
      start_ids.insert(reference.key.start_id);
    }
  }
  if (!start_ids.empty() && !start_ids.contains(header_key.start_id)) {
    return make_input_error("{}: run {} already has another start of shard {}", store.get_name(),
                            header_key.run_id, header_key.shard_index);
  }
  return {};
}

bool needs_user(const std::optional<Error>& error) {
  return error && error->kind == ErrorKind::kBadInput;
}

}  // namespace

BatchSender::BatchSender(const StoreLocations& locations, Options options)
    : options_(std::move(options)), run_stores_(describe_stores(locations)) {
  for (const StoreLocation& location : locations) {
    members_.push_back({.location = location});
  }
}

Result<> BatchSender::start_sending(Duration timeout) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  for (Member& member : members_) {
    threads_.push_back(start_thread_without_signals(
        std::bind_front(&BatchSender::serve_store, this, std::ref(member))));
  }
  std::unique_lock lock(mutex_);
  const auto has_tried_all = [this] {
    return count_members([](auto& member) { return member.state == StoreState::kOpening; }) == 0;
  };
  state_changed_.wait_until(lock, deadline, [&] {
    return has_tried_all() || !is_majority_excluded([](const Member& member) {
             return member.state != StoreState::kConnected;
           });
  });
  state_changed_.wait_until(
      lock, std::min(deadline, std::chrono::steady_clock::now() + kStragglerTimeout),
      has_tried_all);
  if (alias_error_) {
    return tl::unexpected(*alias_error_);
  }

  if (is_refused()) {
    return join_errors();
  }
  may_commit_ = true;
  state_changed_.notify_all();
  state_changed_.wait_until(lock, deadline, [this] {
    return acknowledged_count_ == end_index_ ||
           is_majority_excluded([](auto& member) { return member.last_error.has_value(); });
  });
  return is_refused() ? join_errors() : Result<>{};
}

void BatchSender::enqueue_batch(Batch batch) {
  const std::scoped_lock lock(mutex_);
  queue_.push_back(std::make_shared<const Batch>(std::move(batch)));
  ++end_index_;
  state_changed_.notify_all();
}

Result<> BatchSender::wait_until_acknowledged(Duration timeout) {
  std::unique_lock lock(mutex_);
  // The operator may have repaired a store since an earlier attempt.
  state_changed_.wait_for(lock, timeout, [this, earlier_attempt_count = attempt_count_] {
    return acknowledged_count_ == end_index_ || is_majority_excluded([&](const Member& member) {
             return needs_user(member.last_error) &&
                    member.last_error_attempt > earlier_attempt_count;
           });
  });
  return acknowledged_count_ == end_index_ ? Result<>{} : join_errors();
}

void BatchSender::stop_sending() {
  std::unique_lock lock(mutex_);
  state_changed_.wait_for(lock, kStragglerTimeout, [this] {
    return threads_.empty() || count_members([this](const Member& member) {
                                 return member.state == StoreState::kConnected &&
                                        member.next_index < acknowledged_count_;
                               }) == 0;
  });
  lock.unlock();
  std::ranges::for_each(threads_, &std::jthread::request_stop);
  threads_.clear();
}

std::size_t BatchSender::count_members(const std::function<bool(const Member&)>& predicate) const {
  return static_cast<std::size_t>(std::ranges::count_if(members_, predicate));
}

bool BatchSender::is_majority_excluded(
    const std::function<bool(const Member&)>& is_excluded) const {
  return members_.size() - count_members(is_excluded) < get_majority(members_.size());
}

bool BatchSender::is_refused() const {
  return is_majority_excluded([](const Member& member) { return needs_user(member.last_error); });
}

bool BatchSender::is_head_committed() const {
  return !is_majority_excluded(
      [this](const Member& member) { return member.next_index <= acknowledged_count_; });
}

// A later commit by a store outside that majority invalidates none of its confirmations.
bool BatchSender::is_head_confirmed() const {
  if (members_.size() == 1) {
    return is_head_committed();
  }
  return std::ranges::any_of(members_, [this](const Member& candidate) {
    return !is_majority_excluded([&](const Member& member) {
      return member.next_index <= acknowledged_count_ ||
             member.committed_version > candidate.confirmed_version ||
             member.confirmed_version < candidate.confirmed_version;
    });
  });
}

bool BatchSender::needs_confirmation(const Member& member) const {
  return members_.size() > 1 && member.next_index > acknowledged_count_ &&
         member.confirmed_version != head_version_ && is_head_committed();
}

tl::unexpected<Error> BatchSender::join_errors() const {
  std::string message;
  for (const Member& member : members_) {
    if (member.last_error || member.next_index < end_index_) {
      message += message.empty() ? "" : "; ";
      message += member.last_error ? member.last_error->message
                                   : member.location.get_name() + ": a commit is still in progress";
    }
  }
  return tl::unexpected(Error{is_refused() ? ErrorKind::kBadInput : ErrorKind::kFailure, message});
}

// A failed store holds no acknowledged batch in memory, however long its outage lasts.
void BatchSender::release_batches() {
  std::uint32_t needed_index = acknowledged_count_;
  for (Member& member : members_) {
    if (member.state == StoreState::kFailed) {
      // The store may return without what it has committed, so those commits no longer count.
      member.next_index = acknowledged_count_;
    }
    needed_index = std::min(needed_index, member.next_index);
  }
  for (; first_index_ < needed_index; ++first_index_) {
    queue_.pop_front();
  }
  state_changed_.notify_all();
}

void BatchSender::serve_store(Member& member, const std::stop_token& stop_token) {
  Duration retry_delay{};
  while (!stop_token.stop_requested()) {
    const Result<> outcome = send_batches(member, retry_delay, stop_token);
    if (outcome || stop_token.stop_requested()) {
      return;
    }
    // Only this thread writes `last_error`. The caller reports an input error of a single store.
    const Error& error = outcome.error();
    if ((error.kind == ErrorKind::kFailure || members_.size() > 1) &&
        (!member.last_error || member.last_error->message != error.message)) {
      print_log_line("retrying in the background: " + error.message);
    }
    std::unique_lock lock(mutex_);
    member.state = StoreState::kFailed;
    member.last_error = error;
    member.last_error_attempt = member.attempt_index;
    release_batches();
    retry_delay = std::clamp(2 * retry_delay, kFirstRetryDelay, kMaxRetryDelay);
    state_changed_.wait_for(lock, stop_token, retry_delay, [] { return false; });
  }
}

/// Uses one connection until it fails, or until a stop request.
Result<> BatchSender::send_batches(Member& member, Duration& retry_delay,
                                   const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  const auto begin_attempt = [&] {
    member.attempt_index = ++attempt_count_;
    lock.unlock();
  };
  begin_attempt();
  CURLEW_ASSIGN_OR_RETURN(ResultStore store, connect_to_store(member, stop_token));
  bool is_first_commit = true;
  while (true) {
    lock.lock();
    state_changed_.wait(lock, stop_token, [&] {
      return needs_confirmation(member) || (may_commit_ && member.next_index < end_index_);
    });
    if (stop_token.stop_requested()) {
      lock.unlock();  // Closing `store` can wait for the disk.
      return {};
    }
    const bool is_confirmation = needs_confirmation(member);
    const std::uint64_t head_version = head_version_;
    const std::shared_ptr<const Batch> batch =
        queue_[(is_confirmation ? acknowledged_count_.load() : member.next_index) - first_index_];
    begin_attempt();
    CURLEW_RETURN_IF_ERROR(is_confirmation ? store.confirm_batch(*batch)
                                           : store.commit_batches({batch.get(), 1}, run_stores_));
    retry_delay = {};
    lock.lock();
    if (is_confirmation) {
      member.confirmed_version = head_version;
    } else if (member.next_index++ == acknowledged_count_) {
      member.committed_version = ++head_version_;
    }
    member.last_error.reset();
    lock.unlock();
    acknowledge_batches();
    if (std::exchange(is_first_commit, false) && options_.on_connection) {
      options_.on_connection();
    }
  }
}

Result<ResultStore> BatchSender::connect_to_store(Member& member,
                                                  const std::stop_token& stop_token) {
  // Nobody waits for this thread before a stop request, so even the slowest disk can commit.
  CURLEW_ASSIGN_OR_RETURN(
      ResultStore store,
      ResultStore::open_store(member.location, StoreAccess::kWrite, stop_token, Duration::max()));
  if (options_.new_header_key) {
    CURLEW_RETURN_IF_ERROR(refuse_other_start(store, *options_.new_header_key));
  }
  const std::scoped_lock lock(mutex_);
  for (const Member& other : members_) {
    if (&other != &member && other.store_id == store.get_store_id()) {
      return tl::unexpected(
          alias_error_.emplace(make_alias_error(other.location, member.location)));
    }
  }
  member.store_id = store.get_store_id();
  member.state = StoreState::kConnected;
  state_changed_.notify_all();
  return store;
}

void BatchSender::acknowledge_batches() {
  const std::scoped_lock order_lock(acknowledgement_mutex_);
  std::unique_lock lock(mutex_);
  while (is_head_confirmed()) {
    const std::shared_ptr<const Batch> batch = queue_[acknowledged_count_ - first_index_];
    lock.unlock();
    if (options_.on_acknowledgement) {
      options_.on_acknowledgement(*batch);
    }
    lock.lock();
    ++acknowledged_count_;
    ++head_version_;
    for (Member& member : members_) {
      member.committed_version = head_version_;
    }
  }
  release_batches();
}

void log_acknowledgement(const Batch& batch) {
  if (isatty(STDERR_FILENO) == 0) {
    print_log_line(fmt::format("acknowledged run={} shard={} sequence={} checksum={}",
                               batch.key.run_id, batch.key.shard_index, batch.key.sequence,
                               batch.checksum));
  }
}

}  // namespace curlew
