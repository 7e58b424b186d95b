#include "bench/store/outbox_delivery.h"

#include <optional>

#include "bench/console/progress_display.h"
#include "bench/store/batch_sender.h"

namespace curlew {
namespace {

Result<Batch> read_intact_batch(ResultStore& store, const BatchKey& key) {
  Result<Batch> batch = store.read_batch(key);
  if (batch && batch->checksum == compute_checksum(*batch)) {
    return batch;
  }
  return make_input_error("{}: batch {} of shard {} of run {} {}", store.get_name(), key.sequence,
                          key.shard_index, key.run_id,
                          batch ? "is damaged" : "cannot be read: " + batch.error().message);
}

class OutboxDelivery {
 public:
  OutboxDelivery(const StoreLocation& target, Duration timeout)
      : target_(target), timeout_(timeout) {}

  Result<DeliveryReport> deliver_store(const StoreLocation& source) {
    Result<ResultStore> store = ResultStore::open_store(source, StoreAccess::kRead);
    const auto run_ids = store.and_then(&ResultStore::list_run_ids);
    if (!run_ids) {
      return DeliveryReport{.errors = {run_ids.error()}};
    }
    if (run_ids->empty()) {
      print_log_line(source.get_name() + ": no run is recorded");
    }
    for (const std::string& run_id : *run_ids) {
      CURLEW_RETURN_IF_ERROR(deliver_run(*store, run_id));
    }
    if (const Result<> integrity = store->check_integrity(); !integrity) {
      report_.errors.push_back(integrity.error());
    }
    return report_;
  }

 private:
  Result<> deliver_run(ResultStore& store, const std::string& run_id) {
    const Result<std::vector<BatchKey>> keys = store.list_batch_keys(run_id);
    if (!keys) {
      report_.errors.push_back(keys.error());
      return {};
    }
    for (const BatchKey& key : *keys) {
      Result<Batch> batch = read_intact_batch(store, key);
      if (!batch) {
        report_.errors.push_back(batch.error());
        continue;
      }
      BatchSender& sender = sender_ ? *sender_ : sender_.emplace(target_, log_acknowledgement);
      sender.enqueue_batch(std::move(*batch));
      Result<> outcome = sender.wait_until_acknowledged(timeout_);
      if (!outcome) {
        sender_.reset();
        if (outcome.error().kind != ErrorKind::kBadInput ||
            !ResultStore::open_store(target_, StoreAccess::kWrite)) {
          return outcome;
        }
        // The target has another run under this id, which the later batches must not extend.
        report_.errors.push_back(outcome.error());
        return {};
      }
      ++report_.batch_count;
    }
    return {};
  }

  const StoreLocation& target_;
  Duration timeout_;
  std::optional<BatchSender> sender_;
  DeliveryReport report_;
};

}  // namespace

Result<DeliveryReport> deliver_outbox(const StoreLocation& source, const StoreLocation& target,
                                      Duration timeout) {
  return OutboxDelivery(target, timeout).deliver_store(source);
}

}  // namespace curlew
