#include "merger/slice_update.h"

#include <algorithm>
#include <set>

#include "stamp_format/file_name.h"

namespace curlew {
namespace {

/// A manifest is rewritten for newer listing versions alone if that saves each later check this
/// many requests.
constexpr std::size_t kMinRefreshedVersionCount = 16;

std::uint64_t count_bytes_before(std::span<const ListedRange> ranges, std::uint64_t offset) {
  std::uint64_t byte_count = 0;
  for (const ListedRange& range : ranges) {
    byte_count += std::clamp(offset, range.begin_offset, range.end_offset) - range.begin_offset;
  }
  return byte_count;
}

/// Returns whether `listing` has blocks before a merged offset that were not merged. That happens
/// only if the source had a gap, and was then repaired.
bool has_skipped_blocks(const MergedSource& source, const SourceListing& listing) {
  return std::ranges::any_of(source.files, [&listing](const MergedFile& file) {
    const auto ranges = std::ranges::equal_range(
        listing.ranges, file.id, {}, [](const ListedRange& range) { return range.file.get_id(); });
    return count_bytes_before(ranges, file.end_offset) > file.byte_count;
  });
}

/// One attempt to update a slice from a fixed set of revisions.
class SliceUpdate {
 public:
  SliceUpdate(const SliceJob& job, std::span<const StreamSource> sources, SliceIo& io,
              std::vector<StoredRevision> revisions)
      : job_(job), sources_(sources), io_(io), revisions_(std::move(revisions)) {
    manifest_.interval = job.interval;
    for (const StoredRevision& revision : revisions_) {
      join_sources(manifest_, revision.manifest.sources);
      manifest_.revision = std::max(manifest_.revision, revision.manifest.revision + 1);
    }
    manifest_.revision = std::max<std::uint64_t>(manifest_.revision, 1);
  }

  /// Returns the revision whose data could not be read, or null once `outcome` is final.
  Result<const StoredRevision*> run_attempt(SliceOutcome& outcome) {
    if (revisions_.empty() && !job_.is_owner) {
      return nullptr;
    }
    const std::vector<MergeBase> bases = select_bases();
    if (job_.is_owner) {
      list_new_blocks();
    }
    const bool needs_merge = bases.size() != 1 || !blocks_.empty();
    for (const StoredRevision& revision : revisions_) {
      if (std::ranges::count(bases, &revision.manifest, &MergeBase::manifest) != 0 &&
          (needs_merge || !revision.is_local)) {
        CURLEW_ASSIGN_OR_RETURN(std::string problem, io_.load_data(revision));
        if (!problem.empty()) {
          outcome.warnings.push_back(std::move(problem));
          return &revision;
        }
      }
    }
    std::optional<MergedData> merged;
    if (needs_merge) {
      CURLEW_ASSIGN_OR_RETURN(merged, io_.merge_revision(bases, blocks_));
    }
    manifest_.data = merged ? merged->data : bases.front().manifest->data;
    record_blocks(merged);
    record_states();
    outcome.sources = std::move(outcomes_);
    outcome.was_merged = merged.has_value();
    if (needs_storing()) {
      CURLEW_RETURN_IF_ERROR(io_.store_revision(manifest_));
      outcome.stored_manifest = std::move(manifest_);
    }
    return nullptr;
  }

 private:
  /// Assigns each file to one revision that has all of it, and uses few revisions.
  std::vector<MergeBase> select_bases() const {
    const auto whole = std::ranges::find_if(revisions_, [this](const StoredRevision& revision) {
      return revision.manifest.includes_events(manifest_);
    });
    const auto candidates = whole != revisions_.end() ? std::span(whole, 1) : std::span(revisions_);
    std::vector<MergeBase> bases;
    for (const StoredRevision& candidate : candidates) {
      bases.push_back({.manifest = &candidate.manifest});
    }
    for (const MergedSource& source : manifest_.sources) {
      for (const MergedFile& file : source.files) {
        std::ranges::find_if(bases, [&](const MergeBase& base) {
          const MergedSource* base_source = base.manifest->find_source(source.name);
          const MergedFile* base_file =
              base_source != nullptr ? base_source->find_file(file.id) : nullptr;
          return base_file != nullptr && std::is_eq(base_file->compare_merged_bytes(file));
        })->files.push_back({source.name, file.id});
      }
    }
    if (bases.size() > 1) {
      std::erase_if(bases, [](const MergeBase& base) { return base.files.empty(); });
    }
    return bases;
  }

