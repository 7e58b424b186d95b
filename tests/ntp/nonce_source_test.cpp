#include "ntp/nonce_source.h"

#include <gtest/gtest.h>

#include <set>

namespace curlew {
namespace {

TEST(SecureNonceSourceTest, RepeatsNoNonceAcrossRefillsOrSources) {
  constexpr std::size_t kNonceCount = 200;
  std::array<SecureNonceSource, 2> sources;
  std::set<std::uint64_t> nonces;
  for (std::size_t index = 0; index < kNonceCount; ++index) {
    nonces.insert(sources[index % sources.size()].generate_nonce());
  }
  EXPECT_EQ(nonces.size(), kNonceCount);
  EXPECT_FALSE(nonces.contains(0));
}

}  // namespace
}  // namespace curlew
