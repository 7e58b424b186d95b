// Invariant: a published listing, with its pages, has every block that is expected before its
// watermark, or a gap for it. Whatever a later listing adds there is in its late changes.

#include "stamp_source/publisher.h"

#include <algorithm>
#include <limits>
#include <random>

#include "stamp_source/counter_placement.h"
#include "stamp_source/entry_compaction.h"
#include "stamp_source/follower_set.h"
#include "stamp_source/index_store.h"
#include "stamp_source/loss_repair.h"

namespace curlew {
namespace {

/// The listing keeps the entries of this time before the watermark, and at most twice as much.
constexpr std::int64_t kListedDurationNs = 4'000'000'000;
constexpr std::int64_t kMaxListedEntryCount = 8192;
constexpr std::size_t kMaxListedFileCount = 512;
constexpr std::size_t kMaxLateChangesPerUpdate = 4;
/// A longer time between two updates may be a rollback to a snapshot that includes the memory.
constexpr std::int64_t kMaxRunPauseNs = 5'000'000'000;
/// In updates.
constexpr std::uint64_t kCheckpointInterval = 100;
constexpr std::uint64_t kPruningInterval = 10;
/// In each update. The pages of a day take 4.5 s.
constexpr std::size_t kCheckedPageCount = 32;
constexpr std::int64_t kDayNs = 86'400'000'000'000;
/// Only its entry shows that a complete slice lacks a late event, so its page stays this long.
constexpr std::int64_t kLateEntryRetentionNs = 30 * kDayNs;
/// A page whose gap the listing cannot keep apart outlasts its files by this time, in which the
/// mergers complete the slices between the gaps.
constexpr std::int64_t kInexactPruningDelayNs = kDayNs;
constexpr const char* kCopyWarning =
    "the index is a copy, as from a backup, and may be out of date, so a new one starts";

/// Returns the times of a page's events, which may be an empty interval. A merger may still lack
/// the page's other times, as of an idle host that is cut off.
StreamInterval find_entry_interval(const StampIndex& page) {
  StreamInterval interval{INT64_MAX, INT64_MIN};
  for (const auto& [id, indexed] : page.files) {
    for (const IndexEntry& entry : indexed.entries) {
      if (entry.end_offset != 0) {  // The mark of a writer's death has no events to lose.
        interval =
            unite_intervals(interval, get_cell_interval(entry.cell_number, entry.cell_number));
      }
    }
  }
  return interval;
}

class DirectoryPublisher final : public StampPublisher {
 public:
  DirectoryPublisher(StampDirectory directory, IndexStore store)
      : directory_(std::move(directory)), store_(std::move(store)) {}

  Result<> load_state(const PublisherOptions& options) {
    CURLEW_ASSIGN_OR_RETURN(std::optional<StampIndex> listing, store_.load_listing());
    CURLEW_ASSIGN_OR_RETURN(const auto checkpoint, store_.load_checkpoint());
    if (listing && listing->boots.empty() && !store_.is_listing_copied()) {
      CURLEW_RETURN_IF_ERROR(store_.mark_original_pages(*listing));
    }
    if (listing && (store_.is_listing_copied() || store_.has_copied_page(*listing, SIZE_MAX))) {
      start_warnings_.emplace_back(kCopyWarning);
      listing.reset();
    }
    watermark_delay_ns_ = options.watermark_delay_ns;
    boot_key_ = options.boot_key;
    if (listing) {
      index_ = published_ = std::move(*listing);
      if (index_.boots.empty() && !index_.gaps.empty() &&
          index_.gaps[0].begin_ns == stamp_format::kNoTimeNs) {
        index_.start_ns = index_.gaps[0].end_ns;  // Version 2 does not store it.
      }
      // Its sync may have failed, and a second one would not write it again.
      CURLEW_RETURN_IF_ERROR(store_.save_listing(index_));
    } else {
      begin_index(options.start_ns);
    }
    // Release 0.6.0 kept the placements only here.
    for (const auto& [writer_id, position] : checkpoint.value_or(IndexCheckpoint{}).writers) {
      if (position.placement.has_value() &&
          position.placement.initial_time_ns != kOmittedEventTimeNs) {
        CURLEW_RETURN_IF_ERROR(
            store_placement(directory_.get_path(), writer_id, position.placement));
      }
    }
    followers_ = checkpoint && checkpoint->index_id == index_.version.index_id
                     ? FollowerSet(*checkpoint)
                     : FollowerSet(index_.version.index_id);
    store_.remove_other_pages(index_);
    return {};
  }

