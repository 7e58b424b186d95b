#include "daemon/redirect_name.h"

#include <gmock/gmock.h>

#include "support/known_failure.h"

namespace curlew {
namespace {

class RedirectNameTest : public testing::Test {
 protected:
  void record_lookups(std::initializer_list<std::string> hosts, int lookup_count = 1) {
    std::vector<SocketAddress> addresses;
    for (const std::string& host : hosts) {
      addresses.push_back(parse_socket_address(host, 123).value());
    }
    for (; lookup_count > 0; --lookup_count) {
      name_.record_lookup(addresses);
    }
  }

  RedirectName name_{"time.example", parse_socket_address("192.0.2.1", 123).value()};
};

TEST_F(RedirectNameTest, OnlyALookupWithTheTargetChangesTheAliases) {
  record_lookups({"192.0.2.3", "192.0.2.1", "192.0.2.2"});
  record_lookups({"192.0.2.9"});
  EXPECT_THAT(name_.get_aliases(), testing::ElementsAre("192.0.2.2:123", "192.0.2.3:123"));
  record_lookups({"192.0.2.1"}, 100);
  EXPECT_THAT(name_.get_aliases(), testing::IsEmpty());
  EXPECT_FALSE(name_.take_move());
}

TEST_F(RedirectNameTest, LastingReplacementOfTheTargetIsOneMove) {
  record_lookups({"192.0.2.2"}, RedirectName::kMinMovedLookupCount - 1);
  EXPECT_FALSE(name_.take_move());
  record_lookups({"192.0.2.2"});
  EXPECT_TRUE(name_.take_move());
  EXPECT_FALSE(name_.take_move());
}

TEST_F(RedirectNameTest, RenumberedTargetGivesAnAliasOrNewKeysAtOnce) {
  record_lookups({"192.0.2.2"});
  EXPECT_KNOWN_FAILURE(!name_.get_aliases().empty() || name_.take_move(),
                       "journal/bug-renumbered-nts-target-votes-twice.md");
}

TEST_F(RedirectNameTest, FailedQueriesAndRotationsAreNoMove) {
  record_lookups({"2001:db8::1"}, 100);
  EXPECT_FALSE(name_.take_move());
  for (int index = 0; index < 100; ++index) {
    record_lookups({index % 2 == 0 ? "192.0.2.2" : "192.0.2.3"}, 5);
    EXPECT_FALSE(name_.take_move());
  }
}

}  // namespace
}  // namespace curlew
