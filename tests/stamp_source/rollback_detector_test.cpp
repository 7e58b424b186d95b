#include "stamp_source/rollback_detector.h"

#include <gmock/gmock.h>

#include <random>
#include <set>

#include "stamp_source/source_observer.h"
#include "support/open_bug.h"

namespace curlew {
namespace {

SteadyTime get_steady_time(int second) { return SteadyTime{std::chrono::seconds{second}}; }

/// A host's listing, with the ground truth of its descent.
struct ModelListing {
  StampIndex index;
  std::vector<int> ancestor_ids;  ///< Of its index, in order. The last one is its own.
};

class RollbackModel {
 public:
  explicit RollbackModel(std::uint32_t seed) : random_(seed) {
    replace_index();
    snapshot_ = listing_;
  }

  void run_step(int& rejection_count) {
    Observer& observer = observers_[random_() % observers_.size()];
    switch (random_() % 12) {
      case 0:
        snapshot_ = listing_;
        return;
      case 1:
        if (random_() % 4 == 0) {
          listing_ = snapshot_;
          publish_listing(true);
        }
        return;
      case 2:  // A power loss undoes a listing that a merger has seen.
        if (const ModelListing durable = listing_; random_() % 2 == 0) {
          publish_listing(random_() % 2 == 0);
          check_listing(observer, rejection_count);
          listing_ = durable;
        }
        return publish_listing(true);
      case 3:
        if (random_() % 8 == 0) {
          replace_index();
        }
        return;
      case 4:  // A merger restarts.
      {
        const SourceObservations stored = std::exchange(observer.detector, {}).get_observations();
        return observer.detector.add_observations(stored, advance_time());
      }
      case 5: {
        const Observer peer = observers_[random_() % observers_.size()];
        observer.detector.add_observations(peer.detector.get_observations(), advance_time());
        observer.durable_ids.insert(peer.durable_ids.begin(), peer.durable_ids.end());
        observer.rejected_ids.insert(peer.rejected_ids.begin(), peer.rejected_ids.end());
        return;
      }
      case 6:
      case 7:
        return check_listing(observer, rejection_count);
      default:
        return publish_listing(false);
    }
  }

 private:
  struct Observer {
    RollbackDetector detector;
    std::set<std::pair<std::uint64_t, int>> durable_ids;  ///< With their index identifiers.
    std::set<std::uint64_t> rejected_ids;
  };

  SteadyTime advance_time() { return now_ += std::chrono::seconds{1}; }

  void publish_listing(bool begins_run) {
    if (begins_run) {
      listing_.index.add_run(++last_id_);
    }
    ++listing_.index.sequence_number;
    listing_.ancestor_ids.push_back(++last_id_);
  }

  void replace_index() {
    listing_ = {{.version = {.index_id = static_cast<std::uint64_t>(++last_id_)}}, {++last_id_}};
    publish_listing(true);
  }

  void check_listing(Observer& observer, int& rejection_count) {
    const std::uint64_t index_id = listing_.index.version.index_id;
    for (const auto& [observed_index_id, id] : observer.durable_ids) {
      if (observed_index_id == index_id && std::ranges::count(listing_.ancestor_ids, id) == 0) {
        observer.rejected_ids.insert(index_id);
      }
    }
    const bool is_valid = !observer.rejected_ids.contains(index_id);
    const SteadyTime request_time = advance_time();
    ASSERT_EQ(
        observer.detector.check_listing(listing_.index, request_time, advance_time()).has_value(),
        is_valid);
    rejection_count += is_valid ? 0 : 1;
    if (is_valid) {
      observer.durable_ids.emplace(index_id, listing_.ancestor_ids.end()[-2]);
      for (const auto& [observed_index_id, id] : observer.durable_ids) {
        if (observed_index_id != index_id) {
          observer.rejected_ids.insert(observed_index_id);
        }
      }
    }
  }

