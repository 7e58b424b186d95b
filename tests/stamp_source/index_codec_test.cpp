#include "stamp_source/index_codec.h"

#include <gmock/gmock.h>

#include "stamp_source/published_directory.h"
#include "support/fixture_file.h"

namespace curlew {
namespace {

StampIndex make_example_index(const std::string& name) {
  StampIndex index{.version = {7, 1},
                   .sequence_number = 9,
                   .watermark_ns = get_time_ns(70),
                   .max_time_ns = get_time_ns(70.25),
                   .paged_end_ns = get_time_ns(60),
                   .pages = {{60'000'000, 60'000'001}},
                   .gaps = {{stamp_format::kNoTimeNs, kStartNs}},
                   .late_changes = {{1, get_second(3)}}};
  const ListedFile file{
      name, seal_file_header(stamp_format::FileHeader{.writer_id = 5}), {1, kStartNs, -3}};
  index.files[file.get_id()] = {
      file, {{18'000'000'700, 128, 900}, {18'000'000'702, 0, 0}, {18'000'000'702, 700, 1500}}};
  return index;
}

TEST(IndexCodecTest, ReadsVersion1) {
  EXPECT_EQ(decode_stamp_index(read_fixture("stamp_source/fixtures/listing-1")).value(),
            make_example_index("feed.stamps"));
}

TEST(IndexCodecTest, ReadsVersion2) {
  StampIndex expected = make_example_index("feed.stamps");
  expected.runs = {{300, 1}, {5, 8}};
  EXPECT_EQ(decode_stamp_index(read_fixture("stamp_source/fixtures/listing-2")).value(), expected);
}

TEST(IndexCodecTest, ReadsAndWritesVersion3) {
  StampIndex expected = make_example_index("feed.stamps");
  expected.runs = {{300, 1}, {5, 8}};
  expected.losses = {{{5, 1}, 128, 400, get_second(71), true}, {.interval = get_second(2)}};
  expected.start_ns = kStartNs;
  expected.nonces = {kMaxListingNonce, 3};
  expected.is_stopped = true;
  expected.boots = {{11, kStartNs}, {12, get_time_ns(40), get_time_ns(30), get_time_ns(70), true}};
  const Bytes bytes = read_fixture("stamp_source/fixtures/listing-3");
  EXPECT_EQ(decode_stamp_index(bytes).value(), expected);
  EXPECT_EQ(encode_stamp_index(expected), bytes);
}

TEST(IndexCodecTest, RejectsEveryChangedByte) {
  Bytes bytes = encode_stamp_index(make_example_index("feed.stamps"));
  for (std::uint8_t& byte : bytes) {
    byte ^= 1;
    EXPECT_FALSE(decode_stamp_index(bytes));
    byte ^= 1;
  }
}

TEST(IndexCodecTest, RejectsNamesThatCouldLeaveTheDirectory) {
  for (const std::string name : {"../b/feed.stamps", "/feed.stamps", "..", "..\\feed.stamps",
                                 "key.pem", "a\nb.stamps", ""}) {
    EXPECT_FALSE(decode_stamp_index(encode_stamp_index(make_example_index(name)))) << name;
  }
}

}  // namespace
}  // namespace curlew
