#pragma once

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <ranges>

#include "stream_model_truth.h"

// Runs mergers under faults, and checks each revision and each deletion against the ground truth.

namespace curlew::stream_model {

class World : protected GroundTruth {
 public:
  World(std::uint32_t seed, Coverage& coverage) : GroundTruth(coverage), random_(seed) {
    mergers_.resize(1 + draw_index(5));
    create_sources(1 + draw_index(4));
    copy_count_ = 1 + static_cast<std::uint32_t>(draw_index(2));
    // With both, events are lost for good.
    loses_disks_ = draw_index(2) == 0;
  }

  virtual ~World() = default;

  /// Without faults, but each source's watermark lags by its own time. Returns the most merges of
  /// any slice.
  int run_lagging_scenario() {
    has_faults_ = false;
    create_sources(20);
    for (Source& source : sources_) {
      source.lag_ns = static_cast<std::int64_t>(draw_index(200)) * kTickNs;
      source.listing.watermark_ns -= source.lag_ns;
    }
    for (std::int64_t tick = 0; tick < kFaultTickCount + 300; ++tick) {
      for (Source& source : sources_) {
        source.append_event(now_ns_ - source.lag_ns);
      }
      run_tick();
    }
    check_final_revisions();
    return std::ranges::max(merge_counts_ | std::views::values);
  }

  void run_scenario(bool has_progress_faults) {
    has_progress_faults_ = has_progress_faults;
    for (std::int64_t tick = 0; tick < kFaultTickCount; ++tick) {
      inject_fault();
      inject_further_fault();
      if (has_progress_faults) {
        inject_progress_fault();
      }
      run_tick();
    }
    has_faults_ = false;
    std::ranges::fill(source_partitions_, 0);
    for (Source& source : sources_) {
      source.is_stalled = source.is_damaging = false;
      for (File& file : source.files) {
        file.is_unreadable = false;
      }
    }
    for (Merger& merger : mergers_) {
      merger.is_paused = merger.is_disk_full = false;
      merger.speed = 1;
      merger.is_served = true;
      merger.partition = 0;
    }
    end_further_faults();
    const auto is_idle = [](const Merger& merger) {
      return merger.scheduler && merger.scheduler->is_finished();
    };
    for (int tick = 0, idle_count = 0; idle_count < 50; ++tick) {
      ASSERT_LT(tick, 3000) << "the mergers never become idle";
      run_tick();
      idle_count = std::ranges::all_of(mergers_, is_idle) ? idle_count + 1 : 0;
    }
    check_final_revisions();
  }

 protected:
  virtual void inject_further_fault() {}
  virtual void end_further_faults() {}
  /// Returns whether merger `index` fails to read the status of `peer` in this tick.
  virtual bool is_status_lost(std::size_t /*index*/, std::size_t /*peer*/) { return false; }

  Source& add_source(std::string name) {
    source_partitions_.push_back(0);
    return sources_.emplace_back(Source{.name = std::move(name), .writer_id = sources_.size() + 1});
  }

  void create_sources(std::size_t count) {
    sources_.clear();
    source_partitions_.clear();
    lists_.assign(1, {});
    for (std::size_t index = 0; index < count; ++index) {
      lists_[0].push_back(
          {add_source(fmt::format("host{:02}", index)).name, std::to_string(index)});
    }
  }

  /// A line's location is the index of its source.
  std::size_t get_source_index(std::size_t merger_index, std::size_t line_index) const {
    return std::stoul(lists_[mergers_[merger_index].list_index][line_index].location);
  }

  static void kill_merger(Merger& merger) {
    merger.scheduler.reset();
    merger.jobs.clear();
  }

  class Io;

  std::size_t draw_index(std::size_t count) { return random_() % count; }
  bool draw_fault(std::size_t odds) { return has_faults_ && draw_index(odds) == 0; }

  bool can_reach(std::size_t from, std::size_t to) const {
    return mergers_[to].is_served && mergers_[from].partition == mergers_[to].partition;
  }

