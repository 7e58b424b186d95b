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

/// Returns whether the row under the key of `batch` is damaged and belongs to the same run.
bool has_damaged_copy(ResultStore& target, const Batch& batch, bool has_matching_header) {
  const Result<Batch> stored = target.read_batch(batch.key);
  return stored && stored->checksum != compute_checksum(*stored) &&
         (has_matching_header || stored->checksum == batch.checksum ||
          (batch.key.sequence == 0 && stored->payload == batch.payload));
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
    bool has_matching_header = false;
    for (const BatchKey& key : *keys) {
      const Result<Batch> batch = read_intact_batch(store, key);
      if (!batch) {
        report_.errors.push_back(batch.error());
        continue;
      }
      BatchSender& sender = sender_ ? *sender_ : sender_.emplace(target_, log_acknowledgement);
      sender.enqueue_batch(*batch);
      Result<> outcome = sender.wait_until_acknowledged(timeout_);
      if (outcome) {
        ++report_.batch_count;
      } else {
        sender_.reset();
        if (outcome.error().kind != ErrorKind::kBadInput) {
          return outcome;
        }
        Result<ResultStore> target = ResultStore::open_store(target_, StoreAccess::kWrite);
        if (!target) {
          return outcome;
        }
        report_.errors.push_back(outcome.error());
        if (!has_damaged_copy(*target, *batch, has_matching_header)) {
          // The target may have another run under this id, which the later batches must not extend.
          return {};
        }
      }
      has_matching_header = has_matching_header || key.sequence == 0;
    }
    return {};
  }

  const StoreLocation& target_;
  Duration timeout_;
  std::optional<BatchSender> sender_;
  DeliveryReport report_;
};

}  // namespace

Result<> check_delivery_target(const StoreLocation& target) {
  if (target.is_remote()) {
    return {};
  }
  // The delivery creates, waits for or reports a file that cannot be opened.
  Result<ResultStore> store = ResultStore::open_store(target, StoreAccess::kRead);
  Result<> integrity = store ? store->check_integrity() : Result<>();
  if (!integrity && integrity.error().kind == ErrorKind::kBadInput) {
    return make_input_error("{}; deliver to a new store", integrity.error().message);
  }
  return integrity;
}

Result<DeliveryReport> deliver_outbox(const StoreLocation& source, const StoreLocation& target,
                                      Duration timeout) {
  return OutboxDelivery(target, timeout).deliver_store(source);
}

}  // namespace curlew
