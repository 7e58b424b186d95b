#include "bench/store/outbox_delivery.h"

#include "bench/store/batch_sender.h"

namespace curlew {

Result<std::int64_t> deliver_outbox(const StoreLocation& source, const StoreLocation& target,
                                    Duration timeout) {
  CURLEW_ASSIGN_OR_RETURN(ResultStore outbox, ResultStore::open_store(source, StoreAccess::kRead));
  CURLEW_ASSIGN_OR_RETURN(const std::vector<std::string> run_ids, outbox.list_run_ids());
  BatchSender sender(target, log_acknowledgement);
  std::int64_t batch_count = 0;
  for (const std::string& run_id : run_ids) {
    CURLEW_ASSIGN_OR_RETURN(const std::vector<BatchKey> keys, outbox.list_batch_keys(run_id));
    for (const BatchKey& key : keys) {
      CURLEW_ASSIGN_OR_RETURN(Batch batch, outbox.read_batch(key));
      if (batch.checksum != compute_checksum(batch)) {
        return make_input_error("{}: batch {} of shard {} of run {} is damaged", outbox.get_name(),
                                key.sequence, key.shard_index, run_id);
      }
      sender.enqueue_batch(std::move(batch));
      CURLEW_RETURN_IF_ERROR(sender.wait_until_acknowledged(timeout));
      ++batch_count;
    }
  }
  return batch_count;
}

}  // namespace curlew