  Result<SourceListing> list_source(std::size_t merger_index, std::size_t line_index,
                                    const StreamInterval& interval) {
    Merger& merger = mergers_[merger_index];
    const std::size_t source_index = get_source_index(merger_index, line_index);
    if (source_partitions_[source_index] != merger.partition ||
        sources_[source_index].is_destroyed) {
      merger.scheduler->observe_source(line_index, nullptr);
      return make_failure("unreachable");
    }
    const SourceListing listing = sources_[source_index].list_interval(interval);
    merger.scheduler->observe_source(line_index, &listing);
    return listing;
  }

  /// The rule of `curlewctl list-merged --copies 1`.
  void delete_merged_file(std::size_t source_index) {
    auto& files = sources_[source_index].files;
    const std::uint64_t file_index = draw_index(files.size());
    bool is_merged = file_index + 1 < files.size();
    for (std::uint64_t offset = 1; offset <= files[file_index].blocks.size(); ++offset) {
      const auto slice = kGrid.get_slice_index(files[file_index].blocks[offset - 1].time_ns);
      is_merged =
          is_merged && std::ranges::any_of(mergers_, [&](const Merger& merger) {
            const auto entry = merger.disk.manifests.find(slice);
            if (entry == merger.disk.manifests.end()) {
              return false;
            }
            const Source& source = sources_[source_index];
            return has_block(entry->second, {source.name, {source.writer_id, file_index}},
                             offset) &&
                   entry->second.find_source(source.name)->coverage == SourceState::kComplete;
          });
    }
    files[file_index].is_deleted = files[file_index].is_deleted || is_merged;
  }

  void inject_fault() {
    Merger& merger = mergers_[draw_index(mergers_.size())];
    const std::size_t source_index = draw_index(sources_.size());
    Source& source = sources_[source_index];
    if (!loses_disks_ && !loses_blocks_) {
      delete_merged_file(source_index);
    }
    switch (draw_index(40)) {
      case 0:
        return kill_merger(merger);
      case 1:
        merger.disk = !loses_disks_ || (keeps_first_disk_ && &merger == mergers_.data())
                          ? merger.disk
                      : draw_index(2) == 0 ? Disk{}
                                           : merger.backup;
        return kill_merger(merger);
      case 2:
        merger.backup = merger.disk;
        return;
      case 3:
        merger.is_paused = !merger.is_paused && draw_fault(2);
        return;
      case 4:
        merger.is_served = !merger.is_served || draw_fault(2);
        return;
      case 5:
        merger.partition = static_cast<int>(draw_index(2));
        return;
      case 6:
        source_partitions_[source_index] = static_cast<int>(draw_index(2));
        return;
      case 7:
        source.is_stalled = !source.is_stalled && draw_fault(2);
        return;
      case 8:
        source.is_damaging = !source.is_damaging;
        return;
      case 9:
        source.listing.version = {.index_id = source.listing.version.index_id + 1};
        source.listing.late_changes.clear();
        source.is_reindexed = true;
        return;
      case 10:
      case 11:
      case 12:
        return source.append_event(kStartNs +
                                   static_cast<std::int64_t>(draw_index(now_ns_ - kStartNs + 1)));
      default:
        return;
    }
  }

  /// Mergers become slow, block or fill their disks, and files become unreadable until the end.
  void inject_progress_fault() {
    Merger& merger = mergers_[draw_index(mergers_.size())];
    Source& source = sources_[draw_index(sources_.size())];
    if (draw_fault(30)) {
      merger.speed = std::array{0.0, 0.1, 0.1, 1.0}.at(draw_index(4));
    } else if (draw_fault(40)) {
      merger.is_disk_full = !merger.is_disk_full && draw_fault(2);
    } else if (draw_fault(40)) {
      source.files[draw_index(source.files.size())].is_unreadable = true;
    }
  }

