#include "stream_model_io.h"

namespace curlew::stream_model {
namespace {

/// Blocks are damaged and files are moved too early. Some worlds get them all back.
class LossWorld final : public World {
 public:
  LossWorld(std::uint32_t seed, Coverage& coverage) : World(seed, coverage) {
    loses_blocks_ = true;
  }

 private:
  static void set_lost(Source& source, Block& block, bool is_lost) {
    if (std::exchange(block.is_lost, is_lost) != is_lost) {
      source.add_late_change(block.time_ns);
    }
  }

  void inject_further_fault() override {
    Source& source = sources_[draw_index(sources_.size())];
    File& file = source.files[draw_index(source.files.size())];
    if (draw_fault(8)) {
      file.is_gone = !file.is_gone;
    } else if (!file.blocks.empty() && draw_fault(2)) {
      Block& block = file.blocks[draw_index(file.blocks.size())];
      set_lost(source, block, !block.is_lost);
    }
  }

  void end_further_faults() override {
    const bool restores_all = draw_index(2) == 0;
    for (Source& source : sources_) {
      for (File& file : source.files) {
        for (Block& block : file.blocks) {
          set_lost(source, block, !restores_all && (block.is_lost || file.is_gone));
        }
        file.is_gone = false;
      }
    }
  }
};

/// Hosts are added, lost, removed and replaced under their names, and some outlive their `to`. Each
/// merger gets the lists at its own pace. Only the addition of a host waits for all of them.
class MembershipWorld final : public World {
 public:
  MembershipWorld(std::uint32_t seed, Coverage& coverage) : World(seed, coverage) {
    keeps_first_disk_ = true;
  }

 private:
  /// Restarts a merger with each list up to `list_index`.
  void advance_list(std::size_t index, std::size_t list_index) {
    Merger& merger = mergers_[index];
    restart_merger(index);
    for (std::size_t step = merger.list_index + 1; step <= list_index; ++step) {
      kill_merger(merger);
      merger.list_index = step;
      const Result<> result = start_merger(index);
      ASSERT_TRUE(result) << result.error().message;
    }
  }

  void add_host(const std::string& name) {
    std::vector<StreamSource> lines = lists_.back();
    std::erase_if(lines, [&name](const StreamSource& line) { return line.name == name; });
    Source& source = add_source(name);
    source.listing.version.index_id = 1000 * source.writer_id;
    const bool is_replacement = std::ranges::count(sources_, name, &Source::name) > 1;
    // A standby machine has an old index.
    source.index_start_ns = is_replacement && draw_fault(2) ? 0 : now_ns_;
    source.lifetime.begin_ns = now_ns_ + 2 * kGrid.length_ns;
    // A new name may first get a `from` that precedes its index.
    const bool is_early = !is_replacement && draw_fault(2);
    source.has_corrected_from = is_early;
    lines.push_back({name, std::to_string(sources_.size() - 1), source.lifetime});
    std::ranges::sort(lines, {}, &StreamSource::name);
    if (is_early) {
      std::ranges::find(lists_.emplace_back(lines), name, &StreamSource::name)->lifetime.begin_ns =
          kStartNs;
    }
    lists_.push_back(lines);
    for (std::size_t index = 0; index < mergers_.size(); ++index) {
      advance_list(index, lists_.size() - (is_early ? 2 : 1));
      mergers_[index].backup = mergers_[index].disk;
    }
  }

  void change_line(std::size_t line_index) {
    std::vector<StreamSource> lines = lists_.back();
    Source& source = sources_[std::stoul(lines[line_index].location)];
    if (source.declared_end_ns == kStreamLimit && now_ns_ > source.lifetime.begin_ns) {
      source.declared_end_ns = lines[line_index].lifetime.end_ns = now_ns_ + kTickNs;
      source.is_destroyed = !draw_fault(3);
      source.lifetime.end_ns = source.declared_end_ns + (source.is_destroyed ? 0 : 30 * kTickNs);
    } else if (source.is_destroyed && draw_fault(2)) {
      return add_host(std::string(source.name));
    } else if (source.is_destroyed) {
      lines.erase(lines.begin() + static_cast<std::ptrdiff_t>(line_index));
    }
    lists_.push_back(lines);
  }

  void inject_further_fault() override {
    if (now_ns_ < kStartNs + 2 * kTickNs) {
      return;
    }
    if (draw_fault(100)) {
      add_host(fmt::format("host{:02}", sources_.size()));
    } else if (draw_fault(25) && lists_.back().size() > 1) {
      change_line(1 + draw_index(lists_.back().size() - 1));
    } else if (const std::size_t index = draw_index(mergers_.size());
               draw_fault(10) && mergers_[index].list_index + 1 < lists_.size()) {
      advance_list(index, mergers_[index].list_index + 1);
    }
  }

