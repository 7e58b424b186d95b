#include "stream_model.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <ranges>

namespace curlew::stream_model {
namespace {

constexpr std::int64_t kFaultTickCount = 300;
constexpr SliceRange kSlices{kFirstSlice, kFirstSlice + kFaultTickCount* kTickNs / kGrid.length_ns};

/// What the runs have exercised.
struct Coverage {
  std::size_t sealed_count = 0;
  std::size_t join_count = 0;
  std::size_t inherited_deletion_count = 0;
  std::size_t takeover_count = 0;
};

class World {
 public:
  World(std::uint32_t seed, Coverage& coverage) : random_(seed), coverage_(coverage) {
    mergers_.resize(1 + draw_index(5));
    sources_.resize(1 + draw_index(4));
    source_partitions_.resize(sources_.size());
    for (std::size_t index = 0; index < sources_.size(); ++index) {
      names_.push_back({.name = fmt::format("host{}", index)});
    }
    copy_count_ = 1 + static_cast<std::uint32_t>(draw_index(2));
    // With both, events are lost for good.
    loses_disks_ = draw_index(2) == 0;
  }

  /// Without faults, but each source's watermark lags by its own time. Returns the most merges of
  /// any slice.
  int run_lagging_scenario() {
    has_faults_ = false;
    sources_.resize(20);
    source_partitions_.resize(sources_.size());
    names_.clear();
    for (Source& source : sources_) {
      names_.push_back({.name = fmt::format("host{:02}", names_.size())});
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

  void run_scenario() {
    for (std::int64_t tick = 0; tick < kFaultTickCount; ++tick) {
      inject_fault();
      run_tick();
    }
    has_faults_ = false;
    std::ranges::fill(source_partitions_, 0);
    for (Source& source : sources_) {
      source.is_stalled = source.is_damaging = false;
    }
    for (Merger& merger : mergers_) {
      merger.is_paused = false;
      merger.is_served = true;
      merger.partition = 0;
    }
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

 private:
  class Io final : public SliceIo {
   public:
    Io(World& world, std::size_t index, const SliceJob& job)
        : world_(world), index_(index), job_(job) {}

    Result<RevisionList> fetch_revisions() override {
      RevisionList list;
      for (std::size_t count = 0; count < world_.mergers_.size(); ++count) {
        const std::size_t index = (index_ + count) % world_.mergers_.size();
        const auto& manifests = world_.mergers_[index].disk.manifests;
        if (count != 0 && !world_.mergers_[index_].reachable_peers[index]) {
          continue;
        }
        if (count != 0 && (!world_.can_reach(index_, index) || world_.draw_fault(30))) {
          list.has_failure = true;
        } else if (manifests.contains(job_.slice_index)) {
          list.revisions.push_back({index, count == 0, manifests.at(job_.slice_index)});
        }
      }
      return list;
    }

    Result<std::string> load_data(const StoredRevision& revision) override {
      if (!revision.is_local && world_.draw_fault(10)) {
        return "the download failed";
      }
      loaded_ids_.insert(revision.manifest.data.id);
      return "";
    }

    std::vector<Result<SourceListing>> list_sources(std::span<const std::size_t> indexes) override {
      std::vector<Result<SourceListing>> listings;
      for (const std::size_t source_index : indexes) {
        listings.push_back(world_.list_source(index_, source_index, job_.interval));
      }
      return listings;
    }

    Result<std::optional<MergedData>> merge_revision(std::span<const MergeBase> bases,
                                                     std::span<NewBlocks> blocks) override {
      Events events;
      for (NewBlocks& file : blocks) {
        for (const ListedRange& range : file.ranges) {
          if (world_.sources_[file.source_index].is_damaging && world_.draw_fault(2)) {
            file.error = "damaged";
            file.has_timed_out = world_.draw_fault(2);
            break;
          }
          events.emplace(SourceFileKey{world_.names_[file.source_index].name, range.file.get_id()},
                         range.begin_offset);
          file.end_offset = range.end_offset;
        }
      }
      if (events.empty() && bases.size() == 1) {
        return std::nullopt;
      }
      ++world_.merge_counts_[job_.slice_index];
      world_.coverage_.join_count += bases.size() > 1 ? 1 : 0;
      for (const MergeBase& base : bases) {
        EXPECT_TRUE(loaded_ids_.contains(base.manifest->data.id));
        for (const auto& event : world_.data_[base.manifest->data.id]) {
          if (std::ranges::binary_search(base.files, event.first)) {
            events.insert(event);
          }
        }
      }
      std::map<SourceFileKey, std::uint64_t> counts;
      for (const auto& event : events) {
        ++counts[event.first];
      }
      const SliceData data{.id = world_.data_.size(), .totals = {.event_count = events.size()}};
      world_.data_.push_back(std::move(events));
      loaded_ids_.insert(data.id);
      return MergedData{data, {counts.begin(), counts.end()}};
    }

    Result<> store_revision(const SliceManifest& manifest) override {
      auto& manifests = world_.mergers_[index_].disk.manifests;
      const auto previous = manifests.find(job_.slice_index);
      EXPECT_TRUE(loaded_ids_.contains(manifest.data.id) ||
                  (previous != manifests.end() && previous->second.data == manifest.data));
      if (previous != manifests.end()) {
        EXPECT_TRUE(manifest.includes_revision(previous->second));
        EXPECT_TRUE(std::ranges::includes(world_.data_[manifest.data.id],
                                          world_.data_[previous->second.data.id]));
      }
      world_.check_revision(manifest);
      world_.coverage_.takeover_count +=
          job_.is_owner && job_.slice_index % world_.mergers_.size() != index_ ? 1 : 0;
      manifests[job_.slice_index] = manifest;
      return {};
    }

   private:
    World& world_;
    std::size_t index_;
    const SliceJob& job_;
    std::set<std::uint64_t> loaded_ids_;
  };

  std::size_t draw_index(std::size_t count) { return random_() % count; }
  bool draw_fault(std::size_t odds) { return has_faults_ && draw_index(odds) == 0; }

  bool can_reach(std::size_t from, std::size_t to) const {
    return mergers_[to].is_served && mergers_[from].partition == mergers_[to].partition;
  }

  Result<SourceListing> list_source(std::size_t merger_index, std::size_t source_index,
                                    const StreamInterval& interval) {
    Merger& merger = mergers_[merger_index];
    if (source_partitions_[source_index] != merger.partition) {
      merger.scheduler->observe_source(source_index, nullptr);
      return make_failure("unreachable");
    }
    const SourceListing listing = sources_[source_index].list_interval(interval);
    merger.scheduler->observe_source(source_index, &listing);
    return listing;
  }

  /// Calls `visit(source_name, file_id, file, offset)` for each event of `interval`.
  void visit_events(const StreamInterval& interval, const auto& visit) const {
    for (std::size_t index = 0; index < sources_.size(); ++index) {
      for (std::uint64_t file_index = 0; file_index < sources_[index].files.size(); ++file_index) {
        const File& file = sources_[index].files[file_index];
        for (std::uint64_t offset = 1; offset <= file.blocks.size(); ++offset) {
          if (const auto time_ns = file.blocks[offset - 1].time_ns;
              interval.overlaps({time_ns, time_ns + 1})) {
            visit(SourceFileKey{names_[index].name, {0, file_index}}, file, offset);
          }
        }
      }
    }
  }

  /// The invariant: the events are those of the manifest's ranges, and no state is too high.
  void check_revision(const SliceManifest& manifest) {
    ASSERT_EQ(manifest.sources.size(), sources_.size());
    Events expected;
    std::map<SourceFileKey, std::uint64_t> counts;
    visit_events(manifest.interval, [&](const SourceFileKey& key, const File& file, auto offset) {
      const MergedSource& source = *manifest.find_source(key.source);
      if (const MergedFile* merged = source.find_file(key.id);
          merged != nullptr && offset < merged->end_offset) {
        expected.emplace(key, offset);
        ++counts[key];
        coverage_.inherited_deletion_count += file.is_deleted ? 1 : 0;
      } else if (source.get_state() == SourceState::kComplete) {
        EXPECT_TRUE(file.blocks[offset - 1].is_late) << "a complete source lacks an event";
      }
    });
    EXPECT_EQ(data_[manifest.data.id], expected);
    for (std::size_t index = 0; index < sources_.size(); ++index) {
      const MergedSource& source = manifest.sources[index];
      EXPECT_TRUE(source.get_state() == SourceState::kMissing ||
                  sources_[index].listing.watermark_ns >= manifest.interval.end_ns);
      for (const MergedFile& file : source.files) {
        EXPECT_EQ(file.event_count, (counts[{source.name, file.id}]));
      }
    }
    coverage_.sealed_count += manifest.get_state() == SourceState::kMissing ? 1 : 0;
  }

  void check_final_revisions() {
    const auto merger_count = static_cast<std::uint32_t>(mergers_.size());
    for (std::int64_t slice = kSlices.begin; slice < kSlices.end; ++slice) {
      Events expected;
      visit_events(kGrid.get_interval(slice), [&](const auto& key, const File&, auto offset) {
        expected.emplace(key, offset);
      });
      for (std::uint32_t rank = 0; rank < std::min(copy_count_, merger_count); ++rank) {
        const Disk& disk = mergers_[get_preferred_merger(slice, rank, merger_count)].disk;
        ASSERT_TRUE(disk.manifests.contains(slice)) << "slice " << slice << ", rank " << rank;
        ASSERT_EQ(disk.manifests.at(slice).get_state(), SourceState::kComplete) << slice;
        ASSERT_EQ(data_[disk.manifests.at(slice).data.id], expected) << slice;
      }
    }
  }

  /// The rule of `curlewctl list-merged --copies 1`.
  void delete_merged_file(std::size_t source_index) {
    auto& files = sources_[source_index].files;
    const std::uint64_t file_index = draw_index(files.size());
    bool is_merged = file_index + 1 < files.size();
    for (std::uint64_t offset = 1; offset <= files[file_index].blocks.size(); ++offset) {
      const auto slice = kGrid.get_slice_index(files[file_index].blocks[offset - 1].time_ns);
      is_merged = is_merged && std::ranges::any_of(mergers_, [&](const Merger& merger) {
                    const auto entry = merger.disk.manifests.find(slice);
                    if (entry == merger.disk.manifests.end()) {
                      return false;
                    }
                    const MergedSource& source = entry->second.sources[source_index];
                    const MergedFile* file = source.find_file({0, file_index});
                    return source.get_state() == SourceState::kComplete && file != nullptr &&
                           offset < file->end_offset;
                  });
    }
    files[file_index].is_deleted = files[file_index].is_deleted || is_merged;
  }

  void inject_fault() {
    Merger& merger = mergers_[draw_index(mergers_.size())];
    const std::size_t source_index = draw_index(sources_.size());
    Source& source = sources_[source_index];
    const auto kill_merger = [&merger] {
      merger.scheduler.reset();
      merger.jobs.clear();
    };
    if (!loses_disks_) {
      delete_merged_file(source_index);
    }
    switch (draw_index(40)) {
      case 0:
        return kill_merger();
      case 1:
        merger.disk = !loses_disks_ ? merger.disk : draw_index(2) == 0 ? Disk{} : merger.backup;
        return kill_merger();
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
          (merger.scheduler || draw_index(30) == 0 || now_ns_ == kStartNs + kTickNs)) {
        run_merger(index);
      }
    }
  }

  void run_merger(std::size_t index) {
    Merger& merger = mergers_[index];
    if (!merger.scheduler) {
      merger.scheduler.emplace(
          SchedulerOptions{.grid = kGrid,
                           .slices = kSlices,
                           .merger_index = static_cast<std::uint32_t>(index),
                           .merger_count = static_cast<std::uint32_t>(mergers_.size()),
                           .copy_count = copy_count_,
                           .run_id = random_(),
                           .start_delay_ns = 3 * kTickNs,
                           .takeover_timeout_ns = 10 * kTickNs,
                           .max_background_job_count = 2,
                           .resumed_slice = merger.disk.status.value_or(MergerStatus{}).next_slice},
          sources_.size());
    }
    SliceScheduler& scheduler = *merger.scheduler;
    merger.reachable_peers.assign(mergers_.size(), false);
    for (std::size_t peer = 0; peer < mergers_.size(); ++peer) {
      if (const auto& status = mergers_[peer].disk.status; peer != index) {
        merger.reachable_peers[peer] = status && can_reach(index, peer);
        scheduler.observe_peer(peer, merger.reachable_peers[peer] ? &*status : nullptr);
      }
    }
    scheduler.advance_time(now_ns_);
    for (const std::size_t source_index : scheduler.list_sources_to_poll()) {
      std::ignore = list_source(index, source_index, {});
    }
    // A job starts, performs its I/O and finishes at three separate times.
    for (int step = 0; step < 8; ++step) {
      const std::size_t slot = draw_index(4);
      if (slot >= merger.jobs.size()) {
        if (std::optional<SliceJob> job = scheduler.start_job()) {
          merger.jobs.push_back({std::move(*job)});
        }
      } else if (RunningJob& running = merger.jobs[slot]; running.outcome) {
        scheduler.finish_job(running.job, *running.outcome);
        merger.jobs.erase(merger.jobs.begin() + static_cast<std::ptrdiff_t>(slot));
      } else {
        Io io(*this, index, running.job);
        running.outcome = update_slice(running.job, names_, io).value();
      }
    }
    merger.disk.status = scheduler.update_status();
  }

  std::mt19937_64 random_;
  Coverage& coverage_;
  std::vector<StreamSource> names_;
  std::vector<Source> sources_;
  std::vector<int> source_partitions_;
  std::vector<Merger> mergers_;
  std::vector<Events> data_;                  ///< By SliceData::id.
  std::map<std::int64_t, int> merge_counts_;  ///< By slice.
  std::uint32_t copy_count_ = 1;
  bool loses_disks_ = false;
  bool has_faults_ = true;
  std::int64_t now_ns_ = kStartNs;
};

TEST(StreamModelTest, EveryRevisionIsItsRangesAndTheFinalOnesHaveEveryEventOnce) {
  Coverage coverage;
  for (std::uint32_t seed = 0; seed < 500 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    World(seed, coverage).run_scenario();
  }
  EXPECT_GT(coverage.sealed_count, 1000U);
  EXPECT_GT(coverage.join_count, 100U);
  EXPECT_GT(coverage.inherited_deletion_count, 1000U);
  EXPECT_GT(coverage.takeover_count, 1000U);
}

TEST(StreamModelTest, LaggingSourcesCauseOneRevisionOfASliceTogether) {
  Coverage coverage;
  for (std::uint32_t seed = 0; seed < 20; ++seed) {
    EXPECT_EQ(World(seed, coverage).run_lagging_scenario(), 2) << seed;
  }
}

}  // namespace
}  // namespace curlew::stream_model