  Result<PublicationReport> update_listing(
      std::int64_t host_watermark_ns, const stamp_format::ReferencePoint& host_reference) override {
    IndexUpdate update{.index = index_,
                       .directory = directory_,
                       .boot_key = boot_key_,
                       .host_reference = host_reference,
                       .host_watermark_ns = host_watermark_ns,
                       .present_ns = add_time_offset(index_.max_time_ns, kLossMarginNs),
                       .max_watermark_ns = std::numeric_limits<std::int64_t>::max(),
                       .remaining_entry_count = kMaxListedEntryCount,
                       .warnings = std::exchange(start_warnings_, {})};
    update.load_page = [this](std::int64_t number) { return load_page(format_page_name(number)); };
    if (host_watermark_ns != stamp_format::kNoTimeNs) {
      update.present_ns = add_time_offset(host_watermark_ns, watermark_delay_ns_ + kLossMarginNs);
      update.max_watermark_ns =
          add_time_offset(host_watermark_ns, watermark_delay_ns_ + kMaxWatermarkLeadNs);
      retract_future_watermark(update);
    }
    if (has_copied_file()) {
      update.warnings.emplace_back(kCopyWarning);
      update.late_intervals.clear();
      begin_index(update.present_ns);
      store_.remove_other_pages(index_);
    }
    index_.add_boot(boot_key_, host_watermark_ns);
    index_.is_stopped = false;
    update_run(host_watermark_ns);
    CURLEW_RETURN_IF_ERROR(move_entries_to_pages(update));
    CURLEW_RETURN_IF_ERROR(directory_.scan_files());
    // A new index replaces a restored listing before it waits for the sync of every file.
    if (published_.sequence_number == 0 && !directory_.get_files().empty()) {
      update.remaining_entry_count = 0;
    }
    const std::int64_t watermark_ns = follow_writers(update);
    if (repair_.is_running() || update_count_ % kPruningInterval == 0) {
      repair_.repair_losses(update);
    }
    for (auto& [id, indexed] : index_.files) {
      indexed.normalize_entries();
    }
    update_file_names(update, index_);
    CURLEW_RETURN_IF_ERROR(update_names_in_pages(update));
    CURLEW_ASSIGN_OR_RETURN(const auto unused_page, examine_next_page(update));
    record_late_changes(std::move(update.late_intervals));
    index_.watermark_ns = std::max(index_.watermark_ns, round_watermark(watermark_ns));
    if (update.needs_directory_sync) {
      CURLEW_RETURN_IF_ERROR(sync_directory(directory_.get_path()));
    }
    limit_index_size(update, kListingName, index_);
    CURLEW_RETURN_IF_ERROR(publish_changes());
    if (unused_page) {
      store_.remove_page(*unused_page);
    }
    // Only now are the writers' gaps durable.
    followers_.remove_writers_without_files(directory_, unreachable_writers_);
    CURLEW_RETURN_IF_ERROR(
        followers_.save_checkpoint(store_, update_count_ % kCheckpointInterval == 0));
    ++update_count_;
    return PublicationReport{update.remaining_entry_count <= 0, std::move(update.warnings)};
  }

  Result<> record_stop() override {
    index_.is_stopped = true;
    return publish_changes();
  }

 private:
  Result<> publish_changes() {
    if (index_ != published_) {
      std::random_device device;
      index_.advance_sequence_number(
          std::uniform_int_distribution<std::uint32_t>(1, kMaxListingNonce)(device));
      CURLEW_RETURN_IF_ERROR(store_.save_listing(index_));
      published_ = index_;
    }
    return {};
  }

  void begin_index(std::int64_t start_ns) {
    std::random_device device;
    index_ = published_ = {};
    index_.version.index_id = std::uniform_int_distribution<std::uint64_t>(1)(device);
    index_.start_ns = start_ns;
    index_.add_gap({stamp_format::kNoTimeNs, start_ns});
    followers_ = FollowerSet(index_.version.index_id);
    repair_ = {};
    update_count_ = 0;
  }

