// A file's names, the times of its counter events, and the listing's durability.

#include <gmock/gmock.h>

#include "stamp_source/published_directory.h"
#include "stamp_writer/sync_interceptor.h"

namespace curlew {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class IdentityTest : public PublishedDirectory {
 protected:
  void write_counter_event(const BootId& boot_id) {
    ManualWriter writer(get_path("early.stamps"), 0, boot_id);
    writer.write_events({{7, 100 * kSecondNs}}, stamp_format::EventKind::kCounter);
    writer.finish_series();
  }

  void rebuild_index() {
    publisher_.reset();
    remove_all(get_path("curlew-index"));
    restart_publisher();
  }
};

TEST_F(IdentityTest, CounterEventsOfThisBootWaitForTheHostsEstimateAndKeepIt) {
  write_counter_event(boot_id_);
  publish(get_time_ns(5));
  EXPECT_FALSE(list_interval(get_second(2)).is_complete(get_second(2)));
  host_reference_ = {103 * kSecondNs, get_time_ns(5.5)};
  publish(get_time_ns(5));
  EXPECT_THAT(fetch_events(get_second(2)), ElementsAre(7));
  host_reference_ = {103 * kSecondNs, get_time_ns(7.5)};
  rebuild_index();
  publish(get_time_ns(9));
  EXPECT_THAT(fetch_events(get_second(2)), ElementsAre(7));
  EXPECT_THAT(list_interval(get_second(4)).ranges, IsEmpty());
}

TEST_F(IdentityTest, CounterEventsOfAnotherBootKeepTheirSlice) {
  write_counter_event(BootId{7});
  publish(get_time_ns(4.5));
  rebuild_index();
  publish(get_time_ns(8.5));
  EXPECT_EQ(list_interval(get_second(4)).ranges.size(), 1U);
  EXPECT_THAT(list_interval(get_second(8)).ranges, IsEmpty());
}

TEST_F(IdentityTest, RenamedFileIsALateChangeInTheListingAndInEachPage) {
  ManualWriter writer(get_path("feed.stamps"));
  write_seconds(writer, 0, 99);
  writer.finish_series();
  publish(get_time_ns(100));
  publish(get_time_ns(100));
  rename(get_path("feed.stamps"), get_path("other.stamps"));
  publish(get_time_ns(100));
  for (const int second : {5, 65, 99}) {
    EXPECT_THAT(fetch_events(get_second(second)), ElementsAre(second));
    EXPECT_TRUE(std::ranges::any_of(list_interval({}).late_changes, [&](const LateChange& change) {
      return change.interval.overlaps(get_second(second));
    }));
  }
}

TEST_F(IdentityTest, EventsStayListedAfterTheDeletionOfACopy) {
  ManualWriter writer(get_path("feed.stamps"));
  write_seconds(writer, 0, 1);
  writer.finish_series();
  copy(get_path("feed.stamps"), get_path("backup.stamps"));
  publish(get_time_ns(3));
  remove(get_path("backup.stamps"));
  publish(get_time_ns(3));
  EXPECT_THAT(fetch_events(get_second(1)), ElementsAre(1));
}

TEST_F(IdentityTest, PageThatIsRestoredFromABackupGivesANewIndex) {
  const std::filesystem::path page_path =
      get_path("curlew-index") / format_page_name(get_page_number(get_cell_number(kStartNs)));
  ManualWriter writer(get_path("feed.stamps"));
  write_seconds(writer, 0, 14);
  publish(get_time_ns(15));
  publish(get_time_ns(15));
  copy(page_path, get_path("backup"));
  write_seconds(writer, 15, 59);
  for (const bool is_running : {true, false}) {
    publish(get_time_ns(60));
    publish(get_time_ns(60));
    const std::uint64_t index_id = list_interval({}).version.index_id;
    copy(get_path("backup"), page_path, std::filesystem::copy_options::overwrite_existing);
    if (!is_running) {
      restart_publisher(get_time_ns(60));
    }
    EXPECT_THAT(publish(get_time_ns(60)).warnings, ElementsAre(testing::HasSubstr("is a copy")));
    EXPECT_NE(list_interval({}).version.index_id, index_id);
    EXPECT_TRUE(list_interval(get_second(20)).has_gap);
    EXPECT_THAT(fetch_events(get_second(20)), ElementsAre(20));
  }
}

TEST_F(IdentityTest, ListingIsDurableBeforeItIsVisible) {
  publish(get_time_ns(1));
  int sync_count = 0;
  {
    const SyncInterceptor interceptor([&](int) {
      ++sync_count;
      EXPECT_EQ(list_interval({}).watermark_ns, get_time_ns(1));
      return 0;
    });
    publish(get_time_ns(2));
  }
  EXPECT_EQ(sync_count, 2);
}

TEST_F(IdentityTest, RestartContinuesAListingWhoseLastRenameWasUndone) {
  publish(get_time_ns(1));
  create_hard_link(get_path("curlew-index/listing"), get_path("previous"));
  publish(get_time_ns(2));
  rename(get_path("curlew-index/listing"), get_path("curlew-index/listing.next"));
  rename(get_path("previous"), get_path("curlew-index/listing"));
  restart_publisher();
  EXPECT_EQ(list_interval({}).watermark_ns, get_time_ns(2));
}

}  // namespace
}  // namespace curlew
