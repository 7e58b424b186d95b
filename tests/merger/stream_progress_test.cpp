#include "stream_model_io.h"
#include "support/open_bug.h"

// Gives the model's jobs durations, and bounds the delay of slices and copies under one fault each.

namespace curlew::stream_model {
namespace {

constexpr std::int64_t kTicksPerSecond = 1'000'000'000 / kTickNs;
constexpr std::int64_t kTicksPerSlice = kGrid.length_ns / kTickNs;

struct TimedOptions {
  std::size_t merger_count = 2;
  double slice_ticks = 1;          ///< The work of a slice's first merge.
  std::int64_t backlog_count = 0;  ///< The slices that are due at the start.
  std::int64_t slice_count = 100'000;
  /// Every 2 s, some merger's statuses reach no peer, or it gets none, for up to this long.
  std::size_t max_silence_ticks = 0;
};

/// The largest delays from a slice's end, in seconds.
struct Delays {
  double slice_s = 0;  ///< Until a running merger has any revision.
  double copy_s = 0;   ///< Until two have one.
};

/// Each merger has one core, which merges the oldest new slice first. Any other job takes a tick.
class TimedWorld final : public World {
 public:
  TimedWorld(std::uint32_t seed, const TimedOptions& options)
      : World(seed, coverage_storage), options_(options) {
    mergers_.resize(options.merger_count);
    send_times_ns_.resize(options.merger_count);
    receive_times_ns_.resize(options.merger_count);
    create_sources(2);
    copy_count_ = 2;
    has_faults_ = loses_disks_ = false;
    max_new_job_count_ = 4;
    restart_odds_ = 1;
    slices_.end = kFirstSlice + options.slice_count;
    now_ns_ += options.backlog_count * kGrid.length_ns;
  }

  using World::job_count_;
  using World::kill_merger;
  using World::mergers_;
  using World::now_ns_;
  using World::source_partitions_;
  using World::sources_;

  /// Calls `inject_fault` before each tick. Returns the delays of the slices that end meanwhile.
  Delays run_for(
      std::int64_t duration_s, const std::function<void()>& inject_fault = [] {}) {
    Delays delays;
    const std::int64_t first_slice = kGrid.get_slice_index(now_ns_);
    std::array next_slices{first_slice, first_slice};
    for (std::int64_t tick = 0; tick < duration_s * kTicksPerSecond; ++tick) {
      inject_fault();
      run_tick();
      for (const int index : {0, 1}) {
        std::int64_t& slice = next_slices.at(index);
        while (count_copies(slice) > index) {
          ++slice;
        }
        double& delay_s = index == 0 ? delays.slice_s : delays.copy_s;
        delay_s = std::max(delay_s,
                           static_cast<double>(now_ns_ - kGrid.get_interval(slice).end_ns) / 1e9);
      }
    }
    return delays;
  }

  /// Returns the ticks until each slice has both copies, and checks them.
  double finish_stream() {
    double tick_count = 0;
    for (std::int64_t slice = slices_.begin; slice < slices_.end && tick_count < 1e5;) {
      if (count_copies(slice) >= 2) {
        ++slice;
      } else {
        run_tick();
        ++tick_count;
      }
    }
    run_for(10);
    check_final_revisions();
    return tick_count;
  }

  [[nodiscard]] std::int64_t count_repeated_merges() const {
    return std::ranges::count_if(merge_efforts_,
                                 [](const auto& entry) { return entry.second > 1; });
  }

  [[nodiscard]] bool is_complete(std::int64_t slice) const {
    return std::ranges::any_of(mergers_, [slice](const Merger& merger) {
      return merger.disk.manifests.contains(slice) &&
             merger.disk.manifests.at(slice).get_state() == SourceState::kComplete;
    });
  }

  /// The merger stays down until its `is_paused` is reset.
  void stop_merger(std::size_t index) {
    kill_merger(mergers_[index]);
    mergers_[index].is_paused = true;
    mergers_[index].is_served = false;
  }

  void resume_merger(std::size_t index) {
    mergers_[index].is_paused = false;
    mergers_[index].is_served = true;
  }

  /// Returns by how many jobs `duration_s` after `inject_fault` exceed the same time before it.
  std::int64_t count_added_jobs(std::int64_t duration_s,
                                const std::function<void()>& inject_fault) {
    const auto start_count = static_cast<std::int64_t>(job_count_);
    run_for(duration_s);
    const auto middle_count = static_cast<std::int64_t>(job_count_);
    const std::int64_t end_ns = now_ns_ + duration_s * kTicksPerSecond * kTickNs;
    inject_fault();
    run_for((end_ns - now_ns_) / kTickNs / kTicksPerSecond);
    return static_cast<std::int64_t>(job_count_) - 2 * middle_count + start_count;
  }

