#include "bench/store/store_set.h"

#include <algorithm>
#include <condition_variable>
#include <mutex>
#include <tuple>
#include <utility>

#include "bench/console/progress_display.h"
#include "bench/store/store_thread.h"
#include "common/number_text.h"

namespace curlew {
namespace {

// A repair's transactions are short, because they hold locks that a recorder may wait for.
constexpr std::size_t kMaxRepairBatchCount = 256;
constexpr std::size_t kMaxRepairBytes = 1 << 20;

/// A store whose directory is missing is down, and not empty.
bool is_absent_file(const StoreLocation& location) {
  std::error_code error;
  const std::filesystem::path path = std::filesystem::absolute(location.get_name(), error);
  return !location.is_remote() && is_directory(path.parent_path(), error) &&
         status(path, error).type() == std::filesystem::file_type::not_found;
}

}  // namespace

StoreSet::StoreSet(const StoreLocations& locations, const Options& options)
    : run_stores_(describe_stores(locations)),
      stop_token_(options.stop_token),
      has_all_runs_(options.run_ids.empty()),
      stall_timeout_(options.waits_for_every_store || locations.size() == 1
                         ? kRequiredStoreTimeout
                         : kOptionalStoreTimeout) {
  for (const StoreLocation& location : locations) {
    members_.push_back({.location = location});
  }
}

Result<StoreSet> StoreSet::open_stores(const StoreLocations& locations, const Options& options) {
  StoreSet stores = read_members(locations, options);
  if (std::ranges::none_of(stores.members_, [](auto& member) { return bool{member.reader}; })) {
    return tl::unexpected(stores.join_read_errors());
  }
  CURLEW_RETURN_IF_ERROR(stores.check_aliases());
  CURLEW_RETURN_IF_ERROR(stores.check_members({}));
  for (const Member& member : stores.members_) {
    for (const auto& [header_key, range] : member.starts) {
      stores.header_keys_.insert(header_key);
    }
  }
  return stores;
}

void StoreSet::open_members(const Options& options) {
  std::mutex mutex;
  std::condition_variable state_changed;
  std::set<Member*> connecting_members;
  std::size_t connected_count = 0;
  const auto open_member = [&](Member& member) -> Result<> {
    auto store = ResultStore::open_store(member.location, StoreAccess::kRead,
                                         member.stop_source.get_token(), stall_timeout_);
    member.is_absent =
        !store && store.error().kind == ErrorKind::kBadInput && is_absent_file(member.location);
    {
      const std::scoped_lock lock(mutex);
      connecting_members.erase(&member);
      connected_count += store ? 1 : 0;
      state_changed.notify_all();
    }
    CURLEW_ASSIGN_OR_RETURN(member.reader, std::move(store));
    return list_starts(member, options.run_ids);
  };

  const std::stop_callback forward_stop(options.stop_token, [this] {
    std::ranges::for_each(members_, [](Member& member) { member.stop_source.request_stop(); });
  });
  std::vector<std::jthread> threads;
  std::unique_lock lock(mutex);
  for (Member& member : members_) {
    connecting_members.insert(&member);
    threads.push_back(start_thread_without_signals([&](const std::stop_token& /*stop_token*/) {
      if (const Result<> outcome = open_member(member); !outcome) {
        member.reader.reset();
        member.read_error = outcome.error();
      }
    }));
  }
  if (!options.waits_for_every_store) {
    state_changed.wait(lock, [&] {
      return connecting_members.empty() || connected_count >= get_majority(members_.size());
    });
    state_changed.wait_for(lock, kStragglerTimeout, [&] { return connecting_members.empty(); });
    for (Member* member : connecting_members) {
      member->stop_source.request_stop();
    }
  }
}

Result<> StoreSet::list_starts(Member& member, const std::vector<std::string>& run_ids) {
  std::vector<std::optional<std::string>> filters(run_ids.begin(), run_ids.end());
  filters.resize(std::max<std::size_t>(filters.size(), 1));
  const Result<> log_check = member.reader->check_log();
  std::map<BatchKey, std::uint64_t> committed_ends;
  for (const std::optional<std::string>& run_id : filters) {
    const auto last_keys = member.reader->list_last_keys(run_id);
    if (!last_keys && last_keys.error().kind == ErrorKind::kFailure) {
      return tl::unexpected(last_keys.error());
    }
    if (!last_keys) {
      member.read_error = last_keys.error();
    }
    for (const BatchKey& key : last_keys.value_or(std::vector<BatchKey>{})) {
      committed_ends[get_header_key(key)] = std::uint64_t{key.sequence} + 1;
    }
    auto starts = member.reader->list_starts(run_id);
    if (!starts) {
      return log_check ? tl::unexpected(starts.error()) : log_check;
    }
    member.starts.merge(*starts);
  }
  for (const auto& [header_key, range] : member.starts) {
    member.lacks_last_keys |=
        member.location.is_remote() && committed_ends[header_key] < range.end_sequence;
  }
  for (const auto& [header_key, end_sequence] : committed_ends) {
    SequenceRange& range = member.starts[header_key];
    range.end_sequence = std::max(range.end_sequence, end_sequence);
  }
  if (auto membership = log_check.and_then([&] { return member.reader->read_membership(); })) {
    member.membership = std::move(*membership);
  } else {
    member.read_error = membership.error();  // The batches remain readable.
  }
  return {};
}

Result<> StoreSet::check_aliases() const {
  std::map<std::string, const StoreLocation*> locations;
  for (const Member& member : members_) {
    if (const std::string store_id = member.get_store_id(); !store_id.empty()) {
      const auto [entry, is_new] = locations.emplace(store_id, &member.location);
      if (!is_new) {
        return tl::unexpected(make_alias_error(*entry->second, member.location));
      }
    }
  }
  return {};
}

std::vector<std::string> StoreSet::list_run_ids() const {
  std::vector<std::string> run_ids;
  for (const BatchKey& key : header_keys_) {
    if (run_ids.empty() || run_ids.back() != key.run_id) {
      run_ids.push_back(key.run_id);
    }
  }
  return run_ids;
}

// Only one run's references are in memory at a time, however large the stores are.
void StoreSet::list_references(const std::string& run_id) {
  if (std::exchange(listed_run_id_, run_id) == run_id) {
    return;
  }
  for (Member& member : members_) {
    member.references.clear();
    const auto start = member.starts.lower_bound({.run_id = run_id});
    if (!member.reader || start == member.starts.end() || start->first.run_id != run_id) {
      continue;
    }
    if (auto references = member.reader->list_batches(run_id)) {
      member.references = std::move(*references);
      std::ranges::sort(member.references, {}, &BatchReference::key);
    } else {
      member.read_error = references.error();
      member.reader.reset();
    }
  }
}

std::vector<BatchKey> StoreSet::list_batch_keys(const std::string& run_id) {
  list_references(run_id);
  std::set<BatchKey> keys;
  for (const Member& member : members_) {
    for (const BatchReference& reference : member.references) {
      keys.insert(reference.key);
    }
    for (auto start = member.starts.lower_bound({.run_id = run_id});
         start != member.starts.end() && start->first.run_id == run_id; ++start) {
      BatchKey last_key = start->first;
      last_key.sequence = static_cast<std::uint32_t>(start->second.end_sequence - 1);
      if (member.reader && member.location.is_remote()) {
        keys.insert(std::move(last_key));
      }
    }
  }
  return {keys.begin(), keys.end()};
}

std::optional<Batch> StoreSet::read_intact_copy(Member& member, const BatchKey& key) {
  auto [entry, end] = std::ranges::equal_range(member.references, key, {}, &BatchReference::key);
  for (; member.reader && entry != end; ++entry) {
    Result<std::optional<Batch>> batch = member.reader->read_batch(*entry);
    if (batch && *batch) {
      return std::move(*batch);
    }
    if (!batch && batch.error().kind == ErrorKind::kFailure) {
      member.read_error = batch.error();
      member.reader.reset();
    } else if (!batch) {
      print_log_line(describe_batch(key) + " cannot be read: " + batch.error().message);
    }
  }
  return std::nullopt;
}

std::optional<Batch> StoreSet::read_batch(const BatchKey& key) {
  list_references(key.run_id);
  std::optional<Batch> batch;
  std::vector<Member*> lacking_members;
  for (Member& member : members_) {
    std::optional<Batch> copy = read_intact_copy(member, key);
    if (!copy) {
      lacking_members.push_back(&member);
    } else if (!batch) {
      batch = std::move(copy);
    } else if (*copy != *batch && conflicting_headers_.insert(get_header_key(key)).second) {
      print_log_line(fmt::format("{} has a different {} than another store, so it is not read",
                                 member.location.get_name(), describe_batch(key)));
    }
  }
  if (!batch || conflicting_headers_.contains(get_header_key(key))) {
    return std::nullopt;
  }
  for (Member* member : lacking_members) {
    if (is_repairable(*member) && member->queued_keys.insert(key).second) {
      member->queued_batches.push_back(*batch);
      member->queued_bytes += batch->payload.size();
    }
    if (member->queued_batches.size() >= kMaxRepairBatchCount ||
        member->queued_bytes >= kMaxRepairBytes) {
      commit_queued_batches(*member);
    }
  }
  return batch;
}

std::optional<Batch> StoreSet::read_any_copy(const BatchKey& key, std::size_t store_index) {
  list_references(key.run_id);
  std::optional<Batch> copy = read_intact_copy(members_[store_index % members_.size()], key);
  return copy && !key.start_id.empty() ? std::move(copy) : read_batch(key);
}

std::size_t StoreSet::count_finished_shards(const std::string& run_id) {
  std::set<std::uint32_t> shard_indexes;
  for (Member& member : members_) {
    if (member.reader) {
      shard_indexes.merge(
          member.reader->list_finished_shards(run_id).value_or(std::set<std::uint32_t>{}));
    }
  }
  return shard_indexes.size();
}

bool StoreSet::has_majority(const BatchKey& header_key, std::uint32_t batch_count) {
  std::size_t store_count = 0;
  for (Member& member : members_) {
    if (std::optional<ResultStore>& store = member.writer ? member.writer : member.reader) {
      auto starts = store->list_starts(header_key.run_id);
      store_count += starts && (*starts)[header_key].batch_count >= batch_count ? 1 : 0;
    }
  }
  return store_count >= get_majority(members_.size());
}

bool StoreSet::is_repairable(const Member& member) {
  return (member.reader || member.is_absent) && !member.write_error;
}

void StoreSet::commit_queued_batches(Member& member) {
  std::vector<Batch> batches = std::exchange(member.queued_batches, {});
  member.queued_bytes = 0;
  if (batches.empty()) {
    return;
  }
  // Two repairs that lock their rows in the same order cannot deadlock.
  std::ranges::sort(batches, {}, &Batch::key);
  if (write_to_member(member, [&](ResultStore& store) {
        return store.commit_batches(batches, get_largest_store_set());
      })) {
    member.copied_count += std::ssize(batches);
  }
}

bool StoreSet::write_to_member(Member& member, const std::function<Result<>(ResultStore&)>& write) {
  const auto attempt_write = [&]() -> Result<> {
    if (!member.writer) {
      CURLEW_ASSIGN_OR_RETURN(
          member.writer, ResultStore::open_store(member.location, StoreAccess::kWrite, stop_token_,
                                                 stall_timeout_));
    }
    // An empty store had no identifier when the set was opened.
    return check_aliases().and_then([&] { return write(*member.writer); });
  };
  // The first attempt fails if another process creates the tables at the same time.
  Result<> outcome = attempt_write();
  if (!outcome && !member.writer) {
    outcome = attempt_write();
  }
  if (!outcome) {
    member.write_error = outcome.error();
    if (!stop_token_.stop_requested()) {
      print_log_line("not repaired: " + outcome.error().message);
    }
  }
  return outcome.has_value();
}

bool StoreSet::has_equal_copies(const BatchKey& header_key) const {
  std::set<std::uint64_t> batch_counts;
  for (const Member& member : members_) {
    const auto start = member.starts.find(header_key);
    const SequenceRange range = start == member.starts.end() ? SequenceRange{} : start->second;
    if (member.reader || member.is_absent) {
      batch_counts.insert(range.batch_count);
    }
    if (range.batch_count != range.end_sequence) {
      return false;
    }
  }
  return batch_counts.size() == 1;
}

void StoreSet::repair_run(const std::string& run_id) {
  std::optional<BatchKey> compared_header;
  for (const BatchKey& key : list_batch_keys(run_id)) {
    const auto lacks_batch = [&](const Member& member) {
      return is_repairable(member) &&
             !std::ranges::binary_search(member.references, key, {}, &BatchReference::key);
    };
    if (!stop_token_.stop_requested() && std::ranges::any_of(members_, lacks_batch)) {
      // The header shows whether the stores have different shards under one key.
      if (const BatchKey header_key = get_header_key(key); compared_header != header_key) {
        std::ignore = read_batch(compared_header.emplace(header_key));
      }
      std::ignore = read_batch(key);
    }
  }
}

void StoreSet::repair_stores() {
  record_possible_loss();
  std::set<std::string> run_ids;
  for (const BatchKey& header_key : header_keys_) {
    if (!has_equal_copies(header_key)) {
      run_ids.insert(header_key.run_id);
    }
  }
  for (const std::string& run_id : run_ids) {
    if (!stop_token_.stop_requested()) {
      repair_run(run_id);
    }
  }
  flush_repairs();
  record_membership(has_all_runs_);
}

void StoreSet::flush_repairs() {
  for (Member& member : members_) {
    commit_queued_batches(member);
    if (const std::int64_t count = std::exchange(member.copied_count, 0); count > 0) {
      print_log_line(fmt::format("copied {} to {}", format_count(count, "batch", "es"),
                                 member.location.get_name()));
    }
  }
}

StoreLocations StoreSet::list_stores_with_key(const BatchKey& key) const {
  StoreLocations locations;
  for (const Member& member : members_) {
    if (std::ranges::binary_search(member.references, key, {}, &BatchReference::key)) {
      locations.push_back(member.location);
    }
  }
  return locations;
}

void StoreSet::record_last_keys() {
  for (Member& member : members_) {
    // A store without an identifier has earlier tables, which a write would upgrade.
    if (member.lacks_last_keys && is_repairable(member) && !member.get_store_id().empty()) {
      write_to_member(member, &ResultStore::record_last_keys);
      member.write_error.reset();  // The batches are intact without these records.
    }
  }
}

Result<std::int64_t> StoreSet::scrub_stores(bool accepts_loss) {
  std::int64_t batch_count = 0;
  std::int64_t damaged_count = 0;
  record_possible_loss();
  for (const std::string& run_id : list_run_ids()) {
    const std::vector<BatchKey> keys = list_batch_keys(run_id);
    for (const Error& gap : find_sequence_gaps(keys)) {
      print_log_line(gap.message);
      ++damaged_count;
    }
    for (const BatchKey& key : keys) {
      ++batch_count;
      if (!read_batch(key)) {
        const std::string names = join_names(list_stores_with_key(key));
        print_log_line(
            describe_batch(key) +
            (names.empty() ? " is lost" : " is damaged in every store that has it: " + names));
        ++damaged_count;
      }
    }
  }
  flush_repairs();
  record_membership(has_all_runs_);
  record_last_keys();
  if (accepts_loss) {
    clear_possible_loss();
  }
  CURLEW_RETURN_IF_ERROR(check_aliases());
  for (Member& member : members_) {
    if (member.write_error) {
      return make_failure("{}", member.write_error->message);
    }
    if (member.reader) {
      CURLEW_RETURN_IF_ERROR(member.reader->check_integrity());
    }
  }
  CURLEW_RETURN_IF_ERROR(check_completeness());
  if (damaged_count > 0) {
    return make_failure("{} cannot be repaired", format_count(damaged_count, "batch", "es"));
  }
  return batch_count;
}

Result<> StoreSet::check_completeness() const {
  constexpr std::string_view kPrefix = "the read may lack batches";
  for (const Member& member : members_) {
    // A file that a repair could create was an empty store.
    if (member.read_error && !(member.is_absent && member.writer)) {
      return make_failure("{}, because it needs every store: {}", kPrefix,
                          member.read_error->message);
    }
  }
  const RunStores stores = get_largest_store_set();
  if (stores.store_count > members_.size()) {
    return make_failure("{}, because --results names {} of the {} stores of a run: {}", kPrefix,
                        members_.size(), stores.store_count, stores.store_names);
  }
  if (may_lack_batches_) {
    return make_failure(
        "{}, because a majority of the stores were empty; deliver the outboxes or a backup, and "
        "then run `results repair --accept-loss`",
        kPrefix);
  }
  return {};
}

Error StoreSet::join_read_errors() const {
  Error joined{ErrorKind::kBadInput, ""};
  for (const Member& member : members_) {
    if (member.read_error) {
      joined.message += (joined.message.empty() ? "" : "; ") + member.read_error->message;
      if (member.read_error->kind == ErrorKind::kFailure) {
        joined.kind = ErrorKind::kFailure;
      }
    }
  }
  return joined;
}

std::vector<Error> find_sequence_gaps(std::span<const BatchKey> keys) {
  std::vector<Error> gaps;
  BatchKey expected;
  for (const BatchKey& key : keys) {
    if (get_header_key(key) != get_header_key(expected)) {
      expected = get_header_key(key);
    }
    if (key != expected) {
      gaps.push_back({ErrorKind::kBadInput, fmt::format("{} is lost, and so is each before {}",
                                                        describe_batch(expected), key.sequence)});
    }
    expected.sequence = key.sequence + 1;
  }
  return gaps;
}

}  // namespace curlew
