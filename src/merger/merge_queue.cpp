#include "merger/merge_queue.h"

#include <algorithm>

namespace curlew {
namespace {

/// In an overload a new slice always waits, and readers wait for the revisions of earlier ones.
constexpr int kMaxPreferredTurnCount = 3;

}  // namespace

const std::multiset<std::int64_t>& MergeQueue::get_next_tickets() const {
  const bool is_background_turn =
      !background_tickets_.empty() &&
      (new_tickets_.empty() || preferred_turn_count_ >= kMaxPreferredTurnCount);
  return is_background_turn ? background_tickets_ : new_tickets_;
}

std::size_t MergeQueue::count_waiting_merges() {
  const std::scoped_lock lock(mutex_);
  return new_tickets_.size() + background_tickets_.size();
}

void MergeQueue::run_merge(const SliceJob& job, SliceRequest& request,
                           const std::function<void()>& merge) {
  const MergeCost cost = estimate_merge_cost(request);
  // The files' memory does not depend on the threads, so those keep at least half of it.
  const std::size_t max_buffer_size =
      memory_size_ - std::min(cost.file_memory_size, memory_size_ / 2);
  const auto max_thread_count = static_cast<int>(std::clamp<std::size_t>(
      std::min(cost.segment_count, max_buffer_size / kMergeThreadMemorySize), 1,
      request.previous.empty() || request.inputs.empty() ? thread_count_ : 1));
  // A thread has several segments in a round if it can, because each round ends with idle threads.
  request.buffer_byte_count =
      std::min(max_buffer_size,
               kMergeThreadMemorySize *
                   std::min<std::size_t>(cost.segment_count, std::size_t{3} * max_thread_count));
  const std::size_t memory_size = cost.file_memory_size + request.buffer_byte_count;
  const bool is_small = cost.segment_count <= 4;

  std::unique_lock lock(mutex_);
  const bool is_new = job.kind == JobKind::kNew;
  std::multiset<std::int64_t>& tickets = is_new ? new_tickets_ : background_tickets_;
  const auto ticket = tickets.insert(is_new ? job.slice_index : arrival_count_++);
  const auto has_memory = [&] { return used_memory_size_ + memory_size <= memory_size_; };
  // A long merge on a few threads must not stop one that could use all of them.
  const auto is_next = [&] {
    return &tickets == &get_next_tickets() && ticket == tickets.begin() &&
           (used_thread_count_ == 0 ||
            (2 * (thread_count_ - used_thread_count_) >= max_thread_count && has_memory()));
  };
  const auto can_pass = [&] {
    return is_small && !has_passing_merge_ && (has_memory() || memory_size <= memory_size_ / 8);
  };
  condition_.wait(lock, [&] { return is_next() || can_pass(); });
  const bool is_passing = !is_next();
  request.thread_count =
      is_passing ? 1 : std::min(max_thread_count, thread_count_ - used_thread_count_);
  const int used_thread_count = is_passing ? 0 : request.thread_count;
  tickets.erase(ticket);
  if (background_tickets_.empty() || (!is_new && !is_passing)) {
    preferred_turn_count_ = 0;
  } else if (!is_passing) {
    ++preferred_turn_count_;
  }
  has_passing_merge_ |= is_passing;
  used_thread_count_ += used_thread_count;
  used_memory_size_ += memory_size;
  condition_.notify_all();
  lock.unlock();
  merge();
  lock.lock();
  has_passing_merge_ &= !is_passing;
  used_thread_count_ -= used_thread_count;
  used_memory_size_ -= memory_size;
  condition_.notify_all();
}

}  // namespace curlew
