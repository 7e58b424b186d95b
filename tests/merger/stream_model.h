#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "merger/settings_tracker.h"
#include "stamp_source/change_log.h"

// Sources and disks without bytes, for the production scheduler and update_slice().

namespace curlew::stream_model {

inline constexpr std::int64_t kTickNs = 100'000'000;
inline constexpr SliceGrid kGrid{5 * kTickNs};
inline constexpr std::int64_t kFirstSlice = 3'600'000'000;
inline constexpr std::int64_t kStartNs = kFirstSlice * kGrid.length_ns;

/// A block with one event. Its offset is its position in the file, from 1.
struct Block {
  std::int64_t time_ns = 0;
  bool is_late = false;  ///< It was published behind the watermark.
  bool is_lost = false;  ///< The listing has a loss in its place.
};

struct File {
  std::vector<Block> blocks;
  bool is_deleted = false;  ///< It was merged, and its page is pruned.
  bool is_unreadable = false;
  bool is_gone = false;  ///< It was moved too early, and is still listed.
};

/// One machine. A replacement has the same name.
struct Source {
  std::string name;
  std::uint64_t writer_id = 0;
  /// It has events only at these times.
  StreamInterval lifetime{kStartNs, kStreamLimit};
  std::int64_t index_start_ns = 0;
  std::int64_t declared_end_ns = kStreamLimit;  ///< The `to` of its line.
  bool is_destroyed = false;
  bool is_reindexed = false;
  bool has_corrected_from = false;
  std::vector<File> files{1};
  SourceListing listing{.version = {.index_id = 1}, .watermark_ns = kStartNs};
  std::int64_t lag_ns = 0;  ///< Of its watermark.
  bool is_stalled = false;  ///< Its watermark does not advance.
  bool is_damaging = false;

  void append_event(std::int64_t time_ns) {
    if (!lifetime.overlaps({time_ns, time_ns + 1}) || is_destroyed) {
      return;
    }
    const bool is_late = time_ns < listing.watermark_ns;
    files.back().blocks.push_back({time_ns, is_late});
    listing.max_time_ns = std::max(listing.max_time_ns, time_ns);
    if (is_late) {
      add_late_change(time_ns);
    }
  }

  void add_late_change(std::int64_t time_ns) {
    auto& changes = listing.late_changes;
    changes.push_back({++listing.version.late_change_count, {time_ns, time_ns + 1}});
    if (changes.size() > 3) {
      compact_change_log(changes, [](LateChange& change) {
        return std::tie(change.interval.begin_ns, change.interval.end_ns);
      });
    }
  }

  [[nodiscard]] SourceListing list_interval(const StreamInterval& interval) const {
    SourceListing result = listing;
    result.begin_ns = index_start_ns;
    result.has_gap = interval.begin_ns < index_start_ns;
    for (std::uint64_t file_index = 0; file_index < files.size(); ++file_index) {
      const File& file = files[file_index];
      for (std::uint64_t offset = 1; offset <= file.blocks.size(); ++offset) {
        const std::int64_t time_ns = file.blocks[offset - 1].time_ns;
        if (!interval.overlaps({time_ns, time_ns + 1})) {
          continue;
        }
        const bool is_lost = file.blocks[offset - 1].is_lost && !file.is_deleted;
        result.has_gap = result.has_gap || file.is_deleted || is_lost;
        if (is_lost) {
          result.losses.push_back({{writer_id, file_index}, offset, offset + 1, interval});
        } else if (!file.is_deleted) {
          const ListedFile listed{.name = "feed.stamps",
                                  .header = {.writer_id = writer_id, .file_index = file_index}};
          result.ranges.push_back({listed, offset, offset + 1});
        }
      }
    }
    return result;
  }
};

/// An event is identified by its file and its offset.
using Events = std::multiset<std::pair<SourceFileKey, std::uint64_t>>;

struct Disk {
  std::map<std::int64_t, SliceManifest> manifests;
  std::optional<MergerStatus> status;
  std::optional<StreamSettings> settings;
  std::optional<SchedulerCheckpoint> checkpoint;
};

struct RunningJob {
  SliceJob job;
  std::optional<SliceOutcome> outcome;
  double remaining_ticks = 0;  ///< Of work at full speed, before its I/O takes effect.
};

struct Merger {
  Disk disk;
  Disk backup;
  std::optional<SliceScheduler> scheduler;  ///< Empty while the process is dead.
  std::optional<SettingsTracker> tracker;
  std::size_t list_index = 0;  ///< Selects its sources file.
  std::int64_t clock_offset_ns = 0;
  std::vector<RunningJob> jobs;
  std::vector<bool> reachable_peers;  ///< As of its last poll.
  double speed = 1;  ///< Of its merges. At 0 they block, but its heartbeats continue.
  std::uint64_t progress_count = 0;
  bool is_disk_full = false;  ///< It exits instead of storing a revision.
  bool is_paused = false;
  bool is_served = true;  ///< Its HTTP server is running.
  int partition = 0;
};

}  // namespace curlew::stream_model