  void run_tick() {
    for (Source& source : sources_) {
      if (draw_fault(2)) {
        source.append_event(now_ns_ + static_cast<std::int64_t>(draw_index(kTickNs)));
      }
      if (draw_fault(10)) {
        source.files.emplace_back();
      }
      if (!source.is_stalled && draw_index(2) == 0) {
        source.listing.watermark_ns = now_ns_ - kTickNs - source.lag_ns;
      }
    }
    now_ns_ += kTickNs;
    for (std::size_t index = 0; index < mergers_.size(); ++index) {
      Merger& merger = mergers_[index];
      if (!merger.is_paused &&
          (merger.scheduler || draw_index(restart_odds_) == 0 || now_ns_ == kStartNs + kTickNs)) {
        run_merger(index);
      }
    }
  }

  Result<> start_merger(std::size_t index) {
    Merger& merger = mergers_[index];
    const std::vector<StreamSource>& lines = lists_[merger.list_index];
    std::vector<StreamSettings> peer_settings;
    for (std::size_t peer = 0; peer < mergers_.size(); ++peer) {
      if (const auto& settings = mergers_[peer].disk.settings;
          peer != index && settings && can_reach(index, peer)) {
        peer_settings.push_back(*settings);
      }
    }
    const MergerStart start{
        .options = {.grid = kGrid,
                    .first_slice = slices_.begin,
                    .sources = lines,
                    .merger_count = static_cast<std::uint32_t>(mergers_.size())},
        .stored = merger.disk.settings,
        .current_slice = kGrid.get_slice_index(now_ns_)};
    CURLEW_ASSIGN_OR_RETURN(merger.tracker, SettingsTracker::start_run(start, peer_settings));
    merger.disk.settings = merger.tracker->get_settings();
    // As without --from and without settings.
    const std::int64_t first_slice = retention_ns_ != kStreamLimit && index != 0 && draw_fault(2)
                                         ? kGrid.get_slice_index(now_ns_ + merger.clock_offset_ns)
                                         : slices_.begin;
    merger.scheduler.emplace(
        SchedulerOptions{.grid = kGrid,
                         .slices = {first_slice, slices_.end},
                         .merger_index = static_cast<std::uint32_t>(index),
                         .merger_count = static_cast<std::uint32_t>(mergers_.size()),
                         .copy_count = copy_count_,
                         .run_id = random_(),
                         .start_delay_ns = 3 * kTickNs,
                         .takeover_timeout_ns = 10 * kTickNs,
                         .retention_ns = retention_ns_,
                         .max_new_job_count = max_new_job_count_,
                         .max_background_job_count = 2,
                         .resumed_slice = merger.disk.status.value_or(MergerStatus{}).next_slice,
                         .rechecked_slice_count = 1},
        lines.size());
    if (merger.disk.checkpoint && start.stored) {
      merger.tracker->resume_scheduler(*merger.scheduler, *merger.disk.checkpoint);
      coverage_.resumption_count += merger.scheduler->get_unlocated_slices().end != 0 ? 1 : 0;
    }
    for (std::size_t line_index = 0; line_index < lines.size(); ++line_index) {
      merger.scheduler->set_source_end(line_index, lines[line_index].lifetime.end_ns);
    }
    return {};
  }

  /// An old disk may refuse the current list, and an empty one an outdated list. The operator then
  /// tries the earlier lists, and then the latest ones.
  void restart_merger(std::size_t index) {
    Merger& merger = mergers_[index];
    kill_merger(merger);
    for (std::size_t attempt_count = 1; !start_merger(index); ++attempt_count) {
      ASSERT_LT(attempt_count, lists_.size());
      merger.list_index = (merger.list_index + lists_.size() - 1) % lists_.size();
    }
  }

  void apply_retention(Merger& merger) {
    coverage_.expiry_count += std::erase_if(merger.disk.manifests, [&](const auto& entry) {
      const bool is_expired = entry.first < merger.scheduler->get_oldest_used_slice();
      EXPECT_TRUE(!is_expired || entry.second.interval.end_ns <= now_ns_ - retention_ns_);
      return is_expired;
    });
  }