  std::mt19937 random_;
  ModelListing listing_;
  ModelListing snapshot_;
  std::array<Observer, 3> observers_;
  int last_id_ = 0;
  SteadyTime now_;
};

TEST(RollbackDetectorTest, RejectsExactlyTheIndexesThatLostAnObservedListingOrWereReplaced) {
  int rejection_count = 0;
  for (std::uint32_t seed = 0; seed < 3000 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    RollbackModel model(seed);
    for (int step = 0; step < 100; ++step) {
      model.run_step(rejection_count);
    }
  }
  EXPECT_GT(rejection_count, 1000);
}

TEST(RollbackDetectorTest, AcceptsAnOlderListingThatWasRequestedEarlier) {
  const StampIndex older{.version = {1}, .sequence_number = 5};
  RollbackDetector detector;
  detector.add_observations({.listings = {{1, 0, 9}, {2, 0, 1}}}, get_steady_time(2));
  EXPECT_TRUE(detector.check_listing(older, get_steady_time(1), get_steady_time(3)));
  EXPECT_TRUE(detector.get_observations().rejected_index_ids.empty());
  EXPECT_FALSE(detector.check_listing(older, get_steady_time(4), get_steady_time(5)));
}

/// Checks a listing of the index 1, whose only run is 7.
bool check_sequence_number(RollbackDetector& detector, std::uint64_t sequence_number, int second) {
  const StampIndex listing{.version = {1}, .sequence_number = sequence_number, .runs = {{7, 1}}};
  return detector.check_listing(listing, get_steady_time(second), get_steady_time(second))
      .has_value();
}

TEST(RollbackDetectorTest, StaleListingIsRefusedWithoutRejectingItsIndex) {
  RollbackDetector detector;
  detector.add_observations({.listings = {{1, 7, 20}}}, get_steady_time(1));
  EXPECT_FALSE(check_sequence_number(detector, 10, 2));
  EXPECT_FALSE(check_sequence_number(detector, 10, 3));
  // The cache has since read this listing, and a peer a later one.
  detector.add_observations({.listings = {{1, 7, 30}}}, get_steady_time(4));
  EXPECT_FALSE(check_sequence_number(detector, 25, 5));
  EXPECT_TRUE(check_sequence_number(detector, 31, 6));
}

// After a snapshot that includes the memory, the publisher may continue its run.
TEST(RollbackDetectorTest, RejectsAnIndexThatAdvancesBelowAnObservedListing) {
  RollbackDetector detector;
  EXPECT_TRUE(check_sequence_number(detector, 20, 1));
  EXPECT_FALSE(check_sequence_number(detector, 10, 2));
  EXPECT_FALSE(check_sequence_number(detector, 11, 3));
  EXPECT_FALSE(check_sequence_number(detector, 30, 4));
}

/// The merger has read the listing 20 of one run, whose listings are a second apart.
class OlderListingTest : public testing::Test {
 protected:
  OlderListingTest() { EXPECT_TRUE(check_listing(20)); }

  /// The listings after `restored_number` are those of a host that was restored with its memory.
  bool check_listing(std::uint32_t number, std::uint32_t restored_number = UINT32_MAX,
                     std::int64_t clock_advance_s = 0) {
    StampIndex listing{.version = {1},
                       .watermark_ns = (number + clock_advance_s) * 1'000'000'000,
                       .runs = {{7, 1}},
                       .boots = {{.boot_key = 11}}};
    for (std::uint32_t next = 1; next <= number; ++next) {
      listing.advance_sequence_number(next > restored_number ? next + 1000 : next);
    }
    ++second_;
    return detector_.check_listing(listing, get_steady_time(second_), get_steady_time(second_))
        .has_value();
  }

  [[nodiscard]] bool is_rejected() const {
    return !detector_.get_observations().rejected_index_ids.empty();
  }

