// Compares merges and slices of random inputs with the pairwise definition of the output.

#include <algorithm>
#include <random>

#include "client/stamp_file_format.h"
#include "curlew/clock.h"
#include "curlew/stamp_writer.h"
#include "stream/merge_fixture.h"

namespace curlew {
namespace {

enum class InputKind { kCsv, kVersion1, kExternal, kThisHost };

struct TestEvent {
  std::optional<Stamp> stamp;
  std::int64_t sort_key_ns = TimeSlice::kMinNs;
  std::size_t source_index;
  InputKind input_kind;
  std::size_t input_index;
  std::uint64_t event_id;
};

std::string format_fields(const TestEvent& event) {
  return event.stamp ? fmt::format("{},{},{},{}", event.stamp->time_ns, event.stamp->earliest_ns,
                                   event.stamp->latest_ns, event.event_id)
                     : fmt::format(",,,{}", event.event_id);
}

std::string encode_csv(std::span<const TestEvent> events) {
  std::string text = "time_ns,earliest_ns,latest_ns,event_id\n";
  for (const TestEvent& event : events) {
    text += format_fields(event) + '\n';
  }
  return text;
}

std::string encode_version_1(std::span<const TestEvent> events) {
  std::string bytes;
  const auto append_object = [&](const auto& object) {
    bytes.append(reinterpret_cast<const char*>(&object), sizeof object);
  };
  append_object(StampFileHeader{.version = 1});
  for (const TestEvent& event : events) {
    const auto [time_ns, earliest_ns, latest_ns] = event.stamp.value_or(Stamp{});
    append_object(StampRecord{time_ns,
                              event.stamp ? static_cast<std::uint32_t>(time_ns - earliest_ns)
                                          : StampRecord::kUnsynchronized,
                              static_cast<std::uint32_t>(latest_ns - time_ns), event.event_id});
  }
  append_object(StampRecord{0, StampRecord::kEnd, 0, events.size()});
  return bytes;
}

bool have_uncertain_order(const TestEvent& left, const TestEvent& right) {
  if (!left.stamp || !right.stamp || left.stamp->earliest_ns > right.stamp->latest_ns ||
      right.stamp->earliest_ns > left.stamp->latest_ns) {
    return false;
  }
  const bool is_tie = left.sort_key_ns == right.sort_key_ns;
  if (left.source_index == right.source_index &&
      (left.input_index == right.input_index || left.input_kind == InputKind::kThisHost)) {
    return !is_tie &&
           (left.sort_key_ns < right.sort_key_ns) != (left.input_index < right.input_index);
  }
  return is_tie || left.input_kind != InputKind::kThisHost ||
         right.input_kind != InputKind::kThisHost;
}

class MergeDefinitionTest : public MergeFixture {
 protected:
  static constexpr Duration kMaxDisorder{1 << 17};

  std::int64_t draw_ns(int max_bits) {
    const std::uint64_t limit = std::uint64_t{1} << random() % max_bits;
    return static_cast<std::int64_t>(random() % limit);
  }

  /// Adds a file with ties, gaps, bounds of varied size and runs of unsynchronized events.
  void add_random_source(std::int64_t max_time_ns, bool has_disorder) {
    TestEvent event{.source_index = paths.size(),
                    .input_kind = static_cast<InputKind>(std::min(random() % 5, 3UL))};
    const std::size_t event_count = draw_ns(10);
    for (bool is_synchronized = random() % 2 == 0; event.input_index < event_count;
         ++event.input_index) {
      max_time_ns += draw_ns(16);
      const std::int64_t time_ns =
          max_time_ns - (has_disorder && random() % 8 == 0 ? draw_ns(18) : 0);
      is_synchronized = random() % 10 < (is_synchronized ? 9 : 3);
      event.stamp.reset();
      if (is_synchronized) {
        event.stamp = Stamp{time_ns, time_ns - draw_ns(13), time_ns + draw_ns(13) + (time_ns == 0)};
        event.sort_key_ns = time_ns;
      }
      event.event_id = draw_ns(63);
      events.push_back(event);
    }
    write_source(event.input_kind, std::span(events).last(event_count));
  }

  void write_source(InputKind kind, std::span<const TestEvent> source_events) {
    add_file(kind == InputKind::kCsv ? encode_csv(source_events) : encode_version_1(source_events));
    if (kind >= InputKind::kExternal) {
      std::filesystem::remove(paths.back());
      StampWriter writer;
      ASSERT_FALSE(writer.create_file(paths.back(), writer_options));
      for (const TestEvent& event : source_events) {
        thread_last_read = {event.stamp.value_or(Stamp{}), kind == InputKind::kThisHost};
        writer.append_stamp(event.stamp, event.event_id);
      }
      ASSERT_FALSE(writer.close_file());
    }
  }