 private:
  [[nodiscard]] std::int64_t count_copies(std::int64_t slice) const {
    return std::ranges::count_if(mergers_, [slice](const Merger& merger) {
      return merger.is_served && merger.disk.manifests.contains(slice);
    });
  }

  bool is_status_lost(std::size_t index, std::size_t peer) override {
    return now_ns_ < std::max(receive_times_ns_[index], send_times_ns_[peer]);
  }

  void run_jobs(std::size_t index) override {
    Merger& merger = mergers_[index];
    // The jobs saturate its link.
    if (options_.max_silence_ticks != 0 && !merger.jobs.empty() &&
        draw_index(2 * kTicksPerSecond * mergers_.size()) == 0) {
      (draw_index(2) == 0 ? send_times_ns_ : receive_times_ns_)[index] =
          now_ns_ + static_cast<std::int64_t>(draw_index(options_.max_silence_ticks)) * kTickNs;
    }
    std::ranges::sort(merger.jobs, {},
                      [](const RunningJob& entry) { return entry.job.slice_index; });
    double budget_ticks = merger.speed;
    for (std::size_t slot = 0; slot < merger.jobs.size();) {
      RunningJob& running = merger.jobs[slot];
      const double work_ticks = std::min(budget_ticks, running.remaining_ticks);
      budget_ticks -= work_ticks;
      running.remaining_ticks -= work_ticks;
      merger.progress_count += work_ticks > 0 ? 1 : 0;
      if (running.remaining_ticks > 0 || merger.speed == 0) {
        ++slot;
      } else if (perform_io(index, running)) {
        finish_job(merger, slot);
      } else {
        return;
      }
    }
    while (merger.jobs.size() < 8) {
      std::optional<SliceJob> job = merger.scheduler->start_job();
      if (!job) {
        break;
      }
      const bool is_merged = job->is_owner && count_copies(job->slice_index) == 0;
      merge_efforts_[job->slice_index] += is_merged ? 1 : 0;
      // From 0.8 to 1.2 times the mean.
      const double ticks = options_.slice_ticks * (0.8 + static_cast<double>(draw_index(5)) / 10);
      merger.jobs.push_back({.job = std::move(*job), .remaining_ticks = is_merged ? ticks : 0});
    }
  }

