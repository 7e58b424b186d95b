#include "platform/udp/socket_address.h"

#include <gtest/gtest.h>

#include "support/loopback.h"

namespace curlew {
namespace {

TEST(SocketAddressTest, FormatsEachSpellingCanonically) {
  EXPECT_EQ(make_address("127.0.0.1", 123).to_string(), "127.0.0.1:123");
  EXPECT_EQ(make_address("127.0.0.1:65535").to_string(), "127.0.0.1:65535");
  EXPECT_EQ(make_address("::1", 123).to_string(), "[::1]:123");
  EXPECT_EQ(make_address("[2001:DB8:0::1]", 123).to_string(), "[2001:db8::1]:123");
  EXPECT_EQ(make_address("[::ffff:127.0.0.1]:5").to_string(), "127.0.0.1:5");
}

TEST(SocketAddressTest, ComparesAddressPortAndScope) {
  EXPECT_EQ(make_address("::ffff:127.0.0.1"), make_address("127.0.0.1"));
  EXPECT_NE(make_address("127.0.0.1:1"), make_address("127.0.0.1:2"));
  EXPECT_NE(make_address("127.0.0.1"), make_address("127.0.0.2"));
  EXPECT_EQ(make_address("2001:db8::1%1"), make_address("2001:db8::1"));
  EXPECT_NE(make_address("fe80::1%1"), make_address("fe80::1%2"));
}

TEST(SocketAddressTest, SplitsNamesWithoutResolvingThem) {
  const HostAndPort parts = parse_host_and_port("time.invalid:1123", 123).value();
  EXPECT_EQ(parts.host, "time.invalid");
  EXPECT_EQ(parts.port, 1123);
  EXPECT_FALSE(parse_socket_address("localhost", 123));
}

TEST(SocketAddressTest, RejectsMalformedText) {
  for (const char* text : {"", ":1", "a:", "a:65536", "a:-1", "a:1x", "[::1", "[::1]1", "[]", "a b",
                           "a,b", "ntp://a"}) {
    const auto result = parse_host_and_port(text, 123);
    ASSERT_FALSE(result) << text;
    EXPECT_EQ(result.error().kind, ErrorKind::kBadInput);
  }
}

}  // namespace
}  // namespace curlew