  MergedSource& get_source(std::string_view name) {
    return *std::ranges::lower_bound(manifest_.sources, name, std::less{}, &MergedSource::name);
  }

  SourceOutcome& get_outcome(std::size_t source_index) {
    return *std::ranges::lower_bound(outcomes_, source_index, {}, &SourceOutcome::source_index);
  }

  /// Ends the wait for the sources that no merger lists for this slice any more.
  void settle_unexpected_sources() {
    for (MergedSource& source : manifest_.sources) {
      if (source.coverage != SourceState::kMissing) {
        continue;
      }
      // The lifetime in a source's line states that it has no events at other times.
      bool is_listed = false;
      bool is_expected = false;
      const auto add_line = [&](const StreamSource& line) {
        is_listed |= line.name == source.name;
        is_expected |= line.name == source.name && line.lifetime.overlaps(job_.interval);
      };
      std::ranges::for_each(
          std::ranges::equal_range(sources_, source.name, {}, &StreamSource::name), add_line);
      std::ranges::for_each(job_.peer_sources, add_line);
      if (!is_expected) {
        source.coverage = is_listed ? SourceState::kComplete : SourceState::kGap;
      }
    }
  }

  /// Returns the sources of which the slice may lack something, and that are not skipped.
  std::vector<std::size_t> select_stale_sources() {
    std::vector<MergedSource> expected_sources;
    for (std::size_t index = 0; index < sources_.size(); ++index) {
      if (sources_[index].lifetime.overlaps(job_.interval)) {
        expected_sources.push_back({.name = sources_[index].name});
        outcomes_.push_back({.source_index = index});
      }
    }
    for (const StreamSource& source : job_.peer_sources) {
      if (source.lifetime.overlaps(job_.interval)) {
        expected_sources.push_back({.name = source.name});
      }
    }
    std::ranges::sort(expected_sources, {}, &MergedSource::name);
    join_sources(manifest_, expected_sources);
    std::vector<std::size_t> stale_indexes;
    for (SourceOutcome& outcome : outcomes_) {
      const MergedSource& source = get_source(sources_[outcome.source_index].name);
      const auto& [listing, is_skipped] = job_.sources[outcome.source_index];
      if (source.coverage != SourceState::kMissing &&
          !(listing && has_changed(*listing, source.version, job_.interval))) {
        outcome.version = source.version;
      } else if (!is_skipped && (!job_.is_revision_deferred || revisions_.empty())) {
        stale_indexes.push_back(outcome.source_index);
      }
    }
    return stale_indexes;
  }

  void list_new_blocks() {
    settle_unexpected_sources();
    listed_indexes_ = select_stale_sources();
    listings_ = io_.list_sources(listed_indexes_);
    for (std::size_t position = 0; position < listings_.size(); ++position) {
      const std::size_t source_index = listed_indexes_[position];
      get_outcome(source_index).was_contacted = true;
      if (!listings_[position]) {
        get_outcome(source_index).error = listings_[position].error().message;
        continue;
      }
      const MergedSource& source = get_source(sources_[source_index].name);
      SourceListing& listing = *listings_[position];
      listing.has_gap = listing.has_gap || has_skipped_blocks(source, listing);
      for (ListedRange& range : listing.ranges) {
        const MergedFile* file = source.find_file(range.file.get_id());
        range.begin_offset = std::max(range.begin_offset, file != nullptr ? file->end_offset : 0);
        if (range.begin_offset >= range.end_offset) {
          continue;
        }
        if (blocks_.empty() || blocks_.back().source_index != source_index ||
            blocks_.back().ranges.back().file.get_id() != range.file.get_id()) {
          blocks_.push_back({.source_index = source_index});
        }
        blocks_.back().ranges.push_back(std::move(range));
      }
    }
  }

