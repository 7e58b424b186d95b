#include "merger/slice_update.h"

#include <algorithm>
#include <map>
#include <set>

#include "merger/base_selection.h"
#include "merger/block_selector.h"
#include "merger/file_update.h"
#include "merger/layer_history.h"
#include "merger/name_lookup.h"
#include "merger/slice_membership.h"

namespace curlew {
namespace {

/// A manifest is rewritten for newer listing versions alone if that saves each later check this
/// many requests.
constexpr std::size_t kMinRefreshedVersionCount = 16;

/// What the earlier attempts of a job could not read.
struct FailedInputs {
  /// By the merger's index and SliceData::id: the problem, until it is reported.
  std::map<std::pair<std::size_t, std::uint64_t>, std::string> data;
  ReplacementFailures replaced_files;
};

bool overlaps_gap(const StreamInterval& slice, const SourceListing& listing,
                  std::int64_t accepted_end_ns) {
  return std::ranges::any_of(listing.unproved_gaps, [&](const StreamInterval& gap) {
    return gap.end_ns > accepted_end_ns && gap.overlaps(slice);
  });
}

/// One attempt to update a slice from a fixed set of revisions.
class SliceUpdate {
 public:
  SliceUpdate(const SliceJob& job, std::span<const StreamSource> sources, SliceIo& io,
              std::vector<StoredRevision> revisions, FailedInputs& failed_inputs)
      : job_(job),
        sources_(sources),
        io_(io),
        revisions_(std::move(revisions)),
        failed_inputs_(failed_inputs) {
    manifest_.interval = job.interval;
    for (const StoredRevision& revision : revisions_) {
      join_sources(manifest_, revision.manifest.sources);
      manifest_.revision = std::max(manifest_.revision, revision.manifest.revision + 1);
    }
    manifest_.revision = std::max<std::uint64_t>(manifest_.revision, 1);
  }

  /// Leaves a gap for each event of `lost` that no other revision or source has.
  void require_events(const SliceManifest& lost) {
    std::vector<MergedSource> sources;
    for (const MergedSource& source : lost.sources) {
      sources.push_back({.name = source.name, .membership = source.membership});
      for (const MergedFile& file : source.files) {
        if (file.event_count != 0 || file.has_gap()) {
          sources.back().files.push_back(
              {.id = file.id,
               .name = file.name,
               .required_end_offset = file.has_gap() ? file.required_end_offset : file.end_offset});
        }
      }
    }
    has_lost_manifest_ = true;
    join_sources(manifest_, sources);
    manifest_.revision = std::max(manifest_.revision, lost.revision + 1);
  }

  /// Returns false if an input has failed, so that another attempt must do without it.
  Result<bool> run_attempt(SliceOutcome& outcome) {
    if (revisions_.empty() && !job_.is_owner) {
      return true;
    }
    if (job_.is_owner) {
      list_new_blocks();
    }
    bases_ = select_bases(revisions_, manifest_, !blocks_.empty());
    omit_replaced_files();
    const bool needs_merge = bases_.size() != 1 || !blocks_.empty();
    if (Result<bool> is_loaded = load_bases(needs_merge); is_loaded != true) {
      return is_loaded;
    }
    std::optional<MergedData> merged;
    if (needs_merge) {
      CURLEW_ASSIGN_OR_RETURN(merged, io_.merge_revision(bases_, blocks_));
    }
    if (!check_replaced_files(merged.has_value())) {
      return false;
    }
    record_layers(merged);
    record_blocks(merged);
    for (std::size_t position = 0; position < listings_.size(); ++position) {
      if (listings_[position]) {
        record_listing(get_outcome(listed_indexes_[position]), *listings_[position]);
      }
    }
    if (job_.is_owner) {
      settle_members(job_, sources_, manifest_, outcome);
      outcome.has_new_gap = has_new_gap();
      std::ranges::for_each(outcomes_, std::bind_front(&SliceUpdate::end_needless_wait, this));
    }
    outcome.sources = std::move(outcomes_);
    outcome.was_merged = merged.has_value();
    if (merged) {
      const std::vector<SliceData>& kept = merged->lower_layers;
      outcome.merged_event_count =
          merged->data.totals.event_count - (kept.empty() ? 0 : kept.back().totals.event_count);
    }
    if (needs_storing()) {
      CURLEW_RETURN_IF_ERROR(io_.store_revision(manifest_));
      outcome.stored_manifest = std::move(manifest_);
    }
    return true;
  }