  RollbackDetector detector_;
  int second_ = 0;
};

TEST_F(OlderListingTest, SeveralCachesDoNotGetTheIndexRejected) {
  for (const std::uint32_t number : {10, 11, 19, 20, 12, 13, 30, 25, 29, 31}) {
    EXPECT_EQ(check_listing(number), number == 20 || number >= 30) << number;
  }
  EXPECT_FALSE(is_rejected());
}

TEST_F(OlderListingTest, RestoredHostIsRejectedOnceItsClockIsCorrected) {
  EXPECT_FALSE(check_listing(10, 10));
  EXPECT_FALSE(check_listing(11, 10, 60));
  EXPECT_TRUE(is_rejected());
}

TEST_F(OlderListingTest, RestoredHostThatHasCaughtUpUnseenIsRejected) {
  EXPECT_FALSE(check_listing(30, 10));
  EXPECT_TRUE(is_rejected());
}

TEST_F(OlderListingTest, SourceThatAdvancedBelowAListingIsRejectedWithoutItsNonce) {
  EXPECT_FALSE(check_listing(10, 10));
  EXPECT_FALSE(check_listing(11, 10));
  EXPECT_FALSE(check_listing(20 + kMaxListingNonceCount, 10));
  EXPECT_TRUE(is_rejected());
}

TEST(RollbackDetectorTest, ObservedPowerLossesHaveNoGapAfterAnyFurtherReboots) {
  constexpr std::int64_t kSecondNs = 1'000'000'000;
  for (const int power_loss_period : {1, 3, 1000}) {
    RollbackDetector detector;
    StampIndex listing{.version = {1}, .runs = {{7, 1}}};
    for (int boot_index = 0; boot_index < 100; ++boot_index) {
      listing.is_stopped = (boot_index - 1) % power_loss_period != 0;
      listing.add_boot(boot_index + 1, 100 * kSecondNs * boot_index);
      for (const int second : {boot_index * 100 + 1, boot_index * 100 + 2}) {
        listing.watermark_ns = second * kSecondNs;
        listing.advance_sequence_number(1);
        ASSERT_TRUE(
            detector.check_listing(listing, get_steady_time(second), get_steady_time(second)));
        ASSERT_TRUE(detector.list_unproved_gaps(listing, 0).empty()) << boot_index;
      }
    }
    EXPECT_LE(detector.get_observations().boots.size(), power_loss_period == 1000 ? 2U : 34U);
  }
}

TEST(RollbackDetectorTest, ListingsFromAPeerDoNotEvictTheObservationOfAnotherRun) {
  RollbackDetector detector;
  detector.add_observations({.listings = {{1, 6, 20}}}, get_steady_time(1));
  for (std::uint64_t sequence_number = 10; sequence_number < 100; ++sequence_number) {
    detector.add_observations({.listings = {{1, 7, sequence_number}}}, get_steady_time(2));
  }
  EXPECT_LE(detector.get_observations().listings.size(), 16U);
  EXPECT_FALSE(check_sequence_number(detector, 100, 3));
}

TEST(RollbackDetectorTest, OutdatedPeerDoesNotEvictARecentRejection) {
  SourceObservations outdated;
  SourceObservations current;
  for (std::uint64_t index_id = 100; index_id < 116; ++index_id) {
    outdated.rejected_index_ids.push_back(index_id);
    current.rejected_index_ids.push_back(index_id == 115 ? 1 : index_id + 1);
  }
  for (const auto& order : {std::array{current, outdated}, std::array{outdated, current}}) {
    RollbackDetector detector;
    for (const SourceObservations& observations : order) {
      detector.add_observations(observations, get_steady_time(1));
    }
    EXPECT_FALSE(check_sequence_number(detector, 1, 2));
  }
}

TEST(RollbackDetectorTest, ListingOfUnprovableDescentFailsUnlessAPeerHasFollowedTheIndex) {
  const StampIndex listing{.version = {1}, .sequence_number = 900, .runs = {{8, 500}}};
  RollbackDetector detector;
  detector.add_observations({.listings = {{1, 7, 20}}}, get_steady_time(1));
  EXPECT_FALSE(detector.check_listing(listing, get_steady_time(2), get_steady_time(2)));
  detector.add_observations({.listings = {{1, 8, 600}}}, get_steady_time(3));
  EXPECT_TRUE(detector.check_listing(listing, get_steady_time(4), get_steady_time(4)));
}

/// The host's first boot ends at 100 s with an unclosed writer, and its second begins at 160 s.
class UnobservedRebootTest : public testing::Test {
 protected:
  static constexpr std::int64_t kSecondNs = 1'000'000'000;

