#include "bench/store/store_location.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace curlew {
namespace {

TEST(StoreLocationTest, NameOmitsThePassword) {
  for (const char* url : {"postgresql://user:secret@127.0.0.1:1,127.0.0.2:2/runs",
                          " POSTGRES://127.0.0.1:1,127.0.0.2:2/runs?password=secret\r\n"}) {
    EXPECT_EQ(StoreLocation::parse_location(url).value().get_name(),
              "PostgreSQL host=127.0.0.1,127.0.0.2 port=1,2 dbname=runs");
  }
}

TEST(StoreLocationTest, MalformedLocationIsRefusedWithoutQuotingIt) {
  for (const char* text : {
           "",
           "postgresql://user:secret%zz@127.0.0.1/runs",
           "postgresql://user:a@secret@127.0.0.1/runs",
           "postgresql://user:secret/a@127.0.0.1/runs",
           "postgresql://user:secret@127.0.0.1/runs?unknown=1",
           "postgresql:/user:secret@127.0.0.1/runs",
           "mysql://user:secret@127.0.0.1/runs",
           "host=127.0.0.1 password=secret",
           "host=127.0.0.1 user=secret",
           " dbname = secret unknown=1",
           "service=secret",
           "file:secret.db?mode=ro",
       }) {
    const Result<StoreLocation> location = StoreLocation::parse_location(text);
    ASSERT_FALSE(location) << text;
    EXPECT_EQ(location.error().kind, ErrorKind::kBadInput);
    EXPECT_THAT(location.error().message, testing::Not(testing::HasSubstr("secret")));
  }
}

TEST(StoreLocationTest, PathMayContainAnEqualsSign) {
  for (const char* text : {"seed=1.db", "./host=a/results.db"}) {
    EXPECT_EQ(StoreLocation::parse_location(text).value().get_name(), text);
  }
}

TEST(StoreLocationTest, RepeatedLocationIsRefused) {
  EXPECT_FALSE(parse_locations({"a.db", "b.db", "./a.db"}));
  EXPECT_FALSE(parse_locations({"postgresql://127.0.0.1/a", "postgresql://127.0.0.1/a"}));
  EXPECT_TRUE(parse_locations({"postgresql://127.0.0.1/a", "postgresql://127.0.0.1/b", "a"}));
}

}  // namespace
}  // namespace curlew