 private:
  /// Returns false if the data of one cannot be read.
  Result<bool> load_bases(bool needs_merge) {
    for (const StoredRevision& revision : revisions_) {
      if (std::ranges::count(bases_, &revision.manifest, &MergeBase::manifest) != 0 &&
          (needs_merge || !revision.is_local || has_lost_manifest_)) {
        CURLEW_ASSIGN_OR_RETURN(std::string problem, io_.load_data(revision));
        if (!problem.empty()) {
          failed_inputs_.data[{revision.merger_index, revision.manifest.data.id}] =
              std::move(problem);
          return false;
        }
      }
    }
    return true;
  }

  /// A file that is merged again from its start comes from no base.
  void omit_replaced_files() {
    for (const NewBlocks& blocks : blocks_) {
      if (const StampFileId id = blocks.ranges.front().file.get_id(); replaced_ends_.contains(id)) {
        for (MergeBase& base : bases_) {
          std::erase(base.files, SourceFileKey{blocks.source_name, id});
        }
      }
    }
  }

  MergedSource& get_source(std::string_view name) {
    return *std::ranges::lower_bound(manifest_.sources, name, std::less{}, &MergedSource::name);
  }

  SourceOutcome& get_outcome(std::size_t source_index) {
    return *std::ranges::lower_bound(outcomes_, source_index, {}, &SourceOutcome::source_index);
  }

  /// Returns whether a listing may add something to `source`.
  bool is_stale(const MergedSource& source, const SourceListing* listing) const {
    if (source.coverage == SourceState::kMissing ||
        std::ranges::any_of(source.files, &MergedFile::has_gap)) {
      return true;
    }
    if (listing == nullptr) {
      return false;
    }
    // An unproved gap ends without a change on the host.
    const auto follows_slice = [this](const HostBoot& boot) {
      return boot.unclosed_watermark_ns != stamp_format::kNoTimeNs &&
             boot.first_watermark_ns > job_.interval.begin_ns;
    };
    return has_changed(*listing, source.version, job_.interval) ||
           (source.coverage == SourceState::kGap &&
            std::ranges::any_of(listing->boots, follows_slice) &&
            !overlaps_gap(job_.interval, *listing, job_.table->accepted_reboot_end_ns));
  }

  /// Returns the sources of which the slice may lack something, and that are not skipped.
  std::vector<std::size_t> select_stale_sources() {
    std::vector<std::size_t> stale_indexes;
    const std::vector<std::size_t> member_indexes =
        select_members(job_, sources_, !revisions_.empty(), manifest_);
    outcomes_.reserve(member_indexes.size());
    NameLookup lookup{std::span(manifest_.sources)};
    for (const std::size_t index : member_indexes) {
      SourceOutcome& outcome = outcomes_.emplace_back(SourceOutcome{.source_index = index});
      const MergedSource& source = *lookup.find_element(sources_[index].name);
      outcome.is_complete = source.get_state() == SourceState::kComplete;
      if (!is_stale(source, job_.sources[index].listing.get())) {
        outcome.version = source.version;
      } else if (!job_.sources[index].is_skipped &&
                 (!job_.is_revision_deferred || revisions_.empty())) {
        stale_indexes.push_back(index);
      }
    }
    return stale_indexes;
  }