  void end_further_faults() override {
    std::erase_if(lists_.emplace_back(std::vector(lists_.back())),
                  [this](const StreamSource& line) {
                    return sources_[std::stoul(line.location)].is_destroyed;
                  });
    for (std::size_t index = 0; index < mergers_.size(); ++index) {
      advance_list(index, lists_.size() - 1);
    }
    // An outdated edit can outlast the disk of the merger that would have superseded it. The log
    // then names the source, and the operator repeats its removal.
    restart_merger(0);
    std::vector<StreamSource> lines = lists_.back();
    for (const SourceRecord& record : mergers_[0].disk.settings->table.records) {
      if (loses_disks_ && !record.is_retired &&
          find_source_line(lists_.back(), record.name) == nullptr) {
        const Source& source =
            *std::ranges::find(sources_.rbegin(), sources_.rend(), record.name, &Source::name);
        lines.push_back({source.name, std::to_string(source.writer_id - 1), source.lifetime});
      }
    }
    std::ranges::sort(lines, {}, &StreamSource::name);
    lists_.insert(lists_.end(), {lines, lists_.back()});
    advance_list(0, lists_.size() - 1);
  }
};

/// The mergers have a retention, and their clocks step.
class RetentionWorld final : public World {
 public:
  RetentionWorld(std::uint32_t seed, Coverage& coverage) : World(seed, coverage) {
    retention_ns_ = 100 * kTickNs;
  }

 private:
  void inject_further_fault() override {
    if (draw_fault(20)) {
      mergers_[draw_index(mergers_.size())].clock_offset_ns =
          (static_cast<std::int64_t>(draw_index(3)) - 1) * 18'000 * kTickNs;
    }
  }

  void end_further_faults() override {
    for (Merger& merger : mergers_) {
      merger.clock_offset_ns = 0;
    }
  }
};

template <typename Scenario>
Coverage run_seeds(std::uint32_t seed_count, bool has_progress_faults = false) {
  Coverage coverage;
  for_each_seed(seed_count, [&](std::uint32_t seed) {
    Scenario(seed, coverage).run_scenario(has_progress_faults);
  });
  return coverage;
}

TEST(StreamModelTest, SliceThatLacksAListedBlockHasAGapUntilItIsRestored) {
  const Coverage coverage = run_seeds<LossWorld>(300);
  EXPECT_GT(coverage.fall_count, 100U);
  EXPECT_GT(coverage.recovery_count, 1000U);
  EXPECT_GT(coverage.final_gap_count, 1000U);
}

TEST(StreamModelTest, NoChangeOfTheSourcesHidesAnEventOrLeavesAFalseGap) {
  const Coverage coverage = run_seeds<MembershipWorld>(300);
  EXPECT_GT(coverage.recovery_count, 100U);
  EXPECT_GT(coverage.final_gap_count, 1000U);
}

TEST(StreamModelTest, RetentionDeletesOnlyOldSlicesWhateverTheClock) {
  EXPECT_GT(run_seeds<RetentionWorld>(200).expiry_count, 1000U);
}

TEST(StreamModelTest, EveryRevisionIsItsRangesAndTheFinalOnesHaveEveryEventOnce) {
  const Coverage coverage = run_seeds<World>(500);
  EXPECT_GT(coverage.sealed_count, 1000U);
  EXPECT_GT(coverage.join_count, 100U);
  EXPECT_GT(coverage.inherited_deletion_count, 1000U);
  EXPECT_GT(coverage.takeover_count, 1000U);
}

TEST(StreamModelTest, NeitherDelegationsNorCheckpointsLoseASliceUnderAnyFault) {
  for (const Coverage& coverage :
       {run_seeds<World>(200, true), run_seeds<LossWorld>(100, true),
        run_seeds<MembershipWorld>(100, true), run_seeds<RetentionWorld>(100, true)}) {
    EXPECT_GT(coverage.delegation_count, 100U);
    EXPECT_GT(coverage.resumption_count, 100U);
  }
}

TEST(StreamModelTest, LaggingSourcesCauseOneRevisionOfASliceTogether) {
  Coverage coverage;
  for (std::uint32_t seed = 0; seed < 20; ++seed) {
    EXPECT_EQ(World(seed, coverage).run_lagging_scenario(), 2) << seed;
  }
}

}  // namespace
}  // namespace curlew::stream_model
