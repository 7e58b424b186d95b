#include "merger/slice_membership.h"

#include <algorithm>
#include <functional>

#include "merger/file_update.h"

namespace curlew {
namespace {

constexpr std::int64_t kMaxEventLeadNs = 60'000'000'000;

/// Lost events count too.
bool has_events(const MergedSource& source) {
  return std::ranges::any_of(
      source.files, [](const auto& file) { return file.event_count != 0 || file.has_gap(); });
}

SourceRole get_slice_role(const SourceRecord& record, const MergedSource* source,
                          const StreamInterval& slice) {
  return source != nullptr && record.is_after_lifetime(slice) && has_events(*source)
             ? SourceRole::kExpected
             : record.get_role(slice);
}

/// Gives `source` a gap if only a listing from after `rollback` has made it complete. The gap is
/// that of a file without bytes, so that a later listing without a gap ends it.
void apply_rollback(MergedSource& source, const IndexPosition& rollback) {
  const StampFileId id = get_rollback_file_id(rollback.index_id);
  const bool is_unproved = source.first_proof.index_id == rollback.index_id &&
                           source.first_proof.watermark_ns > rollback.watermark_ns;
  if (const bool is_recorded = source.find_file(id) != nullptr; is_unproved && !is_recorded) {
    require_bytes(source.get_file(id), 1);
  } else if (!is_unproved && is_recorded) {
    clear_file_gap(source.get_file(id));
  }
}

bool can_read_source(const SourceRecord& record, const StreamSource* line,
                     const StreamInterval& slice) {
  return line != nullptr && record.accepts_line(*line, slice);
}

}  // namespace

std::int64_t get_event_end_ns(const SourceListing& listing) {
  const auto watermark_ns = std::clamp<std::int64_t>(listing.watermark_ns, 0, kStreamLimit);
  return std::min(listing.max_time_ns, watermark_ns + kMaxEventLeadNs) + kLifetimeMarginNs + 1;
}

std::vector<std::size_t> select_members(const SliceJob& job, std::span<const StreamSource> lines,
                                        bool has_revision, SliceManifest& manifest) {
  std::vector<MergedSource> members;
  std::vector<std::size_t> indexes;
  for (const SourceRecord& record : job.table->records) {
    const MergedSource* source = manifest.find_source(record.name);
    const SourceMembership membership{record.edit_number,
                                      get_slice_role(record, source, job.interval)};
    bool is_member =
        std::max(membership, source != nullptr ? source->membership : membership).role !=
        SourceRole::kExcluded;
    if (const StreamSource* line = find_source_line(lines, record.name);
        can_read_source(record, line, job.interval)) {
      const std::size_t index = line - lines.data();
      const JobSource& progress = job.sources[index];
      // A first revision does not wait for the events to be listed, as long as the host answers.
      is_member =
          is_member || (line->lifetime.end_ns <= job.interval.begin_ns && progress.listing &&
                        (get_event_end_ns(*progress.listing) > job.interval.begin_ns ||
                         (!has_revision && progress.is_reachable)));
      if (is_member) {
        indexes.push_back(index);
      }
    }
    // An edit that leaves the role as it is does not rewrite the manifest.
    if (source != nullptr ? source->membership.role != membership.role : is_member) {
      members.push_back({.name = record.name, .membership = membership});
    }
  }
  join_sources(manifest, members);
  for (MergedSource& source : manifest.sources) {
    if (const SourceRecord* record = job.table->find_record(source.name)) {
      std::ranges::for_each(record->rollbacks, std::bind_front(apply_rollback, std::ref(source)));
    }
  }
  return indexes;
}

void settle_members(const SliceJob& job, std::span<const StreamSource> lines,
                    SliceManifest& manifest, SliceOutcome& outcome) {
  for (MergedSource& source : manifest.sources) {
    const SourceRecord* record = job.table->find_record(source.name);
    // A table that lacks a name is outdated, unless the name was removed before version 2.
    if (record != nullptr ? record->is_retired : source.membership.edit_number == 0) {
      source.coverage = std::max(source.coverage, SourceState::kGap);
    }
    if (source.get_state() == SourceState::kMissing &&
        (record == nullptr ||
         !can_read_source(*record, find_source_line(lines, source.name), job.interval))) {
      outcome.lacks_unlisted_source = true;
    }
    if (record == nullptr) {
      continue;
    }
    // Events after a `to` also refute an edit that this merger does not know yet.
    if (const StreamSource* line = find_source_line(lines, source.name);
        has_events(source) &&
        (record->is_after_lifetime(job.interval) ||
         (line != nullptr && line->lifetime.end_ns <= job.interval.begin_ns))) {
      source.membership.role = SourceRole::kExpected;
      if (record->get_role(job.interval) != SourceRole::kExpected) {
        outcome.overrun_names.push_back(source.name);
      }
    }
    if (job.interval.begin_ns < record->first_covered_ns &&
        record->lifetimes.back().overlaps(job.interval) &&
        source.coverage == SourceState::kComplete && source.version.index_id != 0) {
      outcome.newly_covered_names.push_back(source.name);
    }
  }
}

}  // namespace curlew
