#include "bench/store/run_recorder.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <future>

#include "bench/score/score_format.h"
#include "bench/score/tally_data.h"
#include "bench/store/outbox_delivery.h"
#include "bench/store/result_store.h"
#include "bench/store/run_reader.h"
#include "score/example_run.h"
#include "support/temporary_directory.h"

namespace curlew {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr std::uint32_t kTallyCount = 3;

class RunRecorderTest : public testing::Test {
 protected:
  Result<std::unique_ptr<RunRecorder>> open_shard(std::uint32_t shard_index) const {
    return open_run_recorder({.results_locations = {location.get_name()},
                              .run_id = "run",
                              .shard_index = shard_index,
                              .outbox_directory = directory.get_path()},
                             run);
  }

  std::unique_ptr<RunRecorder> record_shard(std::uint32_t shard_index = 0) const {
    std::unique_ptr<RunRecorder> recorder = open_shard(shard_index).value();
    for (std::uint32_t second = 0; second < kTallyCount; ++second) {
      recorder->submit_batch(make_example_tally(run, list_shards(run)[shard_index], second));
    }
    return recorder;
  }

  Score record_run() const { return record_shard()->finish_run(kDefaultFinishTimeout).value(); }

  Result<ResultStore> open_store() const {
    return ResultStore::open_store(location, StoreAccess::kWrite);
  }

  Score read_score(const ShardDelivery& delivery = {}) const {
    return read_runs({location}, {.run_ids = {"run"}}, delivery).value().runs[0].score;
  }

  /// Returns the connection, which keeps a transaction open.
  std::unique_ptr<SqlConnection> execute_sql(const char* statement) const {
    auto connection = location.open_connection(StoreAccess::kWrite, {}).value();
    EXPECT_TRUE(connection->run_query({statement}));
    return connection;
  }

  /// Compares with a score that never went through a store or a shard.
  void expect_complete_score(const Score& score, bool is_version_1 = false) const {
    Tally tally(run);
    for (std::uint32_t second = 0; second < kTallyCount; ++second) {
      tally.merge_from(make_example_tally(run, {0, 4}, second));
    }
    if (is_version_1) {
      const Tally whole = tally.take_observations();
      TallyData::tie_version_1_fields(tally.get_data()) =
          TallyData::tie_version_1_fields(whole.get_data());
    }
    EXPECT_EQ(score.verdict, RunVerdict::kPassed);
    EXPECT_EQ(score.promises.back().status, PromiseStatus::kHeld);
    EXPECT_EQ(score.run, run);
    EXPECT_EQ(format_score_json(score),
              format_score_json(compute_score(run, tally, score.storage)));
  }

  static void expect_lost_batch(const Score& score, const std::string& description) {
    EXPECT_THAT(score.storage.lost_batches, ElementsAre("shard 0 (4 of 4 hosts): " + description));
    EXPECT_EQ(score.promises.back().status, PromiseStatus::kBroken);
    EXPECT_EQ(get_exit_code(score), 1);
  }