  /// A writer stays in its directory, so after a replacement its events are in no published file.
  std::int64_t follow_writers(IndexUpdate& update) {
    const std::int64_t watermark_ns = followers_.follow_writers(update);
    if (directory_.take_replacement_flag()) {
      old_directory_writers_.merge(running_writers_);
    }
    running_writers_ = followers_.get_running_writers();
    // A copy of a running writer's files has no lock, like the files of a killed writer.
    const std::set<std::uint64_t>& dead_writers = followers_.get_newly_dead_writers();
    std::erase_if(unreachable_writers_, [&](std::uint64_t writer_id) {
      return running_writers_.contains(writer_id) || dead_writers.contains(writer_id) ||
             followers_.is_writer_closed(writer_id);
    });
    unreachable_writers_.merge(select_running_writers(dead_writers));
    // A locked registration is current, so it shows each event that this directory lacks.
    std::erase_if(old_directory_writers_, [this](std::uint64_t writer_id) {
      const auto registration = RegistrationReader::open(directory_.get_path(), writer_id);
      return followers_.is_writer_closed(writer_id) ||
             (running_writers_.contains(writer_id) && registration && registration->is_locked());
    });
    unreachable_writers_.insert(old_directory_writers_.begin(), old_directory_writers_.end());
    if (unreachable_writers_.empty()) {
      return watermark_ns;
    }
    update.warnings.push_back(fmt::format(
        "{} was replaced while a writer was running, so the watermark cannot advance; end the "
        "writers of the old directory, move their files here, and restart the publisher",
        directory_.get_path().string()));
    return stamp_format::kNoTimeNs;
  }

  /// A backup may be restored while the publisher runs. An old page lacks entries without a gap. An
  /// old listing is only replaced, but one of another index makes the mergers reject this one.
  bool has_copied_file() {
    if (published_.sequence_number == 0) {
      return false;
    }
    if (store_.is_copy(kListingName)) {
      const auto listing = store_.load_index(kListingName).value_or(std::nullopt);
      has_loaded_copy_ |= listing && listing->version.index_id != index_.version.index_id;
    }
    return std::exchange(has_loaded_copy_, false) ||
           store_.has_copied_page(index_, kCheckedPageCount);
  }

  /// Begins a run at the first update and after a pause.
  void update_run(std::int64_t host_watermark_ns) {
    if (update_count_ == 0 || host_watermark_ns > add_time_offset(run_time_ns_, kMaxRunPauseNs)) {
      std::random_device device;
      index_.add_run(std::uniform_int_distribution<std::uint32_t>(1)(device));
    }
    run_time_ns_ = host_watermark_ns != stamp_format::kNoTimeNs ? host_watermark_ns : run_time_ns_;
  }

  /// After an estimate that was far ahead, slices would otherwise be complete before their events.
  void retract_future_watermark(IndexUpdate& update) {
    if (index_.watermark_ns > update.max_watermark_ns) {
      const StreamInterval retracted{round_watermark(update.host_watermark_ns),
                                     index_.watermark_ns};
      update.late_intervals.push_back(retracted);
      update.warnings.emplace_back("the watermark was in the future, and is lowered");
      index_.watermark_ns = retracted.begin_ns;
    }
  }

  /// Gives the renamed files of the listing or a page their new names. Returns whether it has any.
  bool update_file_names(IndexUpdate& update, StampIndex& index) const {
    bool has_changed = false;
    for (auto& [id, indexed] : index.files) {
      if (const auto listed = directory_.get_files().find(id);
          listed != directory_.get_files().end() &&
          is_renamed(indexed.file.name, listed->second.name)) {
        indexed.file.name = listed->second.name;
        update.add_if_late(get_cell_interval(indexed.entries.front().cell_number,
                                             indexed.entries.back().cell_number));
        has_changed = true;
      }
    }
    return has_changed;
  }

  void limit_index_size(IndexUpdate& update, const std::string& name, StampIndex& index) const {
    if (!fit_index_file(index, index_.losses)) {
      update.warnings.push_back(
          fmt::format("{}: it has too many files for {} bytes, so no merger can read it", name,
                      kMaxIndexFileSize));
    }
  }

  /// After a start or a rename, examines all pages within a few updates, the newest first.
  Result<> update_names_in_pages(IndexUpdate& update) {
    if (directory_.take_rename_flag() || update_count_ == 0) {
      unexamined_pages_ = index_.find_pages({stamp_format::kNoTimeNs, INT64_MAX}, SIZE_MAX);
    }
    for (std::size_t count = 0; count < kCheckedPageCount && !unexamined_pages_.empty(); ++count) {
      CURLEW_RETURN_IF_ERROR(load_page_with_current_names(update, unexamined_pages_.back()));
      unexamined_pages_.pop_back();
    }
    return {};
  }

