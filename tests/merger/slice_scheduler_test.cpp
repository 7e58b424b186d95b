#include "merger/slice_scheduler.h"

#include <gmock/gmock.h>

#include "stream_model.h"
#include "support/open_bug.h"

namespace curlew::stream_model {
namespace {

/// Merger 0 of 4. Its peers keep up with it, unless a test changes their statuses.
class SliceSchedulerTest : public testing::Test {
 protected:
  /// Returns the number of new slices that it has merged for each slice index modulo 4.
  std::array<int, 4> run_ticks(int tick_count, const std::function<void(MergerStatus&)>& fault) {
    std::array<int, 4> counts{};
    for (int tick = 0; tick < tick_count; ++tick) {
      now_ns_ += kTickNs;
      const SourceListing listing{.watermark_ns = now_ns_};
      scheduler_.observe_source(0, &listing);
      for (std::uint32_t index = 1; index < 4; ++index) {
        MergerStatus status = scheduler_.update_status();
        status.merger_index = index;
        status.changes.clear();
        if (index == 1) {
          fault(status);
        }
        scheduler_.observe_peer(index, &status);
      }
      scheduler_.advance_time(now_ns_);
      while (const std::optional<SliceJob> job = scheduler_.start_job()) {
        counts.at(job->slice_index % 4) +=
            job->kind == JobKind::kNew && merged_slices_.insert(job->slice_index).second ? 1 : 0;
        scheduler_.finish_job(*job, {});
      }
    }
    return counts;
  }

