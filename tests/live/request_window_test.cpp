#include "bench/live/request_window.h"

#include <gtest/gtest.h>

#include <vector>

#include "bench/emulation/tunnel_packet.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;
using HostIndexes = std::vector<std::size_t>;

/// The size of each packet is its host index.
void enqueue_requests(RequestWindow& window, std::size_t host_count) {
  for (std::size_t index = 0; index < host_count; ++index) {
    window.enqueue_request(RequestWindow::RequestId{index, 0ns}, Bytes(index));
  }
}

HostIndexes take_requests(RequestWindow& window, sim::ScenarioTime now = 0ns) {
  HostIndexes indexes;
  while (const std::optional<Bytes> bundle = window.take_bundle(now)) {
    for (const ByteView packet : split_bundle(*bundle)) {
      indexes.push_back(packet.size());
    }
  }
  return indexes;
}

TEST(RequestWindowTest, ReplyFreesTheSlotsOfEarlierRequestsToo) {
  RequestWindow window({.outstanding_count = 3, .queued_count = 10});
  enqueue_requests(window, 10);
  EXPECT_EQ(take_requests(window), (HostIndexes{0, 1, 2}));
  window.record_reply({1, 0ns});
  EXPECT_EQ(take_requests(window), (HostIndexes{3, 4}));
  window.record_reply({0, 0ns});
  window.record_reply({2, 1s});
  EXPECT_EQ(take_requests(window), HostIndexes{});
}

TEST(RequestWindowTest, TimeoutFreesSlots) {
  RequestWindow window({.outstanding_count = 2, .queued_count = 10});
  enqueue_requests(window, 10);
  EXPECT_EQ(take_requests(window), (HostIndexes{0, 1}));
  EXPECT_EQ(take_requests(window, RequestWindow::kReplyTimeout - 1ns), HostIndexes{});
  EXPECT_EQ(take_requests(window, RequestWindow::kReplyTimeout), (HostIndexes{2, 3}));
}

TEST(RequestWindowTest, RequestWithoutExpectedReplyTakesNoSlot) {
  RequestWindow window({.outstanding_count = 1, .queued_count = 10});
  window.enqueue_request(std::nullopt, Bytes(7));
  enqueue_requests(window, 2);
  EXPECT_EQ(take_requests(window), (HostIndexes{7, 0}));
}

TEST(RequestWindowTest, FullQueueDropsTheOldestRequest) {
  RequestWindow window({.outstanding_count = 10, .queued_count = 2});
  enqueue_requests(window, 5);
  EXPECT_EQ(take_requests(window), (HostIndexes{3, 4}));
}

TEST(RequestWindowTest, BundleHasAtMostTheBundledCount) {
  RequestWindow window({.outstanding_count = 10, .queued_count = 10, .bundled_count = 3});
  enqueue_requests(window, 5);
  EXPECT_EQ(split_bundle(window.take_bundle(0ns).value()).size(), 3U);
  EXPECT_EQ(take_requests(window), (HostIndexes{3, 4}));
}

TEST(BundleTest, TruncatedBundleHasNoPackets) {
  Bytes bundle;
  append_to_bundle(Bytes(3), bundle);
  append_to_bundle(Bytes(5), bundle);
  EXPECT_EQ(split_bundle(bundle).size(), 2U);
  bundle.pop_back();
  EXPECT_TRUE(split_bundle(bundle).empty());
  EXPECT_TRUE(split_bundle(Bytes(48)).empty());
}

}  // namespace
}  // namespace curlew