  Result<std::optional<StampIndex>> load_page_with_current_names(IndexUpdate& update,
                                                                 std::int64_t page_number) {
    const std::string name = format_page_name(page_number);
    CURLEW_ASSIGN_OR_RETURN(auto page, load_page(name));
    if (page && update_file_names(update, *page)) {
      CURLEW_RETURN_IF_ERROR(store_.save_index(name, *page));
    }
    return page;
  }

  void record_late_changes(std::vector<StreamInterval> intervals) {
    std::ranges::sort(intervals);
    std::vector<StreamInterval> changes;
    for (const StreamInterval& interval : intervals) {
      if (changes.empty() || (interval.begin_ns > changes.back().end_ns &&
                              changes.size() < kMaxLateChangesPerUpdate)) {
        changes.push_back(interval);
      }
      changes.back().end_ns = std::max(changes.back().end_ns, interval.end_ns);
    }
    for (const StreamInterval& interval : changes) {
      index_.add_late_change(interval);
    }
  }

  /// Returns the first cell whose entries stay in the listing, or std::nullopt if all do.
  [[nodiscard]] std::optional<std::int64_t> choose_first_listed_cell() const {
    std::int64_t entry_count = 0;
    std::int64_t min_cell = std::numeric_limits<std::int64_t>::max();
    for (const auto& [id, indexed] : index_.files) {
      entry_count += std::ssize(indexed.entries);
      min_cell = std::min(min_cell, indexed.entries.front().cell_number);
    }
    if (entry_count > kMaxListedEntryCount || index_.files.size() > kMaxListedFileCount) {
      return std::numeric_limits<std::int64_t>::max();
    }
    const auto get_earlier_cell = [this](std::int64_t duration_ns) {
      return get_cell_number(add_time_offset(index_.watermark_ns, -duration_ns));
    };
    return min_cell < get_earlier_cell(2 * kListedDurationNs)
               ? std::optional(get_earlier_cell(kListedDurationNs))
               : std::nullopt;
  }

  /// Returns std::nullopt if the page is missing, damaged or a copy.
  Result<std::optional<StampIndex>> load_page(const std::string& name) {
    CURLEW_ASSIGN_OR_RETURN(auto page, store_.load_index(name));
    if (page && (store_.is_copy(name) || page->version.index_id != index_.version.index_id)) {
      has_loaded_copy_ = true;
      page.reset();
    }
    return page;
  }

  /// Only published entries move, so a page never has more than the latest listing and its pages.
  Result<> move_entries_to_pages(IndexUpdate& update) {
    const std::optional<std::int64_t> first_listed_cell = choose_first_listed_cell();
    if (!first_listed_cell) {
      return {};
    }
    std::map<std::int64_t, StampIndex> additions;
    for (auto& [id, indexed] : index_.files) {
      const auto end = std::ranges::lower_bound(indexed.entries, *first_listed_cell, {},
                                                &IndexEntry::cell_number);
      for (const auto& entry : std::span(indexed.entries.begin(), end)) {
        StampIndex& addition = additions[get_page_number(entry.cell_number)];
        addition.files.try_emplace(id, IndexedFile{indexed.file})
            .first->second.entries.push_back(entry);
        if (entry.end_offset != 0 &&
            index_.has_late_change(get_cell_interval(entry.cell_number, entry.cell_number))) {
          addition.watermark_ns = add_time_offset(index_.watermark_ns, kLateEntryRetentionNs);
        }
        index_.paged_end_ns =
            std::max(index_.paged_end_ns, get_cell_interval(0, entry.cell_number).end_ns);
      }
      indexed.entries.erase(indexed.entries.begin(), end);
    }
    std::erase_if(index_.files, [](const auto& entry) { return entry.second.entries.empty(); });
    for (const auto& [page_number, addition] : additions) {
      const std::string name = format_page_name(page_number);
      std::optional<StampIndex> page = StampIndex{.version = {index_.version.index_id}};
      if (index_.has_page(page_number)) {
        CURLEW_ASSIGN_OR_RETURN(page, load_page(name));
      }
      if (!page) {
        // The gap must be published before a page that lacks the entries.
        update.warnings.push_back(name + ": the page is damaged, so the stream has a gap");
        update.add_gap(get_page_interval(page_number));
        index_.remove_page(page_number);
        index_.add_files(addition.files);
        continue;
      }
      page->sequence_number = index_.sequence_number;
      page->watermark_ns = std::max(page->watermark_ns, addition.watermark_ns);
      page->add_files(addition.files);
      limit_index_size(update, name, *page);
      CURLEW_RETURN_IF_ERROR(store_.save_index(name, *page));
      index_.add_page(page_number);
    }
    return {};
  }

