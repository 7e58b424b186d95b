// Random operations on SQLite stores, checked against the set of acknowledged batches.

#include "bench/store/store_set.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <csignal>
#include <functional>
#include <random>

#include "bench/store/batch_sender.h"
#include "bench/store/outbox_delivery.h"
#include "platform/file_descriptor.h"
#include "support/temporary_directory.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;

class StoreSetModelTest : public testing::TestWithParam<int> {
 protected:
  StoreSetModelTest() {
    for (std::size_t index = 0; index < store_count; ++index) {
      std::filesystem::create_directory(get_path(index).parent_path());
      locations.emplace_back(get_path(index));
    }
  }

  std::filesystem::path get_path(std::size_t index) const {
    return directory.get_path() / std::to_string(index) /
           fmt::format("results{}.db", replacement_counts[index]);
  }

  std::size_t draw_index(std::size_t count) { return generator() % count; }

  /// No store in `down_indexes` can be opened while `action` runs.
  void run_with_outage(const std::set<std::size_t>& down_indexes,
                       const std::function<void()>& action) const {
    for (const std::size_t index : down_indexes) {
      const std::filesystem::path store_directory = get_path(index).parent_path();
      std::filesystem::rename(store_directory, store_directory.string() + ".down");
    }
    action();
    for (const std::size_t index : down_indexes) {
      const std::filesystem::path store_directory = get_path(index).parent_path();
      std::filesystem::rename(store_directory.string() + ".down", store_directory);
    }
  }

  std::set<std::size_t> draw_down_indexes() {
    std::set<std::size_t> indexes;
    while (draw_index(2) == 0) {
      indexes.insert(draw_index(store_count));
    }
    return indexes;
  }

  void record_batches() {
    const std::set<std::size_t> down_indexes = draw_down_indexes();
    run_with_outage(down_indexes, [&] { send_batches(2 * down_indexes.size() < store_count); });
  }

  /// Each open() of the store's file blocks while another descriptor holds a lease on it.
  void record_batches_during_stall(std::size_t index) {
    std::ignore = std::signal(SIGIO, SIG_IGN);
    FileDescriptor lease(open(get_path(index).c_str(), O_RDWR | O_CLOEXEC));
    stall_count += fcntl(lease.get(), F_SETLEASE, F_WRLCK) == 0 ? 1 : 0;
    send_batches(true, [&lease] { lease.reset(); });
  }

  /// Follows "Replace it under another name" of bench/docs/results.md.
  void replace_store(std::size_t index) {
    StoreLocations others = locations;
    others.erase(others.begin() + static_cast<std::ptrdiff_t>(index));
    std::filesystem::remove(get_path(index));
    ++replacement_counts[index];
    locations[index] = StoreLocation(get_path(index));
    ASSERT_TRUE(deliver_outboxes(others, {locations[index]}, 1min));
    ASSERT_TRUE(deliver_outboxes({locations[index]}, locations, 1min));
  }

  /// A backup or a repair either fails, or leaves every acknowledged batch in its targets.
  void check_backup_and_repair() {
    const TemporaryDirectory backup_directory;
    const StoreLocation backup(backup_directory.get_path() / "backup.db");
    if (const auto report = deliver_outboxes(locations, {backup}, 1min);
        report && report->error_count == 0) {
      check_read({backup}, true);
    }
    if (auto stores = StoreSet::open_stores(locations, {}); stores && stores->scrub_stores()) {
      for (const StoreLocation& location : locations) {
        check_read({location}, true);
      }
    }
  }

  void send_batches(
      bool has_majority, const std::function<void()>& end_fault = [] {}) {
    BatchSender sender(locations, {.on_acknowledgement = [this](const Batch& batch) {
                         acknowledged_batches.push_back(batch);
                       }});
    BatchKey key{.run_id = std::to_string(generator()), .start_id = std::to_string(generator())};
    for (; key.sequence < 3; ++key.sequence) {
      Batch batch{.key = key, .payload = Bytes(1 + draw_index(6000), 7)};
      batch.checksum = compute_checksum(batch);
      sender.enqueue_batch(batch);
    }
    const bool is_acknowledged = sender.start_sending(1min) && sender.wait_until_acknowledged(1min);
    end_fault();
    EXPECT_EQ(is_acknowledged, has_majority);
    EXPECT_EQ(sender.get_acknowledged_count(), has_majority ? 3 : 0);
  }