  static void read_first_boot(RollbackDetector& detector, int watermark_second, int second) {
    const StampIndex listing{.version = {1},
                             .sequence_number = 5,
                             .watermark_ns = watermark_second * kSecondNs,
                             .runs = {{7, 1}},
                             .boots = {{.boot_key = 11}}};
    EXPECT_TRUE(detector.check_listing(listing, get_steady_time(second), get_steady_time(second)));
  }

  static void observe_first_boot(RollbackDetector& detector, int end_second) {
    read_first_boot(detector, end_second - 1, end_second - 1);
    read_first_boot(detector, end_second, end_second);
  }

  std::vector<StreamInterval> list_gaps(std::int64_t unclosed_watermark_ns = 100 * kSecondNs) {
    const StampIndex listing{
        .version = {1},
        .sequence_number = 9,
        .watermark_ns = 170 * kSecondNs,
        .runs = {{7, 1}, {8, 7}},
        .boots = {{.boot_key = 11}, {12, 160 * kSecondNs, unclosed_watermark_ns}}};
    EXPECT_TRUE(detector_.check_listing(listing, get_steady_time(170), get_steady_time(170)));
    return detector_.list_unproved_gaps(listing, kSecondNs / 2);
  }

  RollbackDetector detector_;
};

TEST_F(UnobservedRebootTest, ObservedPowerLossGivesNoGap) {
  observe_first_boot(detector_, 99);
  EXPECT_TRUE(list_gaps().empty());
}

TEST_F(UnobservedRebootTest, PowerLossWhoseLastSecondsAnOverloadedMergerMissesIsAGap) {
  observe_first_boot(detector_, 98);
  EXPECT_OPEN_BUG(list_gaps(), testing::IsEmpty(), testing::SizeIs(1),
                  "journal/stream-rollback.md");
}

TEST_F(UnobservedRebootTest, ListingThatIsFirstReadAfterTheRebootIsNoObservation) {
  observe_first_boot(detector_, 50);
  read_first_boot(detector_, 100, 159);
  EXPECT_EQ(list_gaps().size(), 1U);
}

TEST_F(UnobservedRebootTest, RebootAfterEveryWriterHasClosedGivesNoGap) {
  EXPECT_TRUE(list_gaps(stamp_format::kNoTimeNs).empty());
}

TEST_F(UnobservedRebootTest, DowntimeIsAGapUntilAPeerHasObservedTheEndOfTheBoot) {
  const std::vector<StreamInterval> downtime{{99 * kSecondNs, 160 * kSecondNs}};
  EXPECT_EQ(list_gaps(), downtime);
  for (const int second : {98, 100}) {
    RollbackDetector peer;
    observe_first_boot(peer, second);
    detector_.add_observations(peer.get_observations(), get_steady_time(1));
    EXPECT_EQ(list_gaps(), second == 98 ? downtime : std::vector<StreamInterval>{});
  }
}

TEST(SourceObserverTest, IndexOfAnotherSourceFailsWithoutRejectingEitherIndex) {
  SourceObserver observer(2, {"a", "b"}, 0);
  const auto check_index = [&observer](std::size_t source_index, std::uint64_t index_id) {
    return observer.check_listing(source_index, {.version = {index_id}},
                                  std::chrono::steady_clock::now());
  };
  EXPECT_TRUE(check_index(0, 1));
  EXPECT_TRUE(check_index(1, 2));
  EXPECT_TRUE(
      check_index(0, 2).error().message.starts_with("its location has the index of source b"));
  EXPECT_TRUE(check_index(1, 2));
  EXPECT_TRUE(check_index(0, 1));
  // A peer has accepted the other name for the first index.
  observer.add_observations(1, {.listings = {{1}}});
  EXPECT_FALSE(check_index(1, 1));
  EXPECT_FALSE(check_index(0, 1));
  EXPECT_TRUE(check_index(1, 3));
  EXPECT_TRUE(check_index(0, 1));
}

}  // namespace
}  // namespace curlew