  void list_new_blocks() {
    listed_indexes_ = select_stale_sources();
    listings_ = io_.list_sources(listed_indexes_);
    BlockSelector selector(manifest_, listings_, failed_inputs_.replaced_files);
    for (std::size_t position = 0; position < listings_.size(); ++position) {
      SourceOutcome& outcome = get_outcome(listed_indexes_[position]);
      outcome.was_contacted = true;
      // The table can arrive before the observations that would reject the listing.
      if (listings_[position] &&
          std::ranges::count(
              job_.table->find_record(sources_[outcome.source_index].name)->rollbacks,
              listings_[position]->version.index_id, &IndexPosition::index_id) != 0) {
        listings_[position] = make_input_error("a merger has detected a rollback of its index");
      }
      if (!listings_[position]) {
        outcome.error = listings_[position].error().message;
        continue;
      }
      SourceListing& listing = *listings_[position];
      std::ranges::copy(listing.reindexed_losses, std::back_inserter(listing.losses));
      outcome.error = selector.select_blocks(outcome.source_index,
                                             sources_[outcome.source_index].name, listing);
      if (!outcome.error.empty()) {
        unread_indexes_.insert(outcome.source_index);
      }
    }
    blocks_ = std::move(selector.blocks);
    replaced_ends_ = std::move(selector.replaced_ends);
  }

  /// Returns whether each file that was merged from its start has reached its previous end.
  bool check_replaced_files(bool is_merged) {
    const std::size_t previous_count = failed_inputs_.replaced_files.size();
    for (const NewBlocks& blocks : blocks_) {
      if (const auto replaced = replaced_ends_.find(blocks.ranges.front().file.get_id());
          replaced != replaced_ends_.end() &&
          (!is_merged || blocks.end_offset < replaced->second)) {
        failed_inputs_.replaced_files.emplace(
            replaced->first, ReplacementFailure{describe_error(blocks), blocks.is_absent});
      }
    }
    return failed_inputs_.replaced_files.size() == previous_count;
  }

  static std::string describe_error(const NewBlocks& blocks) {
    return blocks.error.empty() ? "some blocks were not merged" : blocks.error;
  }

  /// Precedes record_blocks().
  void record_layers(const std::optional<MergedData>& merged) {
    manifest_.data = merged ? merged->data : bases_.front().manifest->data;
    manifest_.lower_layers = merged ? merged->lower_layers : bases_.front().manifest->lower_layers;
    if (!merged) {
      manifest_.earlier_files = bases_.front().manifest->earlier_files;
    } else if (!merged->lower_layers.empty()) {
      std::vector<EarlierFile> changed_files;
      for (const NewBlocks& blocks : blocks_) {
        const StampFileId id = blocks.ranges.front().file.get_id();
        if (blocks.end_offset > blocks.ranges.front().begin_offset) {
          changed_files.push_back(
              {blocks.source_name, get_source(blocks.source_name).get_file(id)});
        }
      }
      manifest_.earlier_files = list_earlier_files(
          *bases_.front().manifest, merged->lower_layers.size(), std::move(changed_files));
    }
  }

  void record_blocks(const std::optional<MergedData>& merged) {
    for (const NewBlocks& blocks : blocks_) {
      const StampFileId id = blocks.ranges.front().file.get_id();
      if (merged && blocks.end_offset > blocks.ranges.front().begin_offset) {
        MergedFile& file = get_source(blocks.source_name).get_file(id);
        if (replaced_ends_.contains(id)) {
          file = {.id = id,
                  .required_end_offset = file.required_end_offset,
                  .checked_end_offset = file.checked_end_offset,
                  .unread_end_offset = file.unread_end_offset};
        }
        add_merged_blocks(file, blocks.ranges, blocks.end_offset, blocks.losses);
        file.listing_watermark_ns = blocks.listing_watermark_ns;
      }
      if (!merged || blocks.end_offset < blocks.ranges.back().end_offset) {
        SourceOutcome& outcome = get_outcome(blocks.source_index);
        outcome.error = describe_error(blocks);
        outcome.has_timed_out = outcome.has_timed_out || blocks.has_timed_out;
        record_unmerged_blocks(blocks);
      }
    }
    if (merged) {
      NameLookup lookup{std::span(manifest_.sources)};
      for (const auto& [file, event_count] : merged->event_counts) {
        lookup.find_element(file.source)->get_file(file.id).event_count = event_count;
      }
    }
  }