  std::set<std::int64_t> merged_slices_;
  std::int64_t now_ns_ = kStartNs;
  SliceScheduler scheduler_{{.grid = kGrid,
                             .slices = {kFirstSlice, kStreamLimit},
                             .merger_count = 4,
                             .takeover_timeout_ns = 10 * kTickNs},
                            1};
};

TEST_F(SliceSchedulerTest, MergesOnlyItsOwnSlicesAlsoAcrossAPauseOfItself) {
  EXPECT_THAT(run_ticks(240, [](MergerStatus&) {}), testing::ElementsAre(12, 0, 0, 0));
  now_ns_ += 235 * kTickNs;
  scheduler_.advance_time(now_ns_);
  EXPECT_THAT(run_ticks(5, [](MergerStatus&) {}), testing::ElementsAre(12, 0, 0, 0));
}

TEST_F(SliceSchedulerTest, TakesAnEqualShareOfAPeerThatIsDeadStalledCutOffOrMisconfigured) {
  const std::vector<std::function<void(MergerStatus&)>> faults{
      [](MergerStatus& status) { status.heartbeat_count = 0; }, [](MergerStatus&) {},
      [](MergerStatus& status) { status.reachable_source_count = 0; },
      [](MergerStatus& status) { status.merger_count = 5; }};
  for (const auto& fault : faults) {
    const std::int64_t next_slice = kGrid.get_slice_index(now_ns_);
    for (std::int64_t slice = kFirstSlice; slice < next_slice; ++slice) {
      merged_slices_.insert(slice);  // By its owner, before the fault.
    }
    const auto stop_peer = [&](MergerStatus& status) {
      status.next_slice = next_slice;
      fault(status);
    };
    EXPECT_THAT(run_ticks(240, stop_peer), testing::ElementsAre(12, 4, 0, 0));
    EXPECT_THAT(run_ticks(60, [](MergerStatus&) {}), testing::ElementsAre(3, 0, 0, 0));
  }
}

TEST_F(SliceSchedulerTest, TakeoverTreatsThePeersLastStoredSliceAsNew) {
  // Merger 1 owns this slice, and merger 0 holds its copy.
  std::int64_t slice = kFirstSlice + 1;
  while (get_preferred_merger(slice, 1, 4) != 0) {
    slice += 4;
  }
  run_ticks(static_cast<int>(slice + 2 - kFirstSlice) * 5, [](MergerStatus&) {});
  ASSERT_FALSE(merged_slices_.contains(slice));
  run_ticks(20, [slice](MergerStatus& status) {
    status.heartbeat_count = 0;
    status.next_slice = slice + 1;
  });
  EXPECT_TRUE(merged_slices_.contains(slice));
}

TEST(SliceSchedulerFairnessTest, RestartedMergerChecksEverySliceDespiteEndlessRevisionsAndChecks) {
  constexpr std::int64_t kSliceCount = 50;
  SliceScheduler scheduler({.grid = {10},
                            .slices = {0, kSliceCount},
                            .max_background_job_count = 2,
                            .resumed_slice = kSliceCount},
                           2);
  scheduler.advance_time(1000);
  std::set<std::int64_t> slices;
  for (std::uint64_t round = 1; round <= 2 * kSliceCount; ++round) {
    const SourceListing late{.version = {1, round}, .late_changes = {{round, {400, 500}}}};
    const SourceListing replaced{.version = {.index_id = round}};
    scheduler.observe_source(0, &late);
    scheduler.observe_source(1, &replaced);
    for (const auto& job : {scheduler.start_job(), scheduler.start_job()}) {
      if (job) {
        slices.insert(job->slice_index);
        scheduler.finish_job(*job, {});
      }
    }
  }
  EXPECT_EQ(std::ssize(slices), kSliceCount);
}

TEST(SliceSchedulerFairnessTest, RevisesAndChecksWhileNewSlicesWait) {
  SliceScheduler scheduler(
      {.grid = {10}, .max_new_job_count = 1, .max_background_job_count = 4, .resumed_slice = 50},
      1);
  const SourceListing listing{.version = {1, 0}, .watermark_ns = 1000};
  const SourceListing late{
      .version = {1, 1}, .watermark_ns = 1000, .late_changes = {{1, {100, 200}}}};
  scheduler.observe_source(0, &listing);
  scheduler.advance_time(1000);
  scheduler.observe_source(0, &late);
  std::vector<JobKind> kinds;
  while (const std::optional<SliceJob> job = scheduler.start_job()) {
    kinds.push_back(job->kind);
  }
  EXPECT_THAT(kinds, testing::ElementsAre(JobKind::kNew, JobKind::kRevision, JobKind::kCheck));
}

TEST(SliceSchedulerDeferralTest, LaggingSourceDefersNoLateRevisionUntilItsSliceExpires) {
  constexpr std::int64_t kLagNs = 1200 * kTickNs;
  constexpr std::int64_t kLateTick = 100;
  for (const std::int64_t retention_ns : {kLagNs / 2, kLagNs + 2 * kTickNs, kStreamLimit}) {
    SliceScheduler scheduler(
        {.grid = kGrid, .slices = {kFirstSlice, kStreamLimit}, .retention_ns = retention_ns}, 2);
    bool is_revised = false;
    for (std::int64_t tick = 0; tick < 1300; ++tick) {
      const std::int64_t now_ns = kStartNs + tick * kTickNs;
      const SourceListing lagging{.watermark_ns = now_ns - kLagNs};
      SourceListing current{.watermark_ns = now_ns};
      if (tick >= kLateTick) {
        current.version.late_change_count = 1;
        current.late_changes = {{1, {kStartNs, kStartNs + 1}}};
      }
      scheduler.observe_source(0, &lagging);
      scheduler.observe_source(1, &current);
      scheduler.advance_time(now_ns);
      while (const std::optional<SliceJob> job = scheduler.start_job()) {
        const bool is_merged = job->kind == JobKind::kNew || !job->is_revision_deferred;
        is_revised |= is_merged && tick >= kLateTick && job->slice_index == kFirstSlice;
        SliceOutcome outcome{.sources = {{.source_index = 0}, {.source_index = 1}}};
        if (is_merged && lagging.watermark_ns >= job->interval.end_ns) {
          outcome.sources[0].version = lagging.version;
        }
        if (is_merged) {
          outcome.sources[1].version = current.version;
        }
        scheduler.finish_job(*job, outcome);
      }
    }
    EXPECT_TRUE(is_revised) << retention_ns;
  }
}

TEST(SliceSchedulerClockTest, WrongSystemClockNeitherExpiresSlicesNorSealsFutureOnes) {
  SliceScheduler scheduler(
      {.grid = kGrid, .slices = {kFirstSlice, kStreamLimit}, .retention_ns = 10 * kGrid.length_ns},
      1);
  const SourceListing listing{.watermark_ns = kStartNs + 30 * kGrid.length_ns};
  scheduler.observe_source(0, &listing);
  scheduler.advance_time(2 * kStartNs);
  EXPECT_EQ(scheduler.get_oldest_used_slice(), kFirstSlice + 20);
  EXPECT_LE(scheduler.count_queued_slices(JobKind::kNew), 150);
}

TEST(SliceSchedulerClockTest, NeitherTheFirstSliceNorOneFutureWatermarkExpiresASlice) {
  SliceScheduler scheduler({.grid = kGrid,
                            .slices = {2 * kFirstSlice, kStreamLimit},
                            .retention_ns = 10 * kGrid.length_ns},
                           3);
  scheduler.advance_time(2 * kStartNs);
  EXPECT_EQ(scheduler.get_oldest_used_slice(), 0);
  for (std::size_t index = 0; index < 3; ++index) {
    const SourceListing listing{.watermark_ns = index == 0 ? 2 * kStartNs : kStartNs};
    scheduler.observe_source(index, &listing);
  }
  scheduler.advance_time(2 * kStartNs);
  EXPECT_EQ(scheduler.get_oldest_used_slice(), kFirstSlice - 10);
}

TEST(SliceSchedulerClockTest, LastListingsOfRemovedHostsDoNotStopTheRetention) {
  SliceScheduler scheduler(
      {.grid = kGrid, .slices = {kFirstSlice, kStreamLimit}, .retention_ns = 10 * kGrid.length_ns},
      3);
  const std::int64_t now_ns = kStartNs + 30 * kGrid.length_ns;
  for (std::size_t index = 0; index < 3; ++index) {
    const SourceListing listing{.watermark_ns = index == 0 ? now_ns : kStartNs};
    scheduler.set_source_end(index, index == 0 ? kStreamLimit : kStartNs);
    scheduler.observe_source(index, &listing);
  }
  scheduler.advance_time(now_ns);
  EXPECT_EQ(scheduler.get_oldest_used_slice(), kFirstSlice + 20);
}

TEST(SliceSchedulerRetentionTest, MergerOwnsTheSlicesThatAPeerWithAShorterRetentionHasLetExpire) {
  for (const std::int64_t peer_retention_ns : {std::int64_t{60}, kStreamLimit}) {
    SliceScheduler scheduler({.grid = {10},
                              .slices = {0, 10},
                              .merger_count = 2,
                              .takeover_timeout_ns = 1000,
                              .resumed_slice = 10},
                             0);
    MergerStatus peer{
        .merger_index = 1, .merger_count = 2, .next_slice = 10, .retention_ns = peer_retention_ns};
    std::set<std::int64_t> owned_slices;
    for (const std::int64_t first_slice : {0, 4}) {
      peer.first_slice = first_slice;
      scheduler.observe_peer(1, &peer);
      scheduler.advance_time(100);
      while (const std::optional<SliceJob> job = scheduler.start_job()) {
        if (job->is_owner && job->slice_index % 2 == 1) {
          owned_slices.insert(job->slice_index);
        }
        scheduler.finish_job(*job, {});
      }
    }
    EXPECT_EQ(owned_slices,
              (peer_retention_ns == 60 ? std::set<std::int64_t>{1, 3} : std::set<std::int64_t>{}));
  }
}

TEST(SliceSchedulerRetentionTest, PeerWithAnUnknownRetentionMayKeepAnySlice) {
  SliceScheduler scheduler({.grid = {10}, .merger_count = 4, .retention_ns = 100}, 0);
  const MergerStatus longer{.merger_index = 1, .merger_count = 4, .retention_ns = 150};
  scheduler.observe_peer(1, &longer);
  scheduler.observe_peer(2, nullptr);
  scheduler.observe_peer(3, nullptr, /*has_run=*/false);
  EXPECT_THAT(scheduler.get_peers().list_retaining_peers(40), testing::ElementsAre(1, 2));
  EXPECT_THAT(scheduler.get_peers().list_retaining_peers(50), testing::ElementsAre(2));
}

TEST(SliceSchedulerSourceTest, AddedHostCostsNoCheckOfTheEarlierSlices) {
  SliceScheduler scheduler({.grid = {10}, .slices = {0, 1000}, .rechecked_slice_count = 0}, 0);
  scheduler.resume_run({.slices = {0, 1000}, .peers = {{}}});
  scheduler.advance_time(10'000);
  const std::int64_t previous_count = scheduler.count_queued_slices(JobKind::kCheck);
  auto table = std::make_shared<SourceTable>();
  table->records.push_back({.name = "added", .lifetimes = {{20'000, kStreamLimit}}});
  scheduler.set_table(table, /*has_new_edit=*/true);
  EXPECT_OPEN_BUG(scheduler.count_queued_slices(JobKind::kCheck) - previous_count, 0, 1000,
                  "journal/stream-progress.md");
}

TEST(SliceSchedulerSourceTest, CompleteSliceIsCheckedAgainButDoesNotWaitForAnUnreachableSource) {
  SliceScheduler scheduler({.grid = {10}, .slices = {0, 2}, .resumed_slice = 2}, 1);
  const SourceListing listing{.version = {.index_id = 1}, .watermark_ns = 100};
  scheduler.observe_source(0, &listing);
  scheduler.observe_source(0, nullptr);
  scheduler.advance_time(100);
  while (const std::optional<SliceJob> job = scheduler.start_job()) {
    const SourceOutcome source{
        .error = "unreachable", .was_contacted = true, .is_complete = job->slice_index == 0};
    scheduler.finish_job(*job, {.sources = {source}});
  }
  EXPECT_EQ(scheduler.get_sources()[0].find_first_waiting_slice(), 1);
  scheduler.observe_source(0, &listing);
  scheduler.advance_time(100);
  EXPECT_EQ(scheduler.count_queued_slices(JobKind::kCheck), 1);
  EXPECT_EQ(scheduler.count_queued_slices(JobKind::kRevision), 1);
}

TEST(SliceSchedulerCheckpointTest, ResumedRunAnnouncesEverySliceThatItMayHaveStoredBeforeACrash) {
  const SchedulerOptions options{.grid = {10}, .slices = {0, 9000}, .resumed_slice = 9000};
  SliceScheduler crashed(options, 1);
  SourceListing listing{.version = {.index_id = 1}};
  crashed.observe_source(0, &listing);
  crashed.advance_time(100'000);
  while (const std::optional<SliceJob> job = crashed.start_job()) {
    crashed.finish_job(*job, {});
  }
  for (int count = 0; count < 2; ++count) {
    std::ignore = crashed.make_checkpoint();
    crashed.confirm_checkpoint();
  }
  const ChangePosition position = crashed.update_status().get_change_position();
  listing.late_changes = {{++listing.version.late_change_count, {5000, 5001}}};
  crashed.observe_source(0, &listing);
  ASSERT_EQ(crashed.start_job().value().slice_index, 500);
  ASSERT_TRUE(crashed.needs_checkpoint(500));

  SliceScheduler resumed(SchedulerOptions{.grid = {10}, .slices = {0, 9000}, .run_id = 1}, 1);
  resumed.resume_run(crashed.make_checkpoint());
  SliceSet slices;
  resumed.update_status().list_changes(position, slices, {0, 9000});
  EXPECT_TRUE(slices.contains(500));
  EXPECT_LT(slices.count_slices(), 400);
}

TEST(SliceSchedulerCheckpointTest, ResumedRunRestoresAMissingSliceThatItHoldsForADeadPeer) {
  // Mergers 1 and 2 are its preferred holders.
  constexpr std::int64_t kMissingSlice = 1;
  SliceScheduler scheduler(
      {.grid = {10}, .slices = {0, 6}, .merger_count = 3, .rechecked_slice_count = 0}, 0);
  scheduler.resume_run({.slices = {0, 6}, .peers = {{}, {}, {.is_available = false}}});
  scheduler.advance_time(1000);
  ASSERT_FALSE(scheduler.get_peers().is_preferred_holder(kMissingSlice));
  scheduler.observe_stored_slices(0, std::array<std::int64_t, 5>{0, 2, 3, 4, 5});
  EXPECT_EQ(scheduler.start_job().value_or(SliceJob{}).slice_index, kMissingSlice);
}

TEST(SliceSchedulerCopyTest, MergerTakesOverAPeerThatExitedBeforeItsStart) {
  SliceScheduler scheduler(
      {.grid = {10}, .slices = {0, 2}, .merger_count = 2, .takeover_timeout_ns = 100}, 0);
  const MergerStatus status{.merger_index = 1,
                            .merger_count = 2,
                            .heartbeat_count = 1,
                            .next_slice = 2,
                            .is_finished = true};
  std::set<std::int64_t> owned_slices;
  for (std::int64_t now_ns = 1000; now_ns < 2000 && !scheduler.is_finished(); now_ns += 10) {
    scheduler.observe_peer(1, &status);
    scheduler.advance_time(now_ns);
    while (const std::optional<SliceJob> job = scheduler.start_job()) {
      if (job->is_owner) {
        owned_slices.insert(job->slice_index);
      }
      scheduler.finish_job(*job, {});
    }
  }
  EXPECT_TRUE(scheduler.is_finished());
  EXPECT_THAT(owned_slices, testing::ElementsAre(0, 1));
}

TEST(SliceSchedulerCopyTest, MergerRevisesTheSlicesOfAPeerThatExitedDuringItsRun) {
  SliceScheduler scheduler(
      {.grid = {10}, .slices = {0, 2}, .merger_count = 2, .takeover_timeout_ns = 100}, 0);
  MergerStatus status{.merger_index = 1, .merger_count = 2, .heartbeat_count = 1, .next_slice = 2};
  for (std::int64_t now_ns = 1000; now_ns < 2000; now_ns += 10) {
    scheduler.observe_peer(1, &status);
    status.is_finished = true;
    scheduler.advance_time(now_ns);
    while (const std::optional<SliceJob> job = scheduler.start_job()) {
      scheduler.finish_job(*job, {});
    }
  }
  scheduler.request_check(1);
  const SliceJob job = scheduler.start_job().value_or(SliceJob{});
  ASSERT_EQ(job.slice_index, 1);
  EXPECT_TRUE(job.is_owner);
}

TEST(SliceSchedulerCopyTest, NearlyFullMergerRepairsOnlyTheSlicesThatItHoldsAnyway) {
  for (const bool is_nearly_full : {false, true}) {
    SliceScheduler scheduler({.grid = {10},
                              .slices = {0, 6},
                              .merger_count = 3,
                              .takeover_timeout_ns = 100,
                              .rechecked_slice_count = 0},
                             0);
    scheduler.resume_run({.slices = {0, 6}, .peers = {{}, {}, {}}});
    scheduler.set_disk_nearly_full(is_nearly_full);
    std::set<std::int64_t> slices;
    for (std::int64_t now_ns = 1000; now_ns < 2000; now_ns += 10) {
      scheduler.advance_time(now_ns);
      while (const std::optional<SliceJob> job = scheduler.start_job()) {
        slices.insert(job->slice_index);
        scheduler.finish_job(*job, {});
      }
    }
    EXPECT_EQ(slices.size(), is_nearly_full ? 4 : 6);
  }
}

TEST(SliceSchedulerCopyTest, SliceCountsAsQueuedWhileItRunsOrAwaitsItsRetry) {
  SliceScheduler scheduler({.grid = {10}, .slices = {0, 1}, .resumed_slice = 1}, 0);
  scheduler.advance_time(1000);
  const SliceJob job = scheduler.start_job().value();
  EXPECT_EQ(scheduler.count_queued_slices(JobKind::kCheck), 1);
  scheduler.finish_job(job, {.needs_retry = true});
  EXPECT_EQ(scheduler.count_queued_slices(JobKind::kCheck), 1);
}

TEST(SliceSchedulerCopyTest, MergerIsNotFinishedWhileAPeerStillRevisesSlices) {
  SliceScheduler scheduler(
      {.grid = {10}, .slices = {0, 1}, .merger_count = 2, .takeover_timeout_ns = 1000}, 0);
  MergerStatus peer{
      .merger_index = 1, .merger_count = 2, .next_slice = 1, .first_pending_slice = 0};
  scheduler.observe_peer(1, &peer);
  scheduler.advance_time(1000);
  while (const std::optional<SliceJob> job = scheduler.start_job()) {
    scheduler.finish_job(*job, {});
  }
  EXPECT_FALSE(scheduler.is_finished());
  peer.first_pending_slice = 1;
  scheduler.observe_peer(1, &peer);
  EXPECT_TRUE(scheduler.is_finished());
}

}  // namespace
}  // namespace curlew::stream_model
