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

TEST(StreamSettingsTest, RefusesAnotherLengthAndTheRemovalOfEveryCopy) {
  const auto check_change = [](std::uint32_t copy_count, std::uint32_t merger_count) {
    return check_settings_change({.merger_count = 3, .copy_count = copy_count},
                                 {.merger_count = merger_count, .copy_count = 2});
  };
  EXPECT_TRUE(check_change(2, 2));
  EXPECT_TRUE(check_change(1, 3));
  EXPECT_TRUE(check_change(16, 1));
  EXPECT_THAT(check_change(2, 1).error().message, HasSubstr("2 of 3 mergers were removed"));
  EXPECT_THAT(check_change(1, 2).error().message, HasSubstr("first raise --copies"));
  EXPECT_THAT(
      check_settings_change(make_settings("a /a"), make_settings("a /a", 200)).error().message,
      HasSubstr("--slice-length is 200ns"));
}

}  // namespace
}  // namespace curlew