  TemporaryDirectory directory;
  StoreLocation location{directory.get_path() / "results.db"};
  RunDescription run = make_example_run();
};

TEST_F(RunRecorderTest, ScoresWhatItReadsBackAndLeavesOneFile) {
  expect_complete_score(record_run());
  EXPECT_EQ(std::ranges::distance(std::filesystem::directory_iterator(directory.get_path())), 1);
}

TEST_F(RunRecorderTest, EveryShardScoresTheWholeRun) {
  run.shards = {{0, 1}, {1, 3}};
  auto first_score = std::async(std::launch::async, [this] { return record_run(); });
  expect_complete_score(record_shard(1)->finish_run(kDefaultFinishTimeout).value());
  expect_complete_score(first_score.get());
}

TEST_F(RunRecorderTest, LongRunLosesOnlyItsDamagedAndMalformedBatches) {
  const std::unique_ptr<RunRecorder> recorder = open_shard(0).value();
  for (std::uint32_t second = 0; second < 200; ++second) {
    recorder->submit_batch(make_example_tally(run, {0, 4}, second));
  }
  ASSERT_EQ(recorder->finish_run(kDefaultFinishTimeout).value().fleet.probe_count, 4 * 200);
  ResultStore store = open_store().value();
  Batch truncated_batch = *store.read_batch(store.list_batches()->at(130)).value();
  truncated_batch.payload.pop_back();
  truncated_batch.checksum = compute_checksum(truncated_batch);
  execute_sql("UPDATE curlew_batches SET checksum = 0 WHERE sequence IN (65, 130)");
  ASSERT_TRUE(store.commit_batches({&truncated_batch, 1}, {}));
  const Score score = read_score();
  EXPECT_THAT(score.storage.lost_batches,
              ElementsAre(HasSubstr("batch 65 is damaged"), HasSubstr("batch 130 is damaged")));
  EXPECT_EQ(score.fleet.probe_count, 4 * 198);
}

TEST_F(RunRecorderTest, MissingBatchFails) {
  record_run();
  execute_sql("DELETE FROM curlew_batches WHERE sequence = 2");
  expect_lost_batch(read_score(), "batch 2 is absent");
  EXPECT_EQ(read_score().fleet.probe_count, 8);
}

TEST_F(RunRecorderTest, BatchWithAnotherBatchsContentsFails) {
  record_run();
  execute_sql(
      "UPDATE curlew_batches SET (checksum, payload) ="
      " (SELECT checksum, payload FROM curlew_batches WHERE sequence = 1) WHERE sequence = 2");
  expect_lost_batch(read_score(), "batch 2 is damaged");
}

TEST_F(RunRecorderTest, LostLastBatchesAreIncompleteToAReaderAndLostToTheRecorder) {
  record_run();
  execute_sql("DELETE FROM curlew_batches WHERE sequence >= 3");
  EXPECT_EQ(read_score().verdict, RunVerdict::kIncomplete);
  expect_lost_batch(read_score({.acknowledged_count = 5}), "batches 3-4 are absent");
}

TEST_F(RunRecorderTest, NamesUnfinishedAndAbsentShards) {
  run.shards = {{0, 1}, {1, 3}};
  const std::unique_ptr<RunRecorder> recorder = open_shard(0).value();
  const Score score = read_score();
  EXPECT_EQ(score.verdict, RunVerdict::kIncomplete);
  EXPECT_EQ(get_exit_code(score), 1);
  EXPECT_THAT(score.storage.missing, ElementsAre(HasSubstr("shard 0 (1 of 4 hosts) did not finish"),
                                                 "shard 1 (3 of 4 hosts) recorded nothing"));
  EXPECT_THAT(format_score_text(score), HasSubstr("Missing: shard 1 (3 of 4 hosts)"));
}

TEST_F(RunRecorderTest, ShardOfAnotherScenarioIsNotMerged) {
  run.shards = {{0, 1}, {1, 3}};
  const std::unique_ptr<RunRecorder> recorder = open_shard(0).value();
  ++run.seed;
  record_shard(1);
  EXPECT_EQ(read_score().fleet.probe_count, 0);
  EXPECT_THAT(read_score().storage.missing.at(1), HasSubstr("different scenario"));
}

TEST_F(RunRecorderTest, RefusesARecordedRunIdAndKeepsThatRun) {
  record_run();
  const auto recorder = open_shard(0);
  ASSERT_FALSE(recorder);
  EXPECT_EQ(recorder.error().kind, ErrorKind::kBadInput);
  expect_complete_score(read_score());
}

TEST_F(RunRecorderTest, TwoStartsOfAShardAreReportedAndNotMixed) {
  const StoreLocation first_location = location;
  record_run();
  execute_sql("DELETE FROM curlew_batches WHERE sequence = 4");
  location = StoreLocation(directory.get_path() / "second.db");
  record_run();
  execute_sql("DELETE FROM curlew_batches WHERE sequence IN (1, 2)");
  ASSERT_EQ(deliver_outboxes({first_location}, {location}, 1min).value().error_count, 0);

  const Score score = read_score();
  EXPECT_EQ(score.storage.batch_count, 4);
  EXPECT_THAT(score.storage.missing,
              ElementsAre(HasSubstr("has 2 starts"), HasSubstr("did not finish")));
}

TEST_F(RunRecorderTest, BatchesForALockedStoreGoToTheOutboxAndAreDeliveredOnce) {
  const std::unique_ptr<RunRecorder> recorder = open_shard(0).value();
  std::unique_ptr<SqlConnection> lock_holder = execute_sql("BEGIN IMMEDIATE");
  for (std::uint32_t second = 0; second < kTallyCount; ++second) {
    recorder->submit_batch(make_example_tally(run, {0, 4}, second));
  }
  EXPECT_EQ(recorder->finish_run(0s).value().verdict, RunVerdict::kIncomplete);
  lock_holder.reset();

  const StoreLocation outbox(directory.get_path() / "curlew-outbox-run-0.db");
  for (int attempt = 0; attempt < 2; ++attempt) {
    EXPECT_EQ(deliver_outboxes({outbox}, {location}, kDefaultFinishTimeout).value().batch_count,
              kTallyCount + 2);
    expect_complete_score(read_score());
  }
}

TEST_F(RunRecorderTest, RefusesANewerSchema) {
  record_run();
  execute_sql("UPDATE curlew_schema SET version = 4");
  ASSERT_FALSE(open_store());
  EXPECT_THAT(open_store().error().message, HasSubstr("results.db: the schema has version 4"));
}

TEST_F(RunRecorderTest, SqliteSynchronizesItsLogAtEveryCommit) {
  const auto rows =
      execute_sql("SELECT 1")->run_query({"SELECT * FROM pragma_journal_mode, pragma_synchronous"});
  EXPECT_THAT(rows.value(), ElementsAre(ElementsAre("wal", "3")));
}

TEST_F(RunRecorderTest, ReadsTheVersion1Fixture) {
  std::filesystem::copy_file(CURLEW_SOURCE_DIRECTORY "/tests/store/fixtures/results-v1.sqlite",
                             location.get_name());
  const auto read_version = [&] {
    return execute_sql("SELECT 1")
        ->run_query({"SELECT max(version) FROM curlew_schema"})
        .value()
        .at(0)
        .at(0);
  };
  const Score score = read_score();
  expect_complete_score(score, true);
  EXPECT_FALSE(score.fleet.bound_within_100us);
  EXPECT_EQ(read_version(), "1");

  // Opening the store for writing migrates it.
  ASSERT_TRUE(open_store());
  expect_complete_score(read_score(), true);
  EXPECT_EQ(read_version(), "3");
}

}  // namespace
}  // namespace curlew
