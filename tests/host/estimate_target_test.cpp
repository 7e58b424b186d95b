#include "host/world/host_fixture.h"
#include "support/known_failure.h"

namespace curlew {
namespace {

TEST_F(HostFixture, EstimateIsWithinTheTargetOnAsymmetricPaths) {
  for (TestServer& server : servers) {
    server.forward_delay += 200us;
  }
  synchronize_host();
  const Duration error = UnixTime{Duration{read_clock().time_ns}} - get_utc();
  EXPECT_KNOWN_FAILURE(std::chrono::abs(error) <= 50us, "journal/bug-estimate-misses-target.md");
}

}  // namespace
}  // namespace curlew
