// Random writers, late events, deaths and restarts of the publisher, against a list of all events.

#include <algorithm>
#include <random>

#include "stamp_source/published_directory.h"

namespace curlew {
namespace {

constexpr std::int64_t kSliceNs = kSecondNs / 2;
constexpr int kFirstSeedWithLosses = 8;

class IndexModelTest : public PublishedDirectory, public testing::WithParamInterface<int> {
 protected:
  /// What a merger remembers of a complete slice.
  struct MergedSlice {
    std::uint64_t late_change_count = 0;
    std::multiset<std::uint64_t> event_ids;
    bool has_gap = false;
  };

  static StreamInterval get_slice(std::size_t index) {
    const std::int64_t begin_ns = kStartNs + static_cast<std::int64_t>(index) * kSliceNs;
    return {begin_ns, begin_ns + kSliceNs};
  }

  std::int64_t draw(std::int64_t limit) {
    return std::uniform_int_distribution<std::int64_t>(0, limit - 1)(random_);
  }

  void write_block(ManualWriter& writer) {
    std::map<std::uint64_t, std::int64_t> events;
    for (std::int64_t count = 1 + draw(400); count > 0; --count) {
      const std::int64_t age_ns = draw(3000) == 0 ? draw(now_ns_ - kStartNs) : draw(50'000'000);
      events[times_ns_.size()] = now_ns_ - age_ns;
      times_ns_.push_back(now_ns_ - age_ns);
    }
    writer.write_events(events);
  }

  /// The publisher never sees this writer's file.
  void lose_writer() {
    {
      ManualWriter writer(get_path("lost.stamps"));
      writer.write_events({{0, now_ns_}});
      writer.finish_series();
    }
    std::filesystem::remove(get_path("lost.stamps"));
    lost_times_ns_.push_back(now_ns_);
  }

  void run_step() {
    if (GetParam() >= kFirstSeedWithLosses && draw(200) == 0) {
      lose_writer();
    }
    now_ns_ += draw(100) == 0 ? draw(20 * kSecondNs) : draw(100'000'000);
    const auto index = static_cast<std::size_t>(draw(std::ssize(writers_)));
    std::optional<ManualWriter>& writer = writers_[index];
    if (const std::int64_t action = draw(200); !writer) {
      writer.emplace(get_path(fmt::format("w {}.stamps", index > 0 ? index : times_ns_.size() + 9)),
                     index > 0 ? 1 << 16 : 0);
      write_block(*writer);
    } else if (action < 120) {
      write_block(*writer);
    } else if (action < 160) {
      writer->record_progress(now_ns_ - 100'000'000);
    } else if (action < 193) {
      publish(now_ns_ - 100'000'000);
      update_slices();
    } else if (action < 195) {
      writer->finish_series();
      writer.reset();
    } else if (action < 197) {
      writer.reset();
    } else {
      restart_publisher();
    }
  }

  /// Lists a slice only when it is new or a late change overlaps it.
  void update_slices() {
    const SourceListing status = list_interval({});
    EXPECT_GE(status.watermark_ns, std::exchange(watermark_ns_, status.watermark_ns));
    for (std::size_t index = 0; get_slice(index).end_ns <= status.watermark_ns; ++index) {
      const StreamInterval slice = get_slice(index);
      if (index == slices_.size() ||
          std::ranges::any_of(status.late_changes, [&](const LateChange& change) {
            return change.number > slices_[index].late_change_count &&
                   change.interval.overlaps(slice);
          })) {
        const SourceListing listing = list_interval(slice);
        ASSERT_TRUE(listing.is_complete(slice) || !lost_times_ns_.empty());
        slices_.resize(std::max(slices_.size(), index + 1));
        slices_[index] = {listing.version.late_change_count, fetch_events(listing, slice),
                          listing.has_gap};
      }
    }
  }

  std::mt19937_64 random_{static_cast<std::uint64_t>(GetParam())};
  std::int64_t now_ns_ = kStartNs + kSecondNs;
  std::int64_t watermark_ns_ = stamp_format::kNoTimeNs;
  std::vector<std::int64_t> times_ns_;  ///< By event identifier.
  std::vector<std::int64_t> lost_times_ns_;
  std::array<std::optional<ManualWriter>, 3> writers_;
  std::vector<MergedSlice> slices_;
};

TEST_P(IndexModelTest, EveryEventReachesItsSliceOnce) {
  for (int step = 0; step < 800; ++step) {
    run_step();
  }
  for (auto& writer : writers_) {
    writer.reset();
  }
  publish(now_ns_ + kSecondNs);
  update_slices();
  std::vector<std::multiset<std::uint64_t>> expected(slices_.size());
  for (std::size_t event_id = 0; event_id < times_ns_.size(); ++event_id) {
    expected.at(static_cast<std::size_t>((times_ns_[event_id] - kStartNs) / kSliceNs))
        .insert(event_id);
  }
  for (std::size_t index = 0; index < slices_.size(); ++index) {
    ASSERT_EQ(slices_[index].event_ids, expected[index]) << "slice " << index;
  }
  for (const std::int64_t time_ns : lost_times_ns_) {
    EXPECT_TRUE(slices_.at(static_cast<std::size_t>((time_ns - kStartNs) / kSliceNs)).has_gap);
  }
  EXPECT_GT(list_interval({}).version.late_change_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, IndexModelTest, testing::Range(0, 12));

}  // namespace
}  // namespace curlew
