#include <fmt/format.h>

#include "stream/merge_fixture.h"

namespace curlew {
namespace {

using testing::HasSubstr;

constexpr std::string_view kFixturePath =
    CURLEW_SOURCE_DIRECTORY "/tests/stream/fixtures/stamps-v1.bin";

using MergeTest = MergeFixture;

TEST_F(MergeTest, CarriesColumnsByNameAndSummarizes) {
  add_file("note,Latest_ns,time_ns,earliest_ns\r\n\"a,\"\"b\"\"\",17,10,9\r\n\r\nlost,,,\r\n");
  add_file("time_ns,earliest_ns,latest_ns,source,NOTE\n20,17,21,x,c\n50,45,50,y,d\n");
  EXPECT_EQ(merge_files(),
            "time_ns,earliest_ns,latest_ns,note,input_source,source,uncertain\n"
            "10,9,17,\"a,\"\"b\"\"\",,0,1\n"
            ",,,lost,,0,1\n"
            "20,17,21,c,x,1,1\n"
            "50,45,50,d,y,1,0\n");
  EXPECT_EQ(summary.uncertain_count, 3U);
  EXPECT_EQ(summary.unsynchronized_count, 1U);
  EXPECT_EQ(summary.certain_separation_ns, 12U);
  EXPECT_THAT(summary.sources[0].warnings, testing::IsEmpty());
}

TEST_F(MergeTest, KeepsAnUnsynchronizedEventThatHasNoOtherColumn) {
  add_rows("1,1,1\n\n,,\n");
  EXPECT_THAT(merge_files(), testing::EndsWith("\n1,1,1,0,0\n,,,0,1\n"));
}

TEST_F(MergeTest, SplitsARunOfEqualTimesIntoSmallBatches) {
  add_rows(fmt::to_string(fmt::join(std::vector<std::string_view>(100'000, "7,7,7\n"), "")));
  EXPECT_LT(StampMerger::open_files(paths)->read_batch().value()->events.size(), 10'000U);
}

TEST_F(MergeTest, AcceptsTheWholeIntegerRange) {
  add_rows("-9223372036854775808,-9223372036854775808,0\n");
  add_rows("9223372036854775807,-9223372036854775808,9223372036854775807\n");
  EXPECT_THAT(
      merge_files(),
      testing::EndsWith("\n9223372036854775807,-9223372036854775808,9223372036854775807,1,1\n"));
  EXPECT_EQ(summary.certain_separation_ns, std::numeric_limits<std::uint64_t>::max());
}

TEST_F(MergeTest, FailsWhenAnUnexpectedlyWideIntervalReachesAReleasedEvent) {
  add_rows("0,0,0\n");
  add_rows("100,100,100\n200,200,200\n300,300,300\n400,0,400\n");
  EXPECT_THAT(merge_files({Duration{10}, 1}), HasSubstr("--max-bound 400ns"));
  EXPECT_THAT(merge_files({Duration{400}, 1}), HasSubstr("\n0,0,0,0,1\n"));
}

TEST_F(MergeTest, NamesEachCsvDefectAndKeepsTheEventsBeforeIt) {
  add_rows("5,5,5\n\n4,5,6\n");
  add_rows("5,5,5\n10,9,1");
  add_rows("5,5,5\n1.8E+18,0,0\n");
  add_rows("5,5,5\n6,,7\n");
  add_rows("5,5,5");
  merge_files();
  EXPECT_EQ(summary.event_count, 5U);
  EXPECT_THAT(summary.sources[0].defect, HasSubstr("0:4: time_ns: 4 is not between"));
  EXPECT_THAT(summary.sources[1].defect, testing::ContainsRegex("1:3: .*truncated"));
  EXPECT_THAT(summary.sources[2].defect, HasSubstr("2:3: time_ns: expected a 64-bit integer"));
  EXPECT_THAT(summary.sources[3].defect, HasSubstr("3:3: earliest_ns: "));
  EXPECT_EQ(summary.sources[4].defect, "");
  EXPECT_THAT(summary.sources[4].warnings.at(0), HasSubstr("4:2: "));
}

TEST_F(MergeTest, RefusesMissingColumnsAndRepeatedOrMissingFiles) {
  add_rows("");
  add_file("time_ns,latest_ns\n");
  EXPECT_THAT(merge_files(), HasSubstr("1:1: earliest_ns: column is missing"));
  paths[1] = directory.get_path() / "." / "0";
  EXPECT_THAT(merge_files(), HasSubstr("already an input"));
  paths[1] = directory.get_path() / "absent";
  EXPECT_THAT(merge_files(), HasSubstr("absent: cannot read file: No such file"));
}

TEST_F(MergeTest, ReadsVersion1FixtureAndDetectsEveryTruncation) {
  paths = {directory.get_path() / "a"};
  std::filesystem::copy_file(kFixturePath, paths[0]);
  EXPECT_EQ(
      merge_files(),
      "time_ns,earliest_ns,latest_ns,event_id,source,uncertain\n"
      "1800000000000000000,1799999999999999900,1800000000000000200,7,a,0\n"
      ",,,8,a,1\n"
      "1800000000000001000,1800000000000001000,1800000000001001000,18446744073709551615,a,0\n");
  EXPECT_EQ(summary.sources[0].defect, "");
  std::filesystem::resize_file(paths[0], 113);
  merge_files();
  EXPECT_THAT(summary.sources[0].defect, HasSubstr("data follows the end record"));
  for (std::size_t size = 111; size >= 16; --size) {
    std::filesystem::resize_file(paths[0], size);
    merge_files();
    const std::size_t event_count = (size - 16) / 24;
    EXPECT_EQ(summary.event_count, event_count);
    EXPECT_THAT(summary.sources[0].defect,
                testing::ContainsRegex(fmt::format("byte {}: .*truncated", 16 + 24 * event_count)));
  }
}

TEST_F(MergeTest, ReadsVersion2Fixture) {
  paths = {CURLEW_SOURCE_DIRECTORY "/tests/stream/fixtures/stamps-v2.bin"};
  EXPECT_EQ(merge_files(),
            fmt::format("{0}700,600,800,9,{1},0\n1000,900,1200,7,{1},0\n,,,8,{1},1\n",
                        kMergedHeader, paths[0]));
  EXPECT_EQ(summary.sources[0].host_name, "capture-1");
  EXPECT_EQ(summary.sources[0].boot_id, "000102030405060708090a0b0c0d0e0f");
  EXPECT_EQ(summary.sources[0].refused_event_count, 4U);
  EXPECT_EQ(summary.sources[0].defect, "");
}

TEST_F(MergeTest, ContinuesPastFilesThatEndInTheirHeader) {
  using namespace std::string_literals;
  add_rows("5,5,5\n");
  const std::string header = "\x89"s + "CURLEWS\2\0\0\0\x18\0\0\0"s;
  for (const std::string& contents :
       {""s, "\n"s, "time_ns,earl"s, std::string(4096, '\0'), header.substr(0, 5), header + "x",
        header + std::string(4096, '\0')}) {
    add_file(contents);
    EXPECT_THAT(merge_files(), HasSubstr("\n5,5,5,"));
    EXPECT_EQ(summary.event_count, 1U);
    EXPECT_THAT(summary.sources.back().defect, testing::StartsWith(paths.back()));
  }
}

TEST_F(MergeTest, KeepsTheMarksOfAnEarlierMerge) {
  add_rows("100,90,110\n300,290,310\n");
  add_rows("115,105,125\n");
  const std::string merged = merge_files();
  paths.clear();
  add_file(merged);
  add_rows("500,490,510\n");
  EXPECT_EQ(merge_files(),
            "time_ns,earliest_ns,latest_ns,input_source,input_uncertain,source,uncertain\n"
            "100,90,110,0,1,0,1\n"
            "115,105,125,1,1,0,1\n"
            "300,290,310,0,0,0,0\n"
            "500,490,510,,,1,0\n");
}

TEST_F(MergeTest, KeepsAndReportsAnEventThatArrivesTooLateToSort) {
  add_rows("10,10,10\n20,20,20\n30,30,30\n15,15,15\n40,40,40\n");
  EXPECT_THAT(merge_files({Duration{}, 1}), HasSubstr("\n15,15,15,0,1\n40,40,40,0,0\n"));
  EXPECT_THAT(list_errors(summary.sources[0]),
              testing::ElementsAre(HasSubstr("--max-disorder 15ns")));
  EXPECT_THAT(merge_files({Duration{}, 1, Duration{15}}), HasSubstr("\n15,15,15,0,0\n20,"));
}

}  // namespace
}  // namespace curlew