  void record_blocks(const std::optional<MergedData>& merged) {
    for (const NewBlocks& blocks : blocks_) {
      const ListedRange& first_range = blocks.ranges.front();
      if (merged && blocks.end_offset > first_range.begin_offset) {
        MergedFile& file =
            get_source(sources_[blocks.source_index].name).get_file(first_range.file.get_id());
        if (file.end_offset == 0) {
          file.name = get_final_file_name(first_range.file.name);
          file.begin_offset = first_range.begin_offset;
        }
        file.end_offset = blocks.end_offset;
        file.required_end_offset = std::max(file.required_end_offset, file.end_offset);
        file.byte_count += count_bytes_before(blocks.ranges, blocks.end_offset);
      }
      if (!merged || blocks.end_offset < blocks.ranges.back().end_offset) {
        SourceOutcome& outcome = get_outcome(blocks.source_index);
        outcome.error = blocks.error.empty() ? "some blocks were not merged" : blocks.error;
        outcome.has_timed_out = outcome.has_timed_out || blocks.has_timed_out;
        if (!blocks.is_file_gone) {
          unread_indexes_.insert(blocks.source_index);
        }
      }
    }
    if (merged) {
      for (const auto& [file, event_count] : merged->event_counts) {
        get_source(file.source).get_file(file.id).event_count = event_count;
      }
    }
  }

  void record_states() {
    for (std::size_t position = 0; position < listings_.size(); ++position) {
      SourceOutcome& outcome = get_outcome(listed_indexes_[position]);
      if (!listings_[position] || unread_indexes_.contains(outcome.source_index)) {
        continue;
      }
      const SourceListing& listing = *listings_[position];
      MergedSource& source = get_source(sources_[outcome.source_index].name);
      if (!outcome.error.empty()) {
        // A listed file is gone. Without a new version, the slice gets its events if it returns.
        if (listing.watermark_ns >= job_.interval.end_ns) {
          source.coverage = std::max(source.coverage, SourceState::kGap);
        }
        continue;
      }
      for (const std::string& file_name : listing.unfinished_file_names) {
        source.add_unfinished_file(file_name);
      }
      if (listing.watermark_ns >= job_.interval.end_ns) {
        refreshed_count_ += source.version != listing.version ? 1 : 0;
        source.coverage =
            std::max(source.coverage, listing.has_gap ? SourceState::kGap : SourceState::kComplete);
        source.version = listing.version;
        outcome.version = listing.version;
      }
    }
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
    return !equal->is_local || refreshed_count_ >= kMinRefreshedVersionCount;
  }

  const SliceJob& job_;
  std::span<const StreamSource> sources_;
  SliceIo& io_;
  const std::vector<StoredRevision> revisions_;
  SliceManifest manifest_;
  std::vector<SourceOutcome> outcomes_;
  std::vector<std::size_t> listed_indexes_;
  std::vector<Result<SourceListing>> listings_;
  std::vector<NewBlocks> blocks_;
  std::set<std::size_t> unread_indexes_;  ///< The sources that have blocks which were not merged.
  std::size_t refreshed_count_ = 0;
};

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
  std::set<std::pair<std::size_t, std::uint64_t>> unreadable_data;
  while (true) {
    CURLEW_ASSIGN_OR_RETURN(RevisionList list, io.fetch_revisions());
    const std::size_t ignored_count = std::erase_if(list.revisions, [&](const auto& revision) {
      return unreadable_data.contains({revision.merger_index, revision.manifest.data.id});
    });
    outcome.needs_retry = list.has_failure || ignored_count > 0;
    std::ranges::move(list.warnings, std::back_inserter(outcome.warnings));
    SliceUpdate update(job, sources, io, std::move(list.revisions));
    CURLEW_ASSIGN_OR_RETURN(const StoredRevision* unreadable, update.run_attempt(outcome));
    if (unreadable == nullptr) {
      return outcome;
    }
    unreadable_data.emplace(unreadable->merger_index, unreadable->manifest.data.id);
  }
}

std::string get_final_file_name(const std::string& file_name) {
  std::optional<RotatedFileName> name = parse_rotated_path(file_name);
  if (!name) {
    return file_name;
  }
  name->is_open = false;
  return format_rotated_path(*name);
}

}  // namespace curlew