  /// Replaces the inputs, and returns their expected merge.
  std::string start_trial(int trial) {
    paths.clear();
    std::filesystem::remove_all(directory.get_path());
    std::filesystem::create_directory(directory.get_path());
    events.clear();
    for (int index = 0; index <= trial % 9; ++index) {
      add_random_source(trial % 2 == 0 ? -50'000 : 1'799'999'999'999'950'000, trial % 4 >= 2);
    }
    // Rotation replaces a path with a series of files.
    paths.clear();
    for (const auto& entry : std::filesystem::directory_iterator(directory.get_path())) {
      if (!entry.path().filename().native().starts_with('.')) {
        paths.push_back(entry.path());
      }
    }
    std::ranges::sort(paths);
    std::ranges::stable_sort(events, {}, &TestEvent::sort_key_ns);
    std::string expected(kMergedHeader);
    for (const TestEvent& event : events) {
      const bool is_uncertain =
          !event.stamp || std::ranges::any_of(events, std::bind_front(have_uncertain_order, event));
      expected +=
          fmt::format("{},{},{:d}\n", format_fields(event), event.source_index, is_uncertain);
    }
    return expected;
  }

  void check_random_slices(int trial, const std::string& expected) {
    std::vector<std::int64_t> last_times_ns{TimeSlice::kMaxNs};
    for (int count = 0; count < 12 && !events.empty(); ++count) {
      last_times_ns.push_back(
          subtract_saturating(events[random() % events.size()].sort_key_ns, draw_ns(6)));
    }
    std::ranges::sort(last_times_ns);
    MergeOptions options;
    if (trial % 5 != 0) {
      options = {Duration{4096}, 1 + random() % 2000, trial % 4 >= 2 ? kMaxDisorder : Duration{}};
    }
    std::string output(kMergedHeader);
    std::uint64_t event_count = 0;
    for (const std::int64_t last_ns : last_times_ns) {
      options.slice.last_ns = last_ns;
      output += merge_files(options).substr(kMergedHeader.size());
      event_count += summary.event_count;
      ASSERT_THAT(format_summary_text(summary), testing::Not(testing::HasSubstr("error")));
      options.slice.first_ns = add_saturating(last_ns, 1);
    }
    ASSERT_EQ(output, expected) << "trial " << trial;
    ASSERT_EQ(event_count, events.size());
  }

  StampWriterOptions writer_options{};
  std::mt19937_64 random{1};
  std::vector<TestEvent> events;
};

TEST_F(MergeDefinitionTest, HoldsAtEveryBufferSize) {
  for (int trial = 0; trial < 60; ++trial) {
    const std::string expected = start_trial(trial);
    ASSERT_EQ(merge_files(), expected) << "trial " << trial;
    const Duration max_disorder = trial % 4 >= 2 ? kMaxDisorder : Duration{};
    for (const std::size_t buffer_byte_count : {1, 3000, 40'000}) {
      ASSERT_EQ(merge_files({Duration{4096}, buffer_byte_count, max_disorder}), expected)
          << "trial " << trial;
      ASSERT_EQ(summary.event_count, events.size());
      ASSERT_THAT(format_summary_text(summary), testing::Not(testing::HasSubstr("error")));
    }
  }
}

TEST_F(MergeDefinitionTest, HoldsForConcatenatedSlices) {
  for (int trial = 0; trial < 100; ++trial) {
    ASSERT_NO_FATAL_FAILURE(check_random_slices(trial, start_trial(trial)));
  }
}

TEST_F(MergeDefinitionTest, HoldsForSlicesOfRotatedFiles) {
  for (int trial = 0; trial < 100; ++trial) {
    writer_options.max_file_size = 500 + random() % 2000;
    start_trial(trial);
    // Unlike the definition, the merge calls equal times in two files of a series uncertain.
    ASSERT_NO_FATAL_FAILURE(check_random_slices(trial, merge_files()));
  }
}

TEST_F(MergeDefinitionTest, SliceHasTheLateEventsOfAFileThatStartsUnsynchronized) {
  events.assign(8, {.stamp = Stamp{1000, 1000, 1000}});
  events.emplace_back();
  for (const std::int64_t time_ns : {10, 1500, 1501, 1502, 1503, 600, 1504}) {
    events.push_back({.stamp = Stamp{time_ns, time_ns, time_ns}});
  }
  writer_options.max_file_size =
      sizeof(StampFileHeader) + sizeof(StampFileMetadata) + 9 * sizeof(StampRecord);
  write_source(InputKind::kExternal, events);
  paths = {paths[0] + ".00000000", paths[0] + ".00000001"};
  EXPECT_EQ(merge_files({.slice = {.last_ns = 700}}),
            std::string(kMergedHeader) + "10,10,10,0,0,0\n600,600,600,0,0,0\n");
}

TEST_F(MergeDefinitionTest, SliceReportsAVersion1FileThatBreaksItsAssumptions) {
  events = {{.stamp = Stamp{9'000'000, 1, 9'000'000}}, {.stamp = Stamp{5, 5, 5}}};
  write_source(InputKind::kVersion1, events);
  write_source(InputKind::kExternal, events);
  merge_files({.slice = {.first_ns = 1}});
  EXPECT_THAT(list_errors(summary.sources[0]),
              testing::ElementsAre(testing::HasSubstr("--max-bound 8999999ns"),
                                   testing::HasSubstr("--max-disorder 8999995ns")));
  EXPECT_THAT(list_errors(summary.sources[1]), testing::IsEmpty());
}

}  // namespace
}  // namespace curlew