  static inline Coverage coverage_storage;
  TimedOptions options_;
  std::vector<std::int64_t> send_times_ns_;     ///< Until then, a merger's statuses are lost.
  std::vector<std::int64_t> receive_times_ns_;  ///< Until then, it reads no status.
  std::map<std::int64_t, int> merge_efforts_;   ///< The started first merges, by slice.
};

TEST(StreamProgressTest, SlowMergerDelegatesItsBacklogAndNoSliceIsMergedTwice) {
  for_each_seed(5, [](std::uint32_t seed) {
    TimedWorld world(
        seed, {.merger_count = 8, .slice_ticks = 10, .backlog_count = 400, .slice_count = 400});
    world.mergers_[seed % 8].speed = 0.5;
    EXPECT_GT(400 * 10 / world.finish_stream(), 6.5);
    EXPECT_EQ(world.count_repeated_merges(), 0);
  });
}

TEST(StreamProgressTest, SlowMergerDelegatesLiveSlices) {
  for_each_seed(5, [](std::uint32_t seed) {
    TimedWorld world(seed, {.merger_count = 8, .slice_ticks = 6.5 * kTicksPerSlice});
    world.mergers_[seed % 8].speed = 0.5;
    // It needs up to 7.8 s for one slice, and would otherwise fall behind by over a minute.
    EXPECT_LT(world.run_for(200).copy_s, 24);
    EXPECT_EQ(world.count_repeated_merges(), 0);
  });
}

TEST(StreamProgressTest, LongMergesCauseNoTakeover) {
  for_each_seed(5, [](std::uint32_t seed) {
    TimedWorld world(
        seed, {.merger_count = 3, .slice_ticks = 300, .backlog_count = 12, .slice_count = 12});
    world.finish_stream();
    EXPECT_EQ(world.count_repeated_merges(), 0);
  });
}

TEST(StreamProgressTest, LostHeartbeatsOfBusyMergersRepeatFewMerges) {
  for_each_seed(2, [](std::uint32_t seed) {
    // A job takes 15 takeover timeouts at a load of 95%, and 24 at 150%.
    constexpr std::int64_t kMergerCount = 32;
    constexpr std::int64_t kSliceCount = 10 * kMergerCount;
    const double slice_ticks = (seed % 2 == 0 ? 0.95 : 1.5) * kMergerCount * kTicksPerSlice;
    TimedWorld world(seed, {.merger_count = kMergerCount,
                            .slice_ticks = slice_ticks,
                            .slice_count = kSliceCount,
                            .max_silence_ticks = 60});
    const double ticks = world.finish_stream();
    EXPECT_LT(ticks, 15 * slice_ticks);
    EXPECT_LT(world.count_repeated_merges(), kSliceCount / 50);
  });
}

TEST(StreamProgressTest, PausedMergerReturnsDuringAnOverload) {
  for_each_seed(2, [](std::uint32_t seed) {
    TimedWorld world(seed, {.merger_count = 32, .slice_ticks = 1.2 * 32 * kTicksPerSlice});
    const auto count_takeovers = [&world] {
      std::size_t count = 0;
      for (const Merger& merger : world.mergers_) {
        count += merger.disk.status->unavailable_mergers.size();
      }
      return count;
    };
    world.run_for(40);
    world.mergers_[seed % 32].is_paused = true;
    world.run_for(60);
    EXPECT_EQ(count_takeovers(), 31U);
    world.mergers_[seed % 32].is_paused = false;
    world.run_for(20);
    EXPECT_EQ(count_takeovers(), 0U);
  });
}

TEST(StreamProgressTest, SurvivorAtNinetyPercentLoadDelaysNoSliceByOverThreeSeconds) {
  for_each_seed(10, [](std::uint32_t seed) {
    TimedWorld world(seed, {.slice_ticks = 0.9 * kTicksPerSlice});
    std::int64_t tick = 0;
    const auto stop_merger = [&] {
      if (++tick == 100 + seed % 10) {
        world.stop_merger(1);
      }
    };
    EXPECT_LT(world.run_for(40, stop_merger).slice_s, 3);
  });
}

TEST(StreamProgressTest, OverloadedSurvivorRevisesTheSealedSlicesOfADeadPeer) {
  for_each_seed(5, [](std::uint32_t seed) {
    TimedWorld world(seed, {.slice_ticks = 1.4 * kTicksPerSlice});
    world.run_for(10);
    const std::int64_t outage_slice = kGrid.get_slice_index(world.now_ns_);
    world.source_partitions_[0] = 1;
    world.run_for(20);
    world.stop_merger(1);
    world.run_for(10);
    world.source_partitions_[0] = 0;
    world.run_for(30);
    for (std::int64_t slice = outage_slice; slice < outage_slice + 40; ++slice) {
      EXPECT_TRUE(world.is_complete(slice)) << slice - outage_slice;
    }
  });
}

TEST(StreamProgressTest, LateEventJustBeforeATakeoverWaitsForNoRepair) {
  for_each_seed(2, [](std::uint32_t seed) {
    TimedWorld world(seed, {.merger_count = 3});
    world.run_for(600);
    const std::int64_t slice = kFirstSlice + 30;
    world.stop_merger(slice % 3);
    world.sources_[0].append_event(kGrid.get_interval(slice).begin_ns);
    world.run_for(5);
    const Disk& disk = world.mergers_[get_preferred_merger(slice, 1, 3)].disk;
    EXPECT_EQ(disk.manifests.at(slice).data.totals.event_count, 1);
  });
}

TEST(StreamProgressTest, OverloadedSurvivorsRestoreTheCopiesOfOldSlices) {
  TimedWorld world(0, {.merger_count = 3, .slice_ticks = 2.6 * kTicksPerSlice});
  world.run_for(60);
  world.stop_merger(1);
  world.run_for(120);
  std::int64_t single_count = 0;
  for (std::int64_t slice = kFirstSlice; slice < kFirstSlice + 60; ++slice) {
    single_count += world.mergers_[0].disk.manifests.contains(slice) !=
                    world.mergers_[2].disk.manifests.contains(slice);
  }
  EXPECT_OPEN_BUG(single_count, 0, testing::Le(40), "journal/stream-speed.md");
}

TEST(StreamProgressTest, SlowMergerDelaysNoSliceByOverFiveSeconds) {
  TimedWorld world(0, {.merger_count = 8, .slice_ticks = 4 * kTicksPerSlice});
  world.mergers_[1].speed = 0.2;
  EXPECT_OPEN_BUG(world.run_for(120).slice_s, testing::Le(5), testing::Lt(60),
                  "journal/stream-speed.md");
}

TEST(StreamProgressTest, MergerInACrashLoopOwnsNoSlice) {
  for_each_seed(10, [](std::uint32_t seed) {
    TimedWorld world(seed, {.merger_count = 2 + seed % 3, .slice_ticks = 3});
    world.run_for(10);
    world.mergers_[1].is_disk_full = true;
    EXPECT_LT(world.run_for(60).slice_s, 3);
    world.mergers_[1].is_disk_full = false;
    world.run_for(5);
    EXPECT_EQ(world.mergers_[1].disk.manifests.rbegin()->first / 10,
              world.mergers_[1].disk.status->next_slice / 10);
  });
}

TEST(StreamProgressTest, BlockedMergerWithHeartbeatsDelaysSlicesOnlyOnce) {
  for_each_seed(10, [](std::uint32_t seed) {
    TimedWorld world(seed, {.merger_count = 3});
    world.run_for(10);
    world.mergers_[seed % 3].speed = 0;
    EXPECT_LT(world.run_for(30).copy_s, 14);
    EXPECT_LT(world.run_for(30).copy_s, 2);
  });
}

TEST(StreamProgressTest, MergerThatReturnsFromALongOutageDelaysNoLiveSlice) {
  for_each_seed(6, [](std::uint32_t seed) {
    TimedWorld world(seed, {.merger_count = 3});
    world.run_for(5);
    // Its server keeps serving the old status.
    world.stop_merger(2);
    world.mergers_[2].is_served = seed % 2 == 0;
    world.mergers_[1].is_paused = true;
    world.run_for(600);
    if (seed % 3 != 0) {
      world.stop_merger(1);
      world.mergers_[1].disk = seed % 3 == 1 ? world.mergers_[1].disk : Disk{};
    }
    world.resume_merger(1);
    EXPECT_LT(world.run_for(30).slice_s, 2);
    EXPECT_LT(world.run_for(10).copy_s, 2);
  });
}

TEST(StreamProgressTest, UnreadableFileDelaysNeitherCopiesNorAnotherHostsRevisions) {
  for_each_seed(3, [](std::uint32_t seed) {
    TimedWorld world(seed, {});
    world.sources_[0].files[0].is_unreadable = true;
    world.run_for(300, [&] { world.sources_[0].append_event(world.now_ns_); });
    world.sources_[0].files.emplace_back();
    world.run_for(15);
    const std::size_t job_count = world.job_count_;
    const std::int64_t slice = kGrid.get_slice_index(world.now_ns_) + 2;
    world.source_partitions_[1] = 1;
    EXPECT_LT(world.run_for(5).copy_s, 2);
    world.source_partitions_[1] = 0;
    EXPECT_LT(world.run_for(5).copy_s, 2);
    EXPECT_TRUE(world.is_complete(slice));
    EXPECT_LT(world.job_count_ - job_count, 200U);
    world.sources_[0].files[0].is_unreadable = false;
    world.run_for(60);
    for (std::int64_t index = kFirstSlice; index < slice; ++index) {
      ASSERT_TRUE(world.is_complete(index)) << index;
    }
  });
}

TEST(StreamProgressTest, RestartsOutagesAndLostHostDisksCostNoJobForOldSlices) {
  for_each_seed(3, [](std::uint32_t seed) {
    // One check of all slices would take 1,200 jobs.
    TimedWorld world(seed, {.merger_count = 3});
    world.run_for(300);
    EXPECT_LT(world.count_added_jobs(60, [&] { TimedWorld::kill_merger(world.mergers_[1]); }), 100);
    const auto interrupt_merger = [&] {
      world.stop_merger(1);
      world.run_for(3);
      world.resume_merger(1);
    };
    EXPECT_LT(world.count_added_jobs(60, interrupt_merger), 200);
    const auto replace_index = [&] {
      ++world.sources_[0].listing.version.index_id;
      world.sources_[0].index_start_ns = world.now_ns_;
    };
    EXPECT_LT(world.count_added_jobs(60, replace_index), 100);
  });
}

TEST(StreamProgressTest, StuckWatermarkCostsNoJobForOldSlices) {
  TimedWorld world(0, {.merger_count = 1});
  Source& source = world.sources_[0];
  source.is_stalled = true;
  const auto append_event = [&] { source.listing.max_time_ns = world.now_ns_; };
  world.run_for(3000, append_event);
  const std::size_t job_count = world.job_count_;
  world.run_for(600, append_event);
  // Each of its 1,200 slices is merged once, and is in two passes.
  EXPECT_LT(world.job_count_ - job_count, 4000U);
}

}  // namespace
}  // namespace curlew::stream_model