  /// A read either has every acknowledged batch, or says that it may lack some.
  void check_read(const StoreLocations& read_locations, bool must_be_complete) {
    Result<StoreSet> stores = StoreSet::open_stores(read_locations, {});
    if (!stores) {
      EXPECT_FALSE(must_be_complete) << stores.error().message;
      return;
    }
    stores->repair_stores();
    std::size_t found_count = 0;
    for (const Batch& expected_batch : acknowledged_batches) {
      const std::optional<Batch> any_copy =
          stores->read_any_copy(expected_batch.key, found_count / 5);
      const std::optional<Batch> batch = stores->read_batch(expected_batch.key);
      EXPECT_EQ(any_copy, batch);
      EXPECT_TRUE(!batch || batch == expected_batch);
      found_count += batch ? 1 : 0;
    }
    stores->flush_repairs();
    if (must_be_complete || stores->check_completeness()) {
      EXPECT_EQ(found_count, acknowledged_batches.size());
    }
  }

  void save_store(std::size_t index) {
    std::error_code ignored_error;
    std::filesystem::copy_file(get_path(index), get_path(index).concat(".old"),
                               std::filesystem::copy_options::overwrite_existing, ignored_error);
  }

  void damage_store(std::size_t index) {
    const std::filesystem::path path = get_path(index);
    const std::size_t kind = draw_index(4);
    if (kind < 2) {
      std::error_code ignored_error;
      std::filesystem::remove(path);
      if (kind == 0) {
        std::filesystem::copy_file(get_path(index).concat(".old"), path, ignored_error);
      }
    } else if (auto connection = locations[index].open_connection(StoreAccess::kWrite, {})) {
      std::ignore = (*connection)
                        ->run_query({kind == 2 ? "DELETE FROM curlew_batches WHERE rowid % 3 = $1"
                                               : "UPDATE curlew_batches SET payload = x'00'"
                                                 " WHERE rowid % 3 = $1",
                                     {static_cast<std::int64_t>(draw_index(3))}});
    }
  }

  const std::size_t store_count = GetParam() % 4 == 0 ? 5 : 3;
  std::vector<int> replacement_counts = std::vector<int>(store_count);
  int stall_count = 0;
  std::mt19937 generator{static_cast<std::uint32_t>(GetParam())};
  TemporaryDirectory directory;
  StoreLocations locations;
  std::vector<Batch> acknowledged_batches;
};

TEST_P(StoreSetModelTest, NoAcknowledgedBatchIsLostOrHiddenWhileOneStoreLosesData) {
  while (acknowledged_batches.empty()) {
    record_batches();
  }
  for (int episode = 0; episode < 4; ++episode) {
    const std::size_t faulty_index = draw_index(store_count);
    for (int step = 0; step < 10; ++step) {
      switch (draw_index(5)) {
        case 0:
          save_store(draw_index(store_count));
          break;
        case 1:
          damage_store(faulty_index);
          break;
        case 2:
          run_with_outage(draw_down_indexes(), [this] { check_read(locations, false); });
          break;
        default:
          record_batches();
      }
    }
    // This read repairs the stores, so that each then has every batch by itself.
    check_read(locations, true);
    for (const StoreLocation& location : locations) {
      check_read({location}, true);
      EXPECT_THAT(StoreSet::open_stores({location}, {})->check_completeness().error().message,
                  testing::HasSubstr("--results names 1 of the"));
    }
  }
}

TEST_P(StoreSetModelTest, NoBackupOrRepairSucceedsWithoutABatchWhileStoresStallOrAreReplaced) {
  send_batches(true);
  check_read(locations, true);
  for (int episode = 0; episode < 2; ++episode) {
    const std::size_t faulty_index = draw_index(store_count);
    save_store(faulty_index);
    record_batches_during_stall(draw_index(store_count));
    for (int step = 0; step < 6; ++step) {
      switch (draw_index(3)) {
        case 0:
          damage_store(faulty_index);
          break;
        case 1:
          run_with_outage(draw_down_indexes(), [this] { check_backup_and_repair(); });
          break;
        default:
          record_batches();
      }
    }
    replace_store(faulty_index);
    check_read(locations, true);
    EXPECT_TRUE(StoreSet::open_stores(locations, {})->scrub_stores());
    check_backup_and_repair();
  }
  EXPECT_EQ(stall_count, 2);
}

INSTANTIATE_TEST_SUITE_P(Seeds, StoreSetModelTest, testing::Range(1, 9));

}  // namespace
}  // namespace curlew
