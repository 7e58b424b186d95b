#include "bench/store/outbox_delivery.h"

#include <algorithm>
#include <map>
#include <optional>
#include <set>

#include "bench/console/progress_display.h"
#include "bench/store/batch_sender.h"
#include "bench/store/store_set.h"

namespace curlew {
namespace {

class OutboxDelivery {
 public:
  OutboxDelivery(const StoreLocations& targets, Duration timeout)
      : targets_(targets), timeout_(timeout) {}

  Result<> deliver_store(const StoreLocation& source) {
    Result<ResultStore> store = ResultStore::open_store(source, StoreAccess::kRead);
    if (!store) {
      report_error(store.error());
      return {};
    }
    count_replica(source, *store);
    has_node_archive_ = has_node_archive_ || store->is_node_archive();
    has_server_ = has_server_ || (source.is_remote() && !store->is_empty());
    if (const auto last_keys = store->list_last_keys()) {
      last_keys_.insert(last_keys->begin(), last_keys->end());
    } else {
      report_error(last_keys.error());
    }
    std::optional<BatchKey> refused_header;
    for (const auto& [key, references] : list_copies(*store)) {
      listed_keys_.insert(key);
      if (refused_header == get_header_key(key)) {
        continue;
      }
      const Result<std::vector<Batch>> batches = read_intact_copies(*store, references);
      if (!batches) {
        report_error(batches.error());
        if (source.is_remote() && batches.error().kind == ErrorKind::kFailure) {
          break;
        }
        continue;
      }
      for (const Batch& batch : *batches) {
        CURLEW_ASSIGN_OR_RETURN(const bool is_accepted, deliver_batch(batch));
        if (!is_accepted) {
          // The targets have another shard under this key, which the later batches must not extend.
          refused_header = get_header_key(key);
        }
      }
    }
    return {};
  }

  DeliveryReport finish_delivery() {
    sender_.reset();
    std::vector<MemberRecords> records;
    records.reserve(replicas_.size());
    for (const auto& [store_id, replica] : replicas_) {
      records.push_back({&replica.first, &replica.second, store_id});
    }
    if (const std::optional<IncompleteSet> set = find_incomplete_set(records)) {
      report_error(make_input_error(
                       "the sources may lack batches, because they are {} of the {} stores of a "
                       "run: {}",
                       set->member_count, set->stores.store_count, set->stores.store_names)
                       .value());
    } else if (has_lost_majority(records)) {
      report_error({ErrorKind::kBadInput,
                    "the sources may lack batches, because a majority of them were empty"});
    }
    if (has_node_archive_ && !has_server_) {
      report_error({ErrorKind::kBadInput,
                    "the sources may lack batches, because a node's archive lags behind its "
                    "server; give the server's URL too"});
    }
    for (const Error& gap :
         find_sequence_gaps(std::vector(listed_keys_.begin(), listed_keys_.end()))) {
      report_error(gap);
    }
    for (const BatchKey& key : last_keys_) {
      if (!listed_keys_.contains(key)) {
        report_error({ErrorKind::kBadInput, describe_batch(key) + " is lost"});
      }
    }
    if (targets_.size() > 1) {
      if (auto stores = StoreSet::open_stores(targets_, {.waits_for_every_store = false})) {
        stores->repair_stores();
      }
    }
    return report_;
  }

 private:
  using Copies = std::map<BatchKey, std::vector<BatchReference>>;

  void report_error(const Error& error) {
    print_log_line("not delivered: " + error.message);
    ++report_.error_count;
  }

  /// A run that was committed to several stores is whole only in their union.
  void count_replica(const StoreLocation& source, ResultStore& store) {
    const Result<StoreMembership> membership = store.read_membership();
    if (!membership) {
      report_error(membership.error());
      return;
    }
    if (membership->may_lack_batches) {
      report_error(
          {ErrorKind::kBadInput,
           store.get_name() + " may lack batches, because a majority of its set were empty"});
    }
    // A member of the targets' set is compared with the others by their repair.
    const bool is_target = targets_.size() > 1 && has_store(describe_stores(targets_), source);
    if (!membership->store_sets.empty() && !is_target) {
      replicas_.emplace(store.get_store_id(), std::pair(source, *membership));
    }
  }

  Copies list_copies(ResultStore& store) {
    Copies copies;
    const auto add_copies = [&](const Result<std::vector<BatchReference>>& references) {
      if (!references) {
        report_error(references.error());
        return;
      }
      for (const BatchReference& reference : *references) {
        copies[reference.key].push_back(reference);
      }
    };
    const auto indexed_references = store.list_batches();
    add_copies(indexed_references);
    if (const Result<> integrity = store.check_integrity(); !integrity) {
      report_error(integrity.error());
      // Either the index or the table may be the damaged one, so both lists are delivered.
      add_copies(store.scan_table());
    } else if (indexed_references && copies.empty()) {
      print_log_line(store.get_name() + ": no run is recorded");
    }
    return copies;
  }

  /// Returns each distinct intact batch of one key. Only a node's archive can have several.
  static Result<std::vector<Batch>> read_intact_copies(
      ResultStore& store, const std::vector<BatchReference>& references) {
    std::vector<Batch> batches;
    const std::string name = store.get_name() + ": " + describe_batch(references.front().key);
    Error error{ErrorKind::kBadInput, name + " is damaged"};
    for (const BatchReference& reference : references) {
      if (auto batch = store.read_batch(reference); !batch) {
        error = {batch.error().kind, name + " cannot be read: " + batch.error().message};
      } else if (*batch && std::ranges::count(batches, **batch) == 0) {
        batches.push_back(std::move(**batch));
      }
    }
    if (batches.empty()) {
      return tl::unexpected(error);
    }
    return batches;
  }

  /// Returns false if the targets are usable, but refuse `batch`.
  Result<bool> deliver_batch(const Batch& batch) {
    const auto deadline = std::chrono::steady_clock::now() + timeout_;
    if (!sender_) {
      sender_.emplace(targets_, BatchSender::Options{.on_acknowledgement = log_acknowledgement});
      CURLEW_RETURN_IF_ERROR(sender_->start_sending(timeout_));
    }
    sender_->enqueue_batch(batch);
    const Result<> outcome =
        sender_->wait_until_acknowledged(deadline - std::chrono::steady_clock::now());
    if (outcome) {
      ++report_.batch_count;
      return true;
    }
    if (outcome.error().kind != ErrorKind::kBadInput) {
      return tl::unexpected(outcome.error());
    }
    sender_.reset();
    report_error(outcome.error());
    return false;
  }

  const StoreLocations& targets_;
  Duration timeout_;
  std::optional<BatchSender> sender_;
  std::map<std::string, std::pair<StoreLocation, StoreMembership>> replicas_;  ///< By identifier.
  std::set<BatchKey> listed_keys_;
  std::set<BatchKey> last_keys_;
  bool has_node_archive_ = false;
  bool has_server_ = false;
  DeliveryReport report_;
};

}  // namespace

Result<DeliveryReport> deliver_outboxes(const StoreLocations& sources,
                                        const StoreLocations& targets, Duration timeout) {
  CURLEW_RETURN_IF_ERROR(StoreSet::prepare_writing(targets, sources));
  OutboxDelivery delivery(targets, timeout);
  for (const StoreLocation& source : sources) {
    CURLEW_RETURN_IF_ERROR(delivery.deliver_store(source));
  }
  return delivery.finish_delivery();
}

}  // namespace curlew
