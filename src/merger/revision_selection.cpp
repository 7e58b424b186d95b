#include "merger/revision_selection.h"

#include <algorithm>

namespace curlew {
namespace {

/// Returns the highest watermark of a listing from which `known` has a block that `remainder`
/// lacks.
std::optional<std::int64_t> find_lacking_watermark(const MergedSource& known,
                                                   const MergedSource& remainder) {
  std::optional<std::int64_t> watermark_ns;
  for (const MergedFile& file : known.files) {
    const MergedFile* kept = remainder.find_file(file.id);
    if (kept != nullptr ? !kept->includes_bytes(file) : file.end_offset != 0) {
      watermark_ns = std::max(watermark_ns, std::optional(file.listing_watermark_ns));
    }
  }
  return watermark_ns;
}

/// Returns the sources of `joined` as far as `current`, a part of that join, has their events.
std::vector<MergedSource> mark_lost_sources(const SliceManifest& joined,
                                            const SliceManifest& current) {
  std::vector<MergedSource> sources = joined.sources;
  for (MergedSource& source : sources) {
    const MergedSource* found = current.find_source(source.name);
    MergedSource remainder = found != nullptr ? *found : MergedSource{source.name};
    if (const auto watermark_ns = find_lacking_watermark(source, remainder)) {
      remainder.membership.role = SourceRole::kExpected;
      if (remainder.get_state() == SourceState::kComplete) {
        remainder.coverage = remainder.version_watermark_ns > *watermark_ns ? SourceState::kGap
                                                                            : SourceState::kMissing;
      }
      source = std::move(remainder);
    }
  }
  return sources;
}

void mark_all_sources(SliceManifest& manifest, SourceState max_state) {
  for (MergedSource& source : manifest.sources) {
    source.coverage = std::min(source.get_state(), max_state);
    source.membership.role = SourceRole::kExpected;
  }
}

bool has_changed_since_return(const SliceKnowledge& knowledge, const SliceTotals& totals,
                              bool is_partial) {
  const ReturnedSlice& returned = *knowledge.returned;
  const SliceManifest& joined = knowledge.joined;
  if (const std::optional<SliceManifest>& previous = knowledge.returned_manifest) {
    return !previous->includes_events(joined) || previous->get_state() != joined.get_state() ||
           (returned.is_partial && !is_partial);
  }
  return totals.event_count != returned.event_count ||
         totals.uncertain_count != returned.uncertain_count ||
         (joined.get_state() != returned.state && joined.get_state() != SourceState::kMissing);
}

}  // namespace

RevisionSelection select_revisions(SliceKnowledge& knowledge, std::vector<StoredRevision> revisions,
                                   SourceState min_state, bool has_quorum) {
  const std::optional<ReturnedSlice>& returned = knowledge.returned;
  SliceManifest current;
  SliceTotals totals;
  for (const StoredRevision& revision : revisions) {
    join_sources(current, revision.manifest.sources);
    totals = std::ranges::max(revision.manifest.data.totals, totals, {}, &SliceTotals::event_count);
  }
  join_sources(knowledge.joined, current.sources);
  const bool is_forgotten = returned && !knowledge.returned_manifest;
  const bool has_fewer_events = is_forgotten && totals.event_count < returned->event_count;
  RevisionSelection selection{
      .awaited = knowledge.joined,
      .is_partial = has_fewer_events || !current.includes_events(knowledge.joined)};
  selection.is_pending =
      !returned || ((!is_forgotten || !revisions.empty()) &&
                    has_changed_since_return(knowledge, totals, selection.is_partial));
  if (revisions.empty() && !returned) {
    // The only copy has vanished. Only the revision of its takeover can show a loss.
    mark_all_sources(selection.awaited, SourceState::kMissing);
  } else if (has_fewer_events) {
    // Without the returned manifest, only a lower count shows a loss, and not its source.
    mark_all_sources(selection.awaited, SourceState::kGap);
  } else if (selection.is_partial) {
    selection.awaited.sources = mark_lost_sources(knowledge.joined, current);
  }
  const SourceState state = selection.awaited.get_state();
  const bool takes_sealed = min_state == SourceState::kMissing;
  const bool needs_quorum = selection.is_partial || is_forgotten ||
                            (!returned && state == SourceState::kGap && !takes_sealed);
  // A source that is still missing can deliver the events again.
  const SourceState required_state =
      std::max(returned ? std::min(min_state, SourceState::kGap) : min_state,
               selection.is_partial && returned ? SourceState::kGap : SourceState::kMissing);
  if (!selection.is_pending || (needs_quorum && !has_quorum) || state < required_state) {
    return selection;
  }
  std::ranges::sort(revisions, std::greater{},
                    [](const StoredRevision& revision) { return revision.manifest.revision; });
  for (StoredRevision& revision : revisions) {
    if (revision.manifest.includes_events(current)) {
      revision.manifest.sources = selection.awaited.sources;
      selection.revisions.push_back(std::move(revision));
    }
  }
  return selection;
}

std::uint64_t count_added_events(const SliceKnowledge& knowledge, const SliceManifest& manifest) {
  const std::uint64_t event_count = manifest.data.totals.event_count;
  const std::uint64_t returned_count = knowledge.returned ? knowledge.returned->event_count : 0;
  if (!knowledge.returned_manifest || knowledge.returned->is_partial) {
    return event_count >= returned_count ? event_count - returned_count : event_count;
  }
  std::uint64_t added_count = 0;
  for (const MergedSource& source : manifest.sources) {
    const MergedSource* previous = knowledge.returned_manifest->find_source(source.name);
    for (const MergedFile& file : source.files) {
      const MergedFile* old = previous != nullptr ? previous->find_file(file.id) : nullptr;
      if (old == nullptr || !old->includes_bytes(file)) {
        added_count +=
            file.event_count - (old != nullptr && file.includes_bytes(*old) ? old->event_count : 0);
      }
    }
  }
  return added_count;
}

}  // namespace curlew
