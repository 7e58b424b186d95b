#include "merger/stream_settings.h"

#include <gmock/gmock.h>

namespace curlew {
namespace {

using testing::HasSubstr;

StreamSettings make_settings(std::string_view text, std::int64_t slice_length_ns = 100) {
  return {.grid = {slice_length_ns}, .sources = parse_source_list(text, "sources").value()};
}

TEST(SourceListTest, ReadsCommentsQuotesAndLifetimesInAnyOrder) {
  const std::vector<StreamSource> expected{
      {"a", "/my stamps", {1'800'000'000'000'000'000, 1'800'057'600'000'000'000}},
      {"b", "https://b:9824/"}};
  EXPECT_EQ(parse_source_list("# hosts\r\n\r\n b\thttps://b:9824/  # rack 1\r\n"
                              "a \"/my stamps\" to=2027-01-16 from=1800000000000000000",
                              "sources"),
            expected);
}

TEST(SourceListTest, ErrorNamesTheLineAndHasNoLocation) {
  for (const auto& [text, message] : {std::pair{"", "sources: the file has no source"},
                                      {"a /x\nb", "sources:2: expected NAME LOCATION"},
                                      {"a /x\na /y", "sources:2: the name a is used twice"},
                                      {"a /x\nb /x/", "b has the location of an earlier source"},
                                      {"a/b /x", "NAME must have no slash"},
                                      {"a /my secret", "in double quotes"},
                                      {"a \"/x", "not closed"},
                                      {"a /x from=1800000000", "in Unix nanoseconds"},
                                      {"a /x from=2027-01-02 to=2027-01-01", "must be after"}}) {
    const auto sources = parse_source_list(text, "sources");
    ASSERT_FALSE(sources) << text;
    EXPECT_THAT(sources.error().message, HasSubstr(message));
    EXPECT_THAT(sources.error().message, Not(HasSubstr("secret")));
  }
}

TEST(StreamSettingsTest, RefusesAChangeThatWouldHideASource) {
  const StreamSettings stored = make_settings("a /a\nb /b to=2027-01-01");
  EXPECT_TRUE(check_settings_change(stored, make_settings("a /moved\nc /c from=2027-01-01")));
  EXPECT_THAT(check_settings_change(stored, make_settings("a /a\nc /c")).error().message,
              HasSubstr("source c is new"));
  EXPECT_THAT(check_settings_change(stored, make_settings("b /b")).error().message,
              HasSubstr("source a is no longer listed"));
  EXPECT_THAT(check_settings_change(stored, make_settings("a /a", 200)).error().message,
              HasSubstr("--slice-length is 200ns"));
}

}  // namespace
}  // namespace curlew
