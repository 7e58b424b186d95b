#include "merger/slice_membership.h"

#include <algorithm>
#include <functional>

#include "merger/file_update.h"
#include "merger/name_lookup.h"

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

/// The line of an earlier host cannot speak for its replacement.
bool can_read_source(const SourceRecord& record, const StreamSource* line,
                     const MergedSource* source, const StreamInterval& slice) {
  return line != nullptr && record.accepts_line(*line, slice) &&
         line->lifetime.begin_ns >= std::max(record.get_previous_end_ns(slice),
                                             source != nullptr ? source->previous_end_ns : 0);
}

/// Returns whether the slice's host is retired, or has been replaced under its name.
bool is_host_removed(const SourceRecord& record, const StreamSource* line,
                     const MergedSource& source, const StreamInterval& slice) {
  return record.is_retired || (line != nullptr && !can_read_source(record, line, &source, slice));
}

/// Returns what the table says about a source, which has `stored` in the slice or null.
MergedSource make_member(const SourceRecord& record, const MergedSource* stored,
                         const StreamInterval& slice) {
  MergedSource member{.name = record.name,
                      .membership = {record.edit_number, get_slice_role(record, stored, slice)}};
  // A complete source of version 1 was read only within the lifetime of its line.
  if (stored == nullptr || stored->membership.edit_number != 0 ||
      stored->coverage != SourceState::kComplete) {
    member.previous_end_ns = record.get_previous_end_ns(slice);
    member.is_previous_covered = member.previous_end_ns <= slice.begin_ns;
  }
  return member;
}

/// A first revision does not wait for the events to be listed, as long as the host answers.
bool may_have_overrun(const StreamSource& line, const JobSource& progress,
                      const StreamInterval& slice, bool has_revision) {
  return line.lifetime.end_ns <= slice.begin_ns && progress.listing &&
         (get_event_end_ns(*progress.listing) > slice.begin_ns ||
          (!has_revision && progress.is_reachable));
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
  NameLookup source_lookup{std::span(manifest.sources)};
  NameLookup line_lookup(lines);
  for (const SourceRecord& record : job.table->records) {
    const MergedSource* source = source_lookup.find_element(record.name);
    MergedSource member = make_member(record, source, job.interval);
    const StreamSource* line = line_lookup.find_element(record.name);
    const JobSource* progress = can_read_source(record, line, source, job.interval)
                                    ? &job.sources[line - lines.data()]
                                    : nullptr;
    const SourceRole role =
        std::max(member.membership, source != nullptr ? source->membership : member.membership)
            .role;
    // A stored slice does not begin to wait for a host that can only change its `uncertain` flags.
    const bool is_member =
        role == SourceRole::kExpected ||
        (role == SourceRole::kAdjacent &&
         (source != nullptr || !has_revision || (progress != nullptr && progress->is_reachable))) ||
        (progress != nullptr && !record.is_retired &&
         may_have_overrun(*line, *progress, job.interval, has_revision));
    if (is_member && progress != nullptr) {
      indexes.push_back(line - lines.data());
    }
    // An edit that leaves the role and the host as they are does not rewrite the manifest.
    if (source == nullptr ? is_member
                          : source->membership.role != member.membership.role ||
                                source->previous_end_ns < member.previous_end_ns) {
      members.push_back(std::move(member));
    }
  }
  join_sources(manifest, members);
  NameLookup record_lookup{std::span(job.table->records)};
  for (MergedSource& source : manifest.sources) {
    if (const SourceRecord* record = record_lookup.find_element(source.name)) {
      std::ranges::for_each(record->rollbacks, std::bind_front(apply_rollback, std::ref(source)));
    }
  }
  return indexes;
}

bool is_own_time(const SliceJob& job, const StreamSource& line, const MergedSource& source,
                 const SourceListing& listing) {
  const SourceRecord& record = *job.table->find_record(line.name);
  const auto had_index = [&](std::int64_t time_ns) {
    return record.had_index(listing.version.index_id, time_ns);
  };
  const auto [begin_ns, end_ns] = job.interval;
  // Without a `to` in between, only the index tells a corrected `from` from a replacement.
  const bool may_be_replacement = source.membership.role == SourceRole::kExpected &&
                                  end_ns <= line.lifetime.begin_ns &&
                                  !had_index(line.lifetime.begin_ns - (end_ns - begin_ns));
  const std::int64_t previous_end_ns =
      std::max(source.previous_end_ns, record.get_previous_end_ns(job.interval));
  // The index of an earlier lifetime proves nothing about the host that has replaced it.
  return (had_index(begin_ns) && !had_index(previous_end_ns - (end_ns - begin_ns))) ||
         (!may_be_replacement && record.is_host_after(line, previous_end_ns));
}

void settle_members(const SliceJob& job, std::span<const StreamSource> lines,
                    SliceManifest& manifest, SliceOutcome& outcome) {
  NameLookup record_lookup{std::span(job.table->records)};
  NameLookup line_lookup(lines);
  for (MergedSource& source : manifest.sources) {
    const SourceRecord* record = record_lookup.find_element(source.name);
    const StreamSource* line = line_lookup.find_element(source.name);
    // A table that lacks a name is outdated, unless the name was removed before version 2.
    if (record != nullptr ? record->is_retired : source.membership.edit_number == 0) {
      source.coverage = std::max(source.coverage, SourceState::kGap);
    }
    if (source.get_state() == SourceState::kMissing &&
        (record == nullptr || !can_read_source(*record, line, &source, job.interval))) {
      outcome.lacks_unlisted_source = true;
    }
    if (record == nullptr) {
      continue;
    }
    if (is_host_removed(*record, line, source, job.interval)) {
      require_unread_bytes(source);
    }
    // Events after a `to` also refute an edit that this merger does not know yet.
    if (has_events(source) &&
        (record->is_after_lifetime(job.interval) ||
         (line != nullptr && line->lifetime.end_ns <= job.interval.begin_ns))) {
      source.membership.role = SourceRole::kExpected;
      if (record->get_role(job.interval) != SourceRole::kExpected) {
        outcome.overrun_names.push_back(source.name);
      }
    }
    if (source.coverage == SourceState::kComplete && source.version.index_id != 0 &&
        record->is_new_coverage(source.first_proof.index_id, job.interval)) {
      outcome.new_coverage.emplace_back(source.name, source.first_proof.index_id);
    }
  }
}

}  // namespace curlew
