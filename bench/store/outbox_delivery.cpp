#include "bench/store/outbox_delivery.h"

#include <map>
#include <optional>
#include <set>

#include "bench/console/progress_display.h"
#include "bench/store/batch_sender.h"

namespace curlew {
namespace {

Result<Batch> read_intact_batch(ResultStore& store, const BatchReference& reference) {
  const BatchKey& key = reference.key;
  Result<Batch> batch = store.read_batch(key, reference.row_id);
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
    if (!store) {
      return DeliveryReport{.errors = {store.error()}};
    }
    RunBatches runs = list_indexed_batches(*store);
    if (const Result<> integrity = store->check_integrity(); !integrity) {
      report_.errors.push_back(integrity.error());
      // Either the index or the table may be the damaged one, so both lists are delivered.
      for (const BatchReference& reference : report_error(store->scan_table())) {
        runs[reference.key.run_id].push_back(reference);
      }
    } else if (runs.empty() && report_.errors.empty()) {
      print_log_line(source.get_name() + ": no run is recorded");
    }
    for (const auto& [run_id, references] : runs) {
      CURLEW_RETURN_IF_ERROR(deliver_run(*store, references));
    }
    return report_;
  }

 private:
  using RunBatches = std::map<std::string, std::vector<BatchReference>>;

  /// Returns an empty list after adding the error of `list` to the report.
  template <typename Element>
  std::vector<Element> report_error(Result<std::vector<Element>> list) {
    if (!list) {
      report_.errors.push_back(list.error());
      return {};
    }
    return std::move(*list);
  }

  RunBatches list_indexed_batches(ResultStore& store) {
    RunBatches runs;
    for (const std::string& run_id : report_error(store.list_run_ids())) {
      for (const BatchKey& key : report_error(store.list_batch_keys(run_id))) {
        runs[run_id].push_back({key, std::nullopt});
      }
    }
    return runs;
  }

  Result<> deliver_run(ResultStore& store, const std::vector<BatchReference>& references) {
    bool has_matching_header = false;
    std::set<BatchKey> intact_keys;
    for (const BatchReference& reference : references) {
      const BatchKey& key = reference.key;
      if (intact_keys.contains(key)) {
        continue;
      }
      const Result<Batch> batch = read_intact_batch(store, reference);
      if (!batch) {
        report_.errors.push_back(batch.error());
        continue;
      }
      intact_keys.insert(key);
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

Result<DeliveryReport> deliver_outbox(const StoreLocation& source, const StoreLocation& target,
                                      Duration timeout) {
  return OutboxDelivery(target, timeout).deliver_store(source);
}

}  // namespace curlew