  /// Examines one page after another. Updates its files' names, or replaces an old one whose files
  /// are all gone by a gap, and returns its number.
  Result<std::optional<std::int64_t>> examine_next_page(IndexUpdate& update) {
    // An unreadable file is not known to be gone.
    if (update_count_ % kPruningInterval != 0 || !directory_.get_problems().empty()) {
      return std::nullopt;
    }
    const std::vector<std::int64_t> numbers =
        index_.find_pages({pruning_time_ns_, index_.watermark_ns}, 1);
    pruning_time_ns_ =
        numbers.empty() ? stamp_format::kNoTimeNs : get_page_interval(numbers[0]).end_ns;
    if (numbers.empty()) {
      return std::nullopt;
    }
    CURLEW_ASSIGN_OR_RETURN(auto page, load_page_with_current_names(update, numbers[0]));
    // A gap in the place of the page would outlast the repair of a loss.
    const auto awaits_repair = [interval = get_page_interval(numbers[0])](const ListedLoss& loss) {
      return loss.begin_offset != 0 &&
             interval.overlaps({add_time_offset(loss.interval.begin_ns, -kLossMarginNs),
                                add_time_offset(loss.interval.end_ns, kLossMarginNs)});
    };
    if (pruning_time_ns_ > std::min(index_.watermark_ns, index_.paged_end_ns) ||
        (page && page->watermark_ns > index_.watermark_ns) ||
        (page && std::ranges::any_of(index_.losses, awaits_repair)) ||
        (page && std::ranges::any_of(page->files, [this](const auto& entry) {
           return directory_.get_files().contains(entry.first);
         }))) {
      return std::nullopt;
    }
    const StreamInterval gap = page ? find_entry_interval(*page) : get_page_interval(numbers[0]);
    if (page && page->watermark_ns == stamp_format::kNoTimeNs && !index_.has_space_for_gap(gap)) {
      page->watermark_ns = add_time_offset(index_.watermark_ns, kInexactPruningDelayNs);
      CURLEW_RETURN_IF_ERROR(store_.save_index(format_page_name(numbers[0]), *page));
      return std::nullopt;
    }
    index_.remove_page(numbers[0]);
    index_.add_gap(gap);
    return numbers[0];
  }

  StampDirectory directory_;
  IndexStore store_;
  StampIndex index_;
  StampIndex published_;
  FollowerSet followers_{0};
  LossRepair repair_;
  std::vector<std::int64_t> unexamined_pages_;
  std::vector<std::string> start_warnings_;
  bool has_loaded_copy_ = false;
  std::set<std::uint64_t> running_writers_;  ///< In the previous update, also of an earlier index.
  /// They were running when the directory was replaced, and neither their last block nor a
  /// locked registration has been seen since.
  std::set<std::uint64_t> old_directory_writers_;
  /// Those, and the writers that look dead here but had a lock in another directory.
  std::set<std::uint64_t> unreachable_writers_;
  std::uint64_t boot_key_ = 0;
  std::int64_t watermark_delay_ns_ = 0;
  std::int64_t run_time_ns_ = stamp_format::kNoTimeNs;  ///< The host's last watermark.
  std::uint64_t update_count_ = 0;
  std::int64_t pruning_time_ns_ = stamp_format::kNoTimeNs;
};

}  // namespace

Result<std::unique_ptr<StampPublisher>> StampPublisher::open(const std::filesystem::path& directory,
                                                             const PublisherOptions& options) {
  CURLEW_ASSIGN_OR_RETURN(IndexStore store, IndexStore::open(directory));
  auto publisher = std::make_unique<DirectoryPublisher>(
      StampDirectory(directory, options.change_detection), std::move(store));
  CURLEW_RETURN_IF_ERROR(publisher->load_state(options));
  return publisher;
}

}  // namespace curlew
