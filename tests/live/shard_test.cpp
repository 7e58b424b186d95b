#include <gmock/gmock.h>

#include "bench/live/shard_layout.h"
#include "bench/live/start_agreement.h"
#include "support/test_scenario.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

Result<ShardLayout> create_layout(std::size_t shard_index, const std::vector<std::string>& peers,
                                  const std::vector<std::uint16_t>& weights = {}) {
  return ShardLayout::create_layout(make_test_scenario(), shard_index, peers, weights);
}

TEST(ShardLayoutTest, DividesHostsServersAndPorts) {
  const ShardLayout layout = create_layout(1, {"127.0.0.1", "127.0.0.2:900", "127.0.0.3"}).value();
  EXPECT_THAT(layout.get_hosts(0).get_indexes(), testing::ElementsAre(2, 5));
  EXPECT_THAT(layout.get_hosts(1).get_indexes(), testing::ElementsAre(0, 3, 6));
  EXPECT_THAT(layout.get_hosts(2).get_indexes(), testing::ElementsAre(1, 4, 7));
  EXPECT_EQ(layout.get_server_address(2).to_string(), "127.0.0.2:905");
  EXPECT_EQ(layout.get_server_address(5).to_string(), "127.0.0.3:12311");
  EXPECT_EQ(layout.get_emulator_address(5).to_string(), "127.0.0.2:912");
}

TEST(ShardLayoutTest, DividesHostsByWeight) {
  const std::vector<std::string> peers{"127.0.0.1", "127.0.0.2"};
  const ShardLayout layout = create_layout(0, peers, {1, 3}).value();
  EXPECT_THAT(layout.get_hosts(0).get_indexes(), testing::ElementsAre(1, 5));
  EXPECT_THAT(layout.get_hosts(1).get_indexes(), testing::ElementsAre(0, 2, 3, 4, 6, 7));
  EXPECT_THAT(create_layout(0, peers, {1}).error().message, HasSubstr("expected 2 values"));
  EXPECT_THAT(create_layout(0, peers, {0, 0}).error().message, HasSubstr("shard 0 gets none"));
  EXPECT_THAT(create_layout(0, peers, {1, 9}).error().message, HasSubstr("shard 0 gets none"));
}

TEST(ShardLayoutTest, UsesOnlyLoopbackWithoutPeers) {
  const ShardLayout layout = create_layout(0, {}).value();
  EXPECT_EQ(layout.get_server_address(5).to_string(), "127.0.0.1:0");
  EXPECT_EQ(layout.get_emulator_address(5).to_string(), "127.0.0.1:0");
}

TEST(ShardLayoutTest, RejectsUnusablePeerLists) {
  EXPECT_THAT(create_layout(1, {"127.0.0.1"}).error().message, HasSubstr("--shard"));
  EXPECT_THAT(create_layout(0, {"127.0.0.1:65530"}).error().message, HasSubstr("1 to 65523"));
  EXPECT_THAT(create_layout(0, {"127.0.0.1:900", "127.0.0.1:912"}).error().message,
              HasSubstr("overlap"));
  EXPECT_THAT(create_layout(0, {"127.0.0.1", "::1"}).error().message, HasSubstr("cannot reach"));
  EXPECT_THAT(create_layout(0, std::vector<std::string>(9, "127.0.0.1")).error().message,
              HasSubstr("9 shards"));
}

TEST(BeaconTest, SurvivesEncoding) {
  for (const Beacon& beacon : {Beacon{7, 2}, Beacon{7, 2, RunStart{"run-1", 5s}}}) {
    EXPECT_EQ(decode_beacon(encode_beacon(beacon)), beacon);
  }
}

TEST(BeaconTest, RejectsMalformedBytes) {
  Bytes bytes = encode_beacon({7, 2});
  EXPECT_EQ(decode_beacon(ByteView(bytes).first(bytes.size() - 1)), std::nullopt);
  bytes[0] ^= 1;
  EXPECT_EQ(decode_beacon(bytes), std::nullopt);
  EXPECT_EQ(decode_beacon(encode_beacon({7, 2, RunStart{"run-1", -1s}})), std::nullopt);
}

TEST(StartAgreementTest, FirstShardStartsOnceAllAreWaiting) {
  StartAgreement agreement(0, 3, 60s);
  agreement.record_waiting_shard(2, 1s);
  EXPECT_FALSE(agreement.should_start_run(1s));
  agreement.record_waiting_shard(1, 2s);
  EXPECT_TRUE(agreement.should_start_run(2s));
}

TEST(StartAgreementTest, LowestWaitingShardStartsAfterTheTimeout) {
  StartAgreement agreement(1, 3, 60s);
  EXPECT_FALSE(agreement.should_start_run(59s));
  EXPECT_TRUE(agreement.should_start_run(60s));
  agreement.record_waiting_shard(0, 60s);
  EXPECT_FALSE(agreement.should_start_run(61s));
  EXPECT_TRUE(agreement.should_start_run(64s));
}

}  // namespace
}  // namespace curlew
