#include "client/shared_answer.h"

#include <memory>

namespace curlew {

SharedAnswer& SharedAnswer::get_instance(std::uint32_t page_id, std::uint64_t counter_key) {
  // A lock could stay held in the child of a fork().
  static constinit std::atomic<SharedAnswer*> head = nullptr;
  std::unique_ptr<SharedAnswer> added(new SharedAnswer(page_id, counter_key));
  added->next_ = head.load();
  do {
    for (SharedAnswer* entry = added->next_; entry != nullptr; entry = entry->next_) {
      if (entry->page_id_ == page_id && entry->counter_key_ == counter_key) {
        return *entry;
      }
    }
  } while (!head.compare_exchange_weak(added->next_, added.get()));
  return *added.release();
}

}  // namespace curlew