  void run_merger(std::size_t index) {
    Merger& merger = mergers_[index];
    if (!merger.scheduler) {
      restart_merger(index);
    }
    SliceScheduler& scheduler = *merger.scheduler;
    merger.reachable_peers.assign(mergers_.size(), false);
    for (std::size_t peer = 0; peer < mergers_.size(); ++peer) {
      if (const auto& status = mergers_[peer].disk.status; peer != index) {
        merger.reachable_peers[peer] = status && can_reach(index, peer);
        const auto& settings = mergers_[peer].disk.settings;
        if (can_reach(index, peer)) {
          merger.tracker->observe_peer(peer, settings ? &*settings : nullptr);
        }
        const bool has_status = merger.reachable_peers[peer] && !is_status_lost(index, peer);
        scheduler.observe_peer(peer, has_status ? &*status : nullptr);
      }
    }
    merger.tracker->update_scheduler(scheduler);
    scheduler.advance_time(now_ns_ + merger.clock_offset_ns);
    apply_retention(merger);
    for (const std::size_t source_index : scheduler.list_sources_to_poll()) {
      std::ignore = list_source(index, source_index, {});
    }
    const SliceRange unlocated = scheduler.get_unlocated_slices();
    if (unlocated.begin < unlocated.end && draw_index(3) == 0) {
      const auto slices = merger.disk.manifests | std::views::keys;
      scheduler.observe_stored_slices(unlocated.begin, std::vector(slices.begin(), slices.end()));
    }
    run_jobs(index);
    // It can crash between storing a revision and announcing it.
    if (!merger.scheduler || (has_progress_faults_ && draw_fault(100))) {
      return kill_merger(merger);
    }
    if (draw_index(30) == 0) {
      save_checkpoint(merger);
    }
    merger.disk.settings = merger.tracker->get_settings();
    merger.disk.status = scheduler.update_status();
    merger.disk.status->progress_count = merger.progress_count;
    coverage_.delegation_count += merger.disk.status->delegated_slices.size();
  }

  static void save_checkpoint(Merger& merger) {
    merger.disk.checkpoint = merger.tracker->make_checkpoint(*merger.scheduler);
    merger.disk.settings = merger.tracker->get_settings();
    merger.scheduler->confirm_checkpoint();
  }

  /// Returns false if the merger has exited.
  inline bool perform_io(std::size_t index, RunningJob& running);

  static void finish_job(Merger& merger, std::size_t slot) {
    const RunningJob& running = merger.jobs[slot];
    merger.scheduler->finish_job(running.job, running.outcome.value());
    merger.tracker->observe_outcome(running.job, running.outcome.value());
    merger.jobs.erase(merger.jobs.begin() + static_cast<std::ptrdiff_t>(slot));
  }

  /// A job starts, performs its I/O and finishes at three separate times.
  virtual void run_jobs(std::size_t index) {
    Merger& merger = mergers_[index];
    for (int step = 0; step < 8; ++step) {
      const std::size_t slot = draw_index(4);
      if (slot >= merger.jobs.size()) {
        if (std::optional<SliceJob> job = merger.scheduler->start_job()) {
          merger.jobs.push_back({std::move(*job)});
        }
      } else if (RunningJob& running = merger.jobs[slot]; running.outcome) {
        finish_job(merger, slot);
      } else if (running.job.kind == JobKind::kNew && merger.speed < 1 &&
                 (merger.speed == 0 || draw_index(20) != 0)) {
        merger.progress_count += merger.speed > 0 ? 1 : 0;
      } else if (!perform_io(index, running)) {
        return;
      }
    }
  }

  std::mt19937_64 random_;
  std::vector<std::vector<StreamSource>> lists_;  ///< The versions of the sources file.
  std::vector<int> source_partitions_;
  std::map<std::int64_t, int> merge_counts_;  ///< By slice.
  std::size_t job_count_ = 0;
  bool has_progress_faults_ = false;
  std::size_t restart_odds_ = 30;
  std::size_t max_new_job_count_ = 2;
  bool keeps_first_disk_ = false;
  bool loses_blocks_ = false;
  bool has_faults_ = true;
  std::int64_t now_ns_ = kStartNs;
};

}  // namespace curlew::stream_model
