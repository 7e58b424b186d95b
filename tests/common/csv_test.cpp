#include "common/csv.h"

#include <gmock/gmock.h>

namespace curlew {
namespace {

using Rows = std::vector<std::vector<std::string>>;

/// Returns the header and the rows.
Result<Rows> read_rows(std::string_view text, std::size_t buffer_size = 64) {
  CURLEW_ASSIGN_OR_RETURN(CsvReader reader, CsvReader::open_text("t.csv", text, buffer_size));
  Rows rows = {reader.get_column_names()};
  while (true) {
    CURLEW_ASSIGN_OR_RETURN(const bool has_row, reader.read_row());
    if (!has_row) {
      return rows;
    }
    rows.emplace_back(reader.get_fields().begin(), reader.get_fields().end());
  }
}

TEST(CsvReaderTest, ReadsTheSameRowsAtEveryBufferSize) {
  const std::string text = "\xEF\xBB\xBF\r\n a ,\"b\"\r\n1,\"x,\"\"y\"\"\r\nz\"\r,\n \n\"\",2\n3,";
  const Rows expected_rows = {{"a", "b"}, {"1", "x,\"y\"\r\nz"}, {"", "2"}, {"3", ""}};
  for (std::size_t buffer_size = 1; buffer_size <= text.size() + 1; ++buffer_size) {
    EXPECT_EQ(read_rows(text, buffer_size).value(), expected_rows) << buffer_size;
    EXPECT_EQ(read_rows(text + "\r\n4", buffer_size).error().message,
              "t.csv:9: b: expected 2 fields as in the header, got 1")
        << buffer_size;
  }
}

TEST(CsvReaderTest, ReadsBackWrittenFields) {
  for (const std::string field : {"plain", " padded ", "a,b", "\"", "a\nb", "\r", ""}) {
    std::string text = "a,b\nx,";
    append_csv_field(text, field);
    EXPECT_EQ(read_rows(text).value().at(1).at(1), field);
  }
}

TEST(CsvReaderTest, KeepsNulPaddingThatCannotHideARow) {
  const std::string field(2, '\0');
  EXPECT_EQ(read_rows("a,b,c\n" + field + "," + field + ",x\n").value_or(Rows{}),
            (Rows{{"a", "b", "c"}, {field, field, "x"}}));
}

TEST(CsvReaderTest, NamesTheCauseOfMalformedInput) {
  const std::pair<std::string, std::string> cases[] = {
      {"", "t.csv:1: the file is empty"},
      {std::string("a\0", 2), "t.csv:1: NUL byte"},
      {"a,b\n1,x" + std::string(2, '\0') + "y\n", "t.csv:2: the row has a run of NUL bytes"},
      {"a,b\n1,x" + std::string(2, '\0'), "t.csv:2: the row has a run of NUL bytes"},
      {"a,b\n1,\"x" + std::string(2, '\0') + "\"", "t.csv:2: the row has a run of NUL bytes"},
      {"a,b\n1,2,3\n", "t.csv:2: b: expected 2 fields as in the header, got 3"},
      {"a,b\n1,\"2\n", "t.csv:2: field 2: a quoted field must end"},
      {"a,b\n\"1\"x,2\n", "t.csv:2: field 1: a quoted field must end"},
      {"a\n" + std::string(2 * CsvReader::kMaxRowSize, 'x'), "t.csv:2: row exceeds the limit"}};
  for (const auto& [text, expected_message] : cases) {
    const Result<Rows> rows = read_rows(text);
    ASSERT_FALSE(rows) << expected_message;
    EXPECT_EQ(rows.error().kind, ErrorKind::kBadInput);
    EXPECT_THAT(rows.error().message, testing::StartsWith(expected_message));
  }
}

TEST(CsvReaderTest, FindsUniqueColumnsInAnyCase) {
  const CsvReader reader = CsvReader::open_text("t.csv", "a,Time,A\n").value();
  EXPECT_EQ(reader.find_column("time").value(), 1U);
  EXPECT_THAT(reader.find_column("a").error().message, testing::HasSubstr("repeated"));
  EXPECT_THAT(reader.find_column("b").error().message, testing::HasSubstr("missing"));
}

TEST(CsvReaderTest, ParsesOnlyExactIntegers) {
  CsvReader reader =
      CsvReader::open_text("t.csv", "a,b,c,d\n -7 ,1.8E+18,,9223372036854775808").value();
  ASSERT_TRUE(reader.read_row().value());
  EXPECT_FALSE(reader.has_line_terminator());
  EXPECT_EQ(reader.parse_integer(0).value(), -7);
  EXPECT_EQ(reader.parse_integer(1).error().message,
            R"(t.csv:2: b: expected a 64-bit integer, got "1.8E+18")");
  EXPECT_FALSE(reader.parse_integer(2));
  EXPECT_FALSE(reader.parse_integer(3));
}

}  // namespace
}  // namespace curlew
