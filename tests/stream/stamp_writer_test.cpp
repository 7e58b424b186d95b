#include "curlew/stamp_writer.h"

#include "curlew/clock.h"
#include "stream/merge_fixture.h"

namespace curlew {
namespace {

class WrittenFileTest : public MergeFixture {
 protected:
  /// Appends `stamp` as the result of the thread's latest now().
  std::error_code append_read(const Stamp& stamp, std::uint64_t event_id) {
    thread_last_read = {stamp, page_id};
    return writer.append_stamp(stamp, event_id);
  }

  std::string merge_directory(const MergeOptions& options = {}) {
    paths.clear();
    for (const auto& entry : std::filesystem::directory_iterator(directory.get_path())) {
      paths.push_back(entry.path());
    }
    std::ranges::sort(paths);
    return merge_files(options);
  }

  StampWriter writer;
  std::uint32_t page_id = 1;
};

TEST_F(WrittenFileTest, MergeLooksAsFarAheadAsTheHeaderDeclares) {
  for (const std::int64_t offset_ns : {0, 500}) {
    ASSERT_FALSE(writer.create_file(directory.get_path() / std::to_string(offset_ns)));
    ++page_id;
    for (std::int64_t index = 0; index < 1000; ++index) {
      const std::int64_t time_ns = index * 1'000'000 + offset_ns;
      const std::int64_t bound_ns = index == 990 && offset_ns == 0 ? 1'500'000'000 : 100;
      append_read({time_ns, time_ns - bound_ns, time_ns + bound_ns}, index);
    }
    ASSERT_FALSE(writer.close_file());
  }
  merge_directory({.buffer_byte_count = 1000});
  EXPECT_EQ(summary.event_count, 2000U);
  EXPECT_EQ(summary.uncertain_count, 1001U);
}

}  // namespace
}  // namespace curlew
