#include "host/world/host_fixture.h"
#include "support/open_bug.h"

namespace curlew {
namespace {

TEST_F(HostFixture, EstimateIsWithinTheTargetOnAsymmetricPaths) {
  for (TestServer& server : servers) {
    server.forward_delay += 200us;
  }
  synchronize_host();
  const Duration error = UnixTime{Duration{read_clock().time_ns}} - get_utc();
  EXPECT_OPEN_BUG(to_microseconds(std::chrono::abs(error)), testing::Le(50),
                  testing::DoubleNear(100, 5), "journal/bug-estimate-misses-target.md");
}

}  // namespace
}  // namespace curlew