  void record_unmerged_blocks(const NewBlocks& blocks) {
    MergedSource& source = get_source(sources_[blocks.source_index].name);
    // A complete slice cannot wait, because the publisher may prune the only trace of the file.
    const bool is_lost =
        blocks.is_file_gone || (blocks.is_absent && source.get_state() == SourceState::kComplete);
    if (!is_lost) {
      unread_indexes_.insert(blocks.source_index);
    }
    if (is_lost ||
        (source.coverage == SourceState::kComplete && source.name == blocks.source_name)) {
      const ListedFile& listed = blocks.ranges.front().file;
      const std::uint64_t end_offset = blocks.ranges.back().end_offset;
      MergedFile& file = source.get_file(listed.get_id());
      file.name = file.name.empty() ? get_final_file_name(listed.name) : file.name;
      if (is_lost) {
        require_bytes(file, end_offset);
      } else {
        file.unread_end_offset = std::max(file.unread_end_offset, end_offset);
      }
    }
  }

  void record_listing(SourceOutcome& outcome, const SourceListing& listing) {
    const StreamSource& line = sources_[outcome.source_index];
    MergedSource& source = get_source(line.name);
    for (const ListedLoss& loss : listing.losses) {
      if (!loss.may_be_merged) {
        require_bytes(source.get_file(loss.file_id), loss.end_offset);
      }
    }
    if (unread_indexes_.contains(outcome.source_index)) {
      return;
    }
    const bool has_passed = listing.watermark_ns >= job_.interval.end_ns;
    const bool has_gap = listing.has_gap || !is_own_time(job_, line, source, listing) ||
                         overlaps_gap(job_.interval, listing, job_.table->accepted_reboot_end_ns);
    if (has_passed && source.coverage != SourceState::kComplete) {
      source.coverage = has_gap ? SourceState::kGap : SourceState::kComplete;
      if (!has_gap) {
        source.first_proof = {listing.watermark_ns, listing.version.index_id};
      }
    }
    if (!outcome.error.empty()) {
      return;  // A file is gone. Without a new version, the slice gets its events if it returns.
    }
    for (const std::string& file_name : listing.unfinished_file_names) {
      source.add_unfinished_file(file_name);
    }
    if (has_passed) {
      if (source.version != listing.version) {
        ++refreshed_count_;
        has_refreshed_gap_ = has_refreshed_gap_ || has_gap;
      }
      source.version = listing.version;
      source.version_watermark_ns = listing.watermark_ns;
      outcome.version = listing.version;
      require_unread_bytes(source);
      for (MergedFile& file : source.files) {
        if (!has_gap && file.id != get_rollback_file_id(listing.version.index_id)) {
          clear_file_gap(file);
        }
      }
    }
  }

  /// The slice does not wait for a source that it has read only as a precaution.
  void end_needless_wait(SourceOutcome& outcome) {
    if (outcome.version) {
      return;
    }
    const MergedSource& source = get_source(sources_[outcome.source_index].name);
    if (const auto& listing = job_.sources[outcome.source_index].listing;
        source.membership.role == SourceRole::kExcluded && source.files.empty() && listing &&
        get_event_end_ns(*listing) <= job_.interval.begin_ns) {
      outcome.version = listing->version;
    }
  }

  /// Returns whether a source has a gap that no revision had.
  [[nodiscard]] bool has_new_gap() const {
    return std::ranges::any_of(manifest_.sources, [this](const MergedSource& source) {
      return source.get_state() == SourceState::kGap &&
             std::ranges::none_of(revisions_, [&source](const StoredRevision& revision) {
               const MergedSource* earlier = revision.manifest.find_source(source.name);
               return earlier != nullptr && earlier->get_state() == SourceState::kGap;
             });
    });
  }

