#include "stamp_source/source_client.h"

#include <algorithm>

#include "stamp_source/index_codec.h"
#include "stamp_source/stamp_directory.h"

namespace curlew {
namespace {

using std::chrono::steady_clock;

constexpr std::size_t kMaxRenamedFileCount = 64;
/// Limits the requests of all the callers that wait for one watermark.
constexpr std::chrono::milliseconds kMinPollInterval{100};
constexpr std::chrono::milliseconds kMinProbeDelay{250};
constexpr std::chrono::milliseconds kMaxProbeDelay{8000};

tl::unexpected<Error> name_error(std::string_view name, const Error& error) {
  return make_failure("{}: {}", name, error.message);
}

}  // namespace

struct SourceClient::ListingCall {
  StreamInterval interval;
  AbandonmentCheck is_abandoned;
  Callback<SourceListing> callback;
  int remaining_attempt_count = 3;
  std::shared_ptr<const Snapshot> snapshot;
  StampIndex index;
  std::vector<std::int64_t> unread_pages;
  std::vector<StreamInterval> unproved_gaps;
};

struct SourceClient::RangeCall {
  StampFileId id;
  std::vector<std::string> names;
  std::size_t attempt_count = 0;
  SourceReader reader;
  SourceRead read;
  Callback<void> callback;
};

std::int64_t SourceClient::Snapshot::get_size() const {
  std::int64_t size = std::ssize(listing);
  for (const auto& [number, page] : pages) {
    size += std::ssize(page);
  }
  return size;
}

void SourceClient::list_interval(const StreamInterval& interval, std::chrono::nanoseconds max_age,
                                 const AbandonmentCheck& is_abandoned,
                                 Callback<SourceListing> callback) {
  const auto call =
      std::make_shared<ListingCall>(ListingCall{interval, is_abandoned, std::move(callback)});
  if (const std::scoped_lock lock(mutex_); snapshot_) {
    const auto age = steady_clock::now() - snapshot_->request_time;
    if (age < max_age && (snapshot_watermark_ns_ >= interval.end_ns || age < kMinPollInterval)) {
      call->snapshot = snapshot_;
    }
  }
  call->snapshot ? decode_listing(call) : read_listing(call);
}

void SourceClient::read_listing(const std::shared_ptr<ListingCall>& call) {
  reader_(
      {.name = kListingName, .is_index_file = true, .is_abandoned = call->is_abandoned},
      [this, call, request_time = steady_clock::now()](Result<std::optional<std::string>> bytes) {
        if (!bytes) {
          call->callback(name_error(kListingName, bytes.error()));
        } else if (!*bytes) {
          call->callback(make_failure("{}/{} is missing: is curlewctl publish running?",
                                      kIndexDirectoryName, kListingName));
        } else {
          call->snapshot = std::make_shared<Snapshot>(Snapshot{request_time, std::move(**bytes)});
          decode_listing(call);
        }
      });
}

void SourceClient::decode_listing(const std::shared_ptr<ListingCall>& call) {
  auto index = decode_stamp_index(view_as_bytes(call->snapshot->listing), call->interval);
  if (!index) {
    call->callback(name_error(kListingName, index.error()));
    return;
  }
  auto gaps = observer_.check_listing(source_index_, *index, call->snapshot->request_time);
  if (!gaps) {
    call->callback(tl::unexpected(gaps.error()));
    return;
  }
  call->unproved_gaps = std::move(*gaps);
  call->index = std::move(*index);
  // The caller's interval limits the number of pages.
  call->unread_pages = call->index.find_pages(call->interval, SIZE_MAX);
  read_next_page(call);
}

void SourceClient::read_next_page(const std::shared_ptr<ListingCall>& call) {
  if (call->unread_pages.empty()) {
    cache_snapshot(call->snapshot, call->index.watermark_ns);
    Result<SourceListing> listing = select_interval(call->index, call->interval);
    if (listing) {
      listing->unproved_gaps = std::move(call->unproved_gaps);
      std::ranges::copy_if(call->index.losses, std::back_inserter(listing->reindexed_losses),
                           [&call](const ListedLoss& loss) {
                             return loss.may_be_merged && loss.interval.overlaps(call->interval);
                           });
    }
    call->callback(std::move(listing));
    return;
  }
  const std::int64_t number = call->unread_pages.back();
  if (const auto page = call->snapshot->pages.find(number); page != call->snapshot->pages.end()) {
    add_page(call, page->second);
    return;
  }
  reader_(
      {.name = format_page_name(number), .is_index_file = true, .is_abandoned = call->is_abandoned},
      [this, call, number](Result<std::optional<std::string>> bytes) {
        if (!bytes) {
          call->callback(name_error(format_page_name(number), bytes.error()));
          return;
        }
        // A neighbouring page stays, because concurrent calls are for neighbouring intervals.
        const auto snapshot = std::make_shared<Snapshot>(*call->snapshot);
        std::erase_if(snapshot->pages, [number](const auto& page) {
          return page.first < number - 1 || page.first > number + 1;
        });
        call->snapshot = snapshot;
        add_page(call, snapshot->pages[number] = std::move(*bytes).value_or(""));
      });
}

void SourceClient::add_page(const std::shared_ptr<ListingCall>& call, const std::string& bytes) {
  auto page = decode_stamp_index(view_as_bytes(bytes), call->interval);
  if (page && page->version.index_id == call->index.version.index_id &&
      page->sequence_number <= call->index.sequence_number) {
    page->add_files(call->index.files);  // The listing has the newer names.
    call->index.files = std::move(page->files);
    call->unread_pages.pop_back();
    read_next_page(call);
  } else if (--call->remaining_attempt_count > 0) {
    read_listing(call);  // The page was replaced or pruned after the listing was read.
  } else {
    call->callback(make_failure("{}: {}", format_page_name(call->unread_pages.back()),
                                page            ? "the page does not match the listing"
                                : bytes.empty() ? "the page is missing"
                                                : page.error().message));
  }
}

void SourceClient::cache_snapshot(std::shared_ptr<const Snapshot> snapshot,
                                  std::int64_t watermark_ns) {
  const std::scoped_lock lock(mutex_);
  if (snapshot_ && (snapshot_ == snapshot || snapshot_->request_time > snapshot->request_time)) {
    return;
  }
  free_cache_size_ += snapshot_ ? snapshot_->get_size() : 0;
  snapshot_.reset();
  if (free_cache_size_.fetch_sub(snapshot->get_size()) < snapshot->get_size()) {
    free_cache_size_ += snapshot->get_size();
    return;
  }
  snapshot_ = std::move(snapshot);
  snapshot_watermark_ns_ = watermark_ns;
}

void SourceClient::fetch_range(const ListedFile& file, std::uint64_t offset,
                               std::span<std::byte> destination, SourceReader reader,
                               const AbandonmentCheck& is_abandoned, Callback<void> callback) {
  const StampFileId id = file.get_id();
  std::unique_lock lock(mutex_);
  const bool is_recent = std::ranges::find(renamed_files_, id) == renamed_files_.end();
  lock.unlock();
  read_range(std::make_shared<RangeCall>(RangeCall{
      .id = id,
      .names = list_possible_names(file.name, is_recent),
      .reader = std::move(reader),
      .read = {.offset = offset, .destination = destination, .is_abandoned = is_abandoned},
      .callback = std::move(callback)}));
}

void SourceClient::read_range(const std::shared_ptr<RangeCall>& call) {
  call->read.name = call->names[call->attempt_count++];
  const SourceReader& reader = call->reader ? call->reader : reader_;
  reader(call->read, [this, call](const Result<std::optional<std::string>>& result) {
    if (!result) {
      call->callback(tl::unexpected(Error{
          result.error().kind, fmt::format("{}: {}", call->read.name, result.error().message)}));
    } else if (*result) {
      if (call->attempt_count > 1 && call->attempt_count == call->names.size()) {
        const std::scoped_lock lock(mutex_);
        renamed_files_.push_front(call->id);
        renamed_files_.resize(std::min(renamed_files_.size(), kMaxRenamedFileCount));
      }
      call->callback({});
    } else if (call->attempt_count < call->names.size()) {
      read_range(call);
    } else {
      call->callback(make_input_error("{}: the file is gone", call->read.name));
    }
  });
}

void SourceClient::record_timeout() {
  std::unique_lock lock(mutex_);
  const SteadyTime now = steady_clock::now();
  if (!std::exchange(is_suspended_, true)) {
    // A first timeout may be the caller's overload. A source that answers probes but keeps timing
    // out is tried less and less often.
    probe_delay_ = now - last_timeout_time_ > 4 * kMaxProbeDelay
                       ? std::chrono::milliseconds{0}
                       : std::clamp(2 * probe_delay_, kMinProbeDelay, kMaxProbeDelay);
    next_probe_time_ = now + probe_delay_;
  }
  last_timeout_time_ = now;
  lock.unlock();
  std::ignore = check_availability();
}

Result<> SourceClient::check_availability() {
  std::unique_lock lock(mutex_);
  if (!is_suspended_) {
    return {};
  }
  if (const SteadyTime now = steady_clock::now(); !is_probing_ && now >= next_probe_time_) {
    is_probing_ = true;
    next_probe_time_ = now + kMinProbeDelay;
    lock.unlock();
    const auto is_abandoned = [now] { return steady_clock::now() > now + kMaxAbandonedReadAge; };
    // An immediate failure delays no call, so it also ends the suspension and shows its cause.
    reader_({.name = kListingName, .is_index_file = true, .is_abandoned = is_abandoned},
            [this, now](const Result<std::optional<std::string>>& result) {
              const std::scoped_lock probe_lock(mutex_);
              is_probing_ = false;
              is_suspended_ = !result && steady_clock::now() - now > kMinProbeDelay;
            });
  }
  return make_failure("the source has not answered since a request timed out");
}

}  // namespace curlew
