// Readers beside the model's mergers, in worlds that lose no event.

#include "model_reader.h"
#include "stream_model_io.h"

namespace curlew::stream_model {
namespace {

/// Has a default reader and a `--sealed` one, each of which reaches a random set of mergers.
class ReaderWorld final : public World {
 public:
  ReaderWorld(std::uint32_t seed, Coverage& coverage) : World(seed, coverage) {}

  /// Every reader ends with the final revision.
  void check_final_reads() {
    for (auto& [key, reader] : readers_) {
      const std::vector<StoredRevision> revisions = list_revisions(key.first, {});
      examine_slice(key.first, key.second, revisions, /*has_quorum=*/true);
      EXPECT_FALSE(reader.is_pending) << key.first;
      ASSERT_TRUE(reader.knowledge.returned) << key.first;
      EXPECT_EQ(reader.knowledge.returned->state, SourceState::kComplete) << key.first;
      std::size_t event_count = 0;
      visit_events(kGrid.get_interval(key.first), [&](auto&&...) { ++event_count; });
      EXPECT_EQ(reader.knowledge.returned->event_count, event_count) << key.first;
    }
  }

  /// Examinations in which a quorum lacked events that the reader knew of.
  std::size_t outdated_quorum_count = 0;

 private:
  void inject_further_fault() override {
    const std::int64_t end_slice = kGrid.get_slice_index(now_ns_) + 1;
    for (Source& source : sources_) {
      if (draw_fault(4)) {
        source.append_event(now_ns_ - static_cast<std::int64_t>(draw_index(30 * kTickNs)));
      }
    }
    for (std::int64_t slice = std::max(slices_.begin, end_slice - 10); slice < end_slice; ++slice) {
      std::set<std::size_t> unreachable;
      for (std::size_t index = 0; index < mergers_.size(); ++index) {
        if (!mergers_[index].is_served || draw_fault(4)) {
          unreachable.insert(index);
        }
      }
      // The model deletes a file that has only one copy.
      const bool has_quorum = unreachable.size() < (loses_disks_ ? copy_count_ : 1);
      examine_slice(slice, draw_fault(2) ? SourceState::kComplete : SourceState::kMissing,
                    list_revisions(slice, unreachable), has_quorum);
    }
  }

  std::vector<StoredRevision> list_revisions(std::int64_t slice,
                                             const std::set<std::size_t>& unreachable) const {
    std::vector<StoredRevision> revisions;
    for (std::size_t index = 0; index < mergers_.size(); ++index) {
      const auto& manifests = mergers_[index].disk.manifests;
      if (!unreachable.contains(index) && manifests.contains(slice)) {
        revisions.push_back({.merger_index = index, .manifest = manifests.at(slice)});
      }
    }
    return revisions;
  }

  void examine_slice(std::int64_t slice, SourceState min_state,
                     const std::vector<StoredRevision>& revisions, bool has_quorum) {
    ModelReader& reader = readers_.try_emplace({slice, min_state}, min_state).first->second;
    const auto taken = reader.examine_revisions(revisions, has_quorum, !draw_fault(4));
    outdated_quorum_count += has_quorum && reader.is_partial ? 1 : 0;
    if (has_quorum) {
      EXPECT_NE(reader.awaited_state, SourceState::kGap) << "a false gap in slice " << slice;
    }
    if (taken && taken->get_state() == SourceState::kComplete) {
      visit_events(kGrid.get_interval(slice), [&](const auto& key, auto&, auto&, auto offset) {
        EXPECT_TRUE(!has_block(reader.knowledge.joined, key, offset) ||
                    data_[taken->data.id].contains({key, offset}));
      });
    }
  }

  std::map<std::pair<std::int64_t, SourceState>, ModelReader> readers_;
};

TEST(StreamReaderModelTest, ReaderReportsNoGapWithoutALossAndEndsWithEveryEvent) {
  Coverage coverage;
  std::size_t outdated_quorum_count = 0;
  for_each_seed(200, [&](std::uint32_t seed) {
    ReaderWorld world(seed, coverage);
    world.run_scenario(/*has_progress_faults=*/seed % 2 == 0);
    world.check_final_reads();
    outdated_quorum_count += world.outdated_quorum_count;
  });
  EXPECT_GT(outdated_quorum_count, 1000U);
}

}  // namespace
}  // namespace curlew::stream_model
