#pragma once

#include <gtest/gtest.h>

#include <algorithm>
#include <cstdlib>
#include <sstream>

#include "stream_model.h"

namespace curlew::stream_model {

inline constexpr std::int64_t kFaultTickCount = 300;
inline constexpr SliceRange kSlices{kFirstSlice,
                                    kFirstSlice + kFaultTickCount* kTickNs / kGrid.length_ns};

/// What the runs have exercised.
struct Coverage {
  std::size_t sealed_count = 0;
  std::size_t join_count = 0;
  std::size_t inherited_deletion_count = 0;
  std::size_t takeover_count = 0;
  std::size_t fall_count = 0;  ///< From complete to gap.
  std::size_t recovery_count = 0;
  std::size_t final_gap_count = 0;
  std::size_t expiry_count = 0;
  std::size_t delegation_count = 0;
  std::size_t resumption_count = 0;  ///< Starts from a checkpoint.
};

/// Stops at the first failure. CURLEW_MODEL_SEEDS=FIRST,COUNT selects other seeds.
void for_each_seed(std::uint32_t seed_count, const auto& run_seed) {
  std::uint32_t first_seed = 0;
  if (const char* text = std::getenv("CURLEW_MODEL_SEEDS")) {
    char separator = 0;
    std::istringstream(text) >> first_seed >> separator >> seed_count;
  }
  for (std::uint32_t seed = first_seed;
       seed < first_seed + seed_count && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    run_seed(seed);
  }
}

/// Has every event that was ever written, and checks revisions against them.
class GroundTruth {
 protected:
  explicit GroundTruth(Coverage& coverage) : coverage_(coverage) {}

  /// Calls `visit(key, source, file, offset)` for each event of `interval`.
  void visit_events(const StreamInterval& interval, const auto& visit) const {
    for (const Source& source : sources_) {
      for (std::uint64_t file_index = 0; file_index < source.files.size(); ++file_index) {
        const File& file = source.files[file_index];
        for (std::uint64_t offset = 1; offset <= file.blocks.size(); ++offset) {
          if (const auto time_ns = file.blocks[offset - 1].time_ns;
              interval.overlaps({time_ns, time_ns + 1})) {
            visit(SourceFileKey{source.name, {source.writer_id, file_index}}, source, file, offset);
          }
        }
      }
    }
  }

  static bool has_block(const SliceManifest& manifest, const SourceFileKey& key,
                        std::uint64_t offset) {
    const MergedSource* source = manifest.find_source(key.source);
    const MergedFile* file = source != nullptr ? source->find_file(key.id) : nullptr;
    return file != nullptr && offset < file->end_offset &&
           std::ranges::none_of(file->skipped_ranges, [offset](const FileByteRange& range) {
             return range.overlaps({offset, offset + 1});
           });
  }

  /// No merger can expect the event before the host has listed it.
  static bool is_unannounced(const Source& source, const Block& block) {
    return block.is_late || block.time_ns >= source.declared_end_ns;
  }

  /// The invariant: the events are those of the manifest's ranges, and no state is too high.
  void check_revision(const SliceManifest& manifest) {
    Events expected;
    std::map<SourceFileKey, std::uint64_t> counts;
    visit_events(manifest.interval,
                 [&](const auto& key, const Source& source, const File& file, auto offset) {
                   const MergedSource* merged = manifest.find_source(key.source);
                   if (has_block(manifest, key, offset)) {
                     expected.emplace(key, offset);
                     ++counts[key];
                     coverage_.inherited_deletion_count += file.is_deleted ? 1 : 0;
                   } else if (merged == nullptr || merged->get_state() == SourceState::kComplete) {
                     EXPECT_TRUE(is_unannounced(source, file.blocks[offset - 1]))
                         << "a complete source lacks an event";
                   }
                 });
    EXPECT_EQ(data_[manifest.data.id], expected);
    for (const Source& source : sources_) {
      const MergedSource* merged = manifest.find_source(source.name);
      if (manifest.interval.overlaps({source.lifetime.begin_ns, source.declared_end_ns})) {
        ASSERT_NE(merged, nullptr);
        EXPECT_TRUE(merged->get_state() == SourceState::kMissing ||
                    (merged->get_state() == SourceState::kGap && source.is_destroyed) ||
                    source.listing.watermark_ns >= manifest.interval.end_ns);
      }
    }
    for (const MergedSource& source : manifest.sources) {
      for (const MergedFile& file : source.files) {
        EXPECT_EQ(file.event_count, (counts[{source.name, file.id}]));
      }
    }
    coverage_.sealed_count += manifest.get_state() == SourceState::kMissing ? 1 : 0;
  }

  /// A merger with an old disk can miss a host's `to`, and then expects it until its replacement.
  StreamInterval get_unproved_time(const Source& destroyed) const {
    StreamInterval time{destroyed.index_start_ns, destroyed.lifetime.end_ns};
    for (const Source& source : sources_) {
      if (loses_disks_ && source.name == destroyed.name) {
        time.end_ns = std::max(time.end_ns, source.lifetime.begin_ns);
      }
    }
    return time;
  }

  /// A slice that has lost nothing is complete, and a complete one has every event once.
  void check_final_revisions() {
    const auto merger_count = static_cast<std::uint32_t>(mergers_.size());
    for (std::int64_t slice = slices_.begin; slice < slices_.end && retention_ns_ == kStreamLimit;
         ++slice) {
      const StreamInterval interval = kGrid.get_interval(slice);
      for (std::uint32_t rank = 0; rank < std::min(copy_count_, merger_count); ++rank) {
        const Disk& disk = mergers_[get_preferred_merger(slice, rank, merger_count)].disk;
        ASSERT_TRUE(disk.manifests.contains(slice)) << "slice " << slice << ", rank " << rank;
        const SliceManifest& manifest = disk.manifests.at(slice);
        bool has_loss = std::ranges::any_of(sources_, [&](const Source& source) {
          // A new index after a corrected `from` looks like a replacement.
          return (source.is_destroyed && interval.overlaps(get_unproved_time(source))) ||
                 (source.is_reindexed && source.has_corrected_from &&
                  interval.overlaps({source.index_start_ns, source.lifetime.begin_ns}));
        });
        Events expected;
        visit_events(
            interval, [&](const auto& key, const Source& source, const File& file, auto offset) {
              const Block& block = file.blocks[offset - 1];
              has_loss = has_loss || block.is_lost;
              if (!source.is_destroyed || !block.is_late || has_block(manifest, key, offset)) {
                expected.emplace(key, offset);
              }
            });
        if (has_loss && manifest.get_state() == SourceState::kGap) {
          ++coverage_.final_gap_count;
          continue;
        }
        ASSERT_EQ(manifest.get_state(), SourceState::kComplete) << slice;
        ASSERT_EQ(data_[manifest.data.id], expected) << slice;
      }
    }
  }

  Coverage& coverage_;
  std::vector<Source> sources_;
  std::vector<Merger> mergers_;
  std::vector<Events> data_;  ///< By SliceData::id.
  SliceRange slices_ = kSlices;
  std::uint32_t copy_count_ = 1;
  std::int64_t retention_ns_ = kStreamLimit;
  bool loses_disks_ = false;
};

}  // namespace curlew::stream_model
