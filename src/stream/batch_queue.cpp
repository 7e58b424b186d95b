#include "stream/batch_queue.h"

namespace curlew {

Result<> BatchQueue::push_batch(EventBatch batch) {
  if (byte_count_ + batch.get_byte_count() <= max_byte_count_) {
    byte_count_ += batch.get_byte_count();
    entries_.emplace_back(std::move(batch));
    return {};
  }
  SpilledBatch spilled{.event_count = batch.events.size(), .text_size = batch.text.size()};
  CURLEW_ASSIGN_OR_RETURN(spilled.event_offset,
                          file_->append_bytes(as_bytes(std::span(batch.events))));
  CURLEW_ASSIGN_OR_RETURN(spilled.text_offset,
                          file_->append_bytes(as_bytes(std::span(batch.text))));
  entries_.emplace_back(spilled);
  return {};
}

Result<EventBatch> BatchQueue::pop_batch() {
  EventBatch batch;
  if (const auto* spilled = std::get_if<SpilledBatch>(&entries_.front())) {
    batch.events.resize(spilled->event_count);
    batch.text.resize(spilled->text_size);
    for (const auto& [offset, bytes] :
         {std::pair{spilled->event_offset, as_writable_bytes(std::span(batch.events))},
          std::pair{spilled->text_offset, as_writable_bytes(std::span(batch.text))}}) {
      CURLEW_RETURN_IF_ERROR(file_->read_bytes(offset, bytes));
      file_->release_bytes(offset, bytes.size());
    }
  } else {
    batch = std::get<EventBatch>(std::move(entries_.front()));
    byte_count_ -= batch.get_byte_count();
  }
  entries_.pop_front();
  return batch;
}

}  // namespace curlew