  /// Also gives the manifest the number of an equal revision.
  bool needs_storing() {
    const auto equal = std::ranges::find_if(revisions_, [this](const StoredRevision& revision) {
      return revision.manifest.data == manifest_.data &&
             revision.manifest.includes_revision(manifest_);
    });
    if (equal == revisions_.end()) {
      return true;
    }
    manifest_.revision = equal->manifest.revision;
    return !equal->is_local || has_lost_manifest_ || has_refreshed_gap_ ||
           refreshed_count_ >= kMinRefreshedVersionCount;
  }

  const SliceJob& job_;
  std::span<const StreamSource> sources_;
  SliceIo& io_;
  const std::vector<StoredRevision> revisions_;
  FailedInputs& failed_inputs_;
  SliceManifest manifest_;
  std::vector<MergeBase> bases_;
  std::vector<SourceOutcome> outcomes_;
  std::vector<std::size_t> listed_indexes_;
  std::vector<Result<SourceListing>> listings_;
  std::vector<NewBlocks> blocks_;
  std::map<StampFileId, std::uint64_t> replaced_ends_;  ///< Of the files that are merged again.
  std::set<std::size_t> unread_indexes_;  ///< The sources that have blocks which were not merged.
  std::size_t refreshed_count_ = 0;
  /// A reader may be waiting for events that this listing no longer has.
  bool has_refreshed_gap_ = false;
  bool has_lost_manifest_ = false;  ///< A local revision is then only its lowest layers.
};

/// Adds the most layers of the lost local revision that have not failed.
void add_intact_layers(RevisionList& list, const SliceManifest& lost,
                       const FailedInputs& failed_inputs) {
  constexpr std::size_t kLocalIndex = SIZE_MAX;
  for (std::size_t count = lost.lower_layers.size(); count > 0; --count) {
    if (!failed_inputs.data.contains({kLocalIndex, lost.lower_layers[count - 1].id})) {
      list.revisions.insert(list.revisions.begin(),
                            {kLocalIndex, true, truncate_layers(lost, count)});
      return;
    }
  }
}

}  // namespace

bool has_changed(const SourceListing& listing, const ListingVersion& version,
                 const StreamInterval& interval) {
  return listing.version.index_id != version.index_id ||
         std::ranges::any_of(listing.late_changes, [&](const LateChange& change) {
           return change.number > version.late_change_count && change.interval.overlaps(interval);
         });
}

Result<SliceOutcome> update_slice(const SliceJob& job, std::span<const StreamSource> sources,
                                  SliceIo& io) {
  SliceOutcome outcome;
  // A peer may just have replaced the data that could not be read, so each attempt starts again.
  FailedInputs failed_inputs;
  for (bool is_finished = false; !is_finished;) {
    CURLEW_ASSIGN_OR_RETURN(RevisionList list, io.fetch_revisions());
    const std::size_t ignored_count = std::erase_if(list.revisions, [&](const auto& revision) {
      const auto failure =
          failed_inputs.data.find({revision.merger_index, revision.manifest.data.id});
      if (failure == failed_inputs.data.end()) {
        return false;
      }
      if (!failure->second.empty()) {
        outcome.warnings.push_back(std::exchange(failure->second, {}));
      }
      if (revision.is_local) {
        list.lost_manifest = revision.manifest;
      }
      return true;
    });
    outcome.needs_retry = list.has_failure || ignored_count > 0;
    std::ranges::move(list.warnings, std::back_inserter(outcome.warnings));
    if (list.lost_manifest) {
      add_intact_layers(list, *list.lost_manifest, failed_inputs);
    }
    SliceUpdate update(job, sources, io, std::move(list.revisions), failed_inputs);
    if (list.lost_manifest) {
      update.require_events(*list.lost_manifest);
    }
    CURLEW_ASSIGN_OR_RETURN(is_finished, update.run_attempt(outcome));
  }
  return outcome;
}

}  // namespace curlew
