// Compares merges and slices of random inputs with the pairwise definition of the output.

#include <algorithm>
#include <random>

#include "stream/merge_fixture.h"
#include "stream/test_inputs.h"

namespace curlew {
namespace {

bool have_uncertain_order(const TestEvent& left, const TestEvent& right) {
  if (!left.stamp || !right.stamp || left.stamp->earliest_ns > right.stamp->latest_ns ||
      right.stamp->earliest_ns > left.stamp->latest_ns) {
    return false;
  }
  const bool is_tie = left.sort_key_ns == right.sort_key_ns;
  if (left.source_index == right.source_index &&
      (left.input_index == right.input_index || left.is_clock_read)) {
    return !is_tie &&
           (left.sort_key_ns < right.sort_key_ns) != (left.input_index < right.input_index);
  }
  return is_tie || !left.is_clock_read || !right.is_clock_read;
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
    const auto format = static_cast<InputFormat>(std::min(random() % 5, 3UL));
    TestEvent event{.source_index = source_count++,
                    .is_clock_read = format >= InputFormat::kVersion2 && random() % 2 == 0};
    const bool has_estimates = format == InputFormat::kCsv || format == InputFormat::kVersion3;
    const bool has_first_estimate = !event.is_clock_read && random() % 2 == 0;
    has_estimate_columns |= has_estimates;
    const std::size_t event_count = draw_ns(10);
    for (bool is_synchronized = random() % 2 == 0; event.input_index < event_count;
         ++event.input_index) {
      max_time_ns += draw_ns(16);
      const std::int64_t time_ns =
          max_time_ns - (has_disorder && random() % 8 == 0 ? draw_ns(18) : 0);
      is_synchronized = random() % 10 < (is_synchronized ? 9 : 3);
      event.stamp.reset();
      event.estimate_kind = EstimateKind::kNone;
      if (is_synchronized) {
        event.stamp = Stamp{time_ns, time_ns - draw_ns(13), time_ns + draw_ns(13) + (time_ns == 0)};
        event.sort_key_ns = time_ns;
      } else if (has_estimates && (has_first_estimate || random() % 2 == 0)) {
        event.estimate_kind =
            static_cast<EstimateKind>(1 + random() % (has_first_estimate ? 5 : 3));
        event.estimate = {time_ns, time_ns - draw_ns(40), time_ns + draw_ns(40)};
        event.sort_key_ns = time_ns;
      }
      event.event_id = draw_ns(63);
      events.push_back(event);
    }
    write_source(format, std::span(events).last(event_count));
  }

  void write_source(InputFormat format, std::span<const TestEvent> source_events) {
    const std::string name = std::to_string(source_count - 1);
    const std::vector<std::string> files = encode_input(
        format, source_events, {2 * source_count, file_event_count, 1 + random() % 40});
    for (std::size_t index = 0; index < files.size(); ++index) {
      const bool is_rotated = file_event_count != 0 && format >= InputFormat::kVersion2;
      paths.push_back(directory.write_file(is_rotated ? fmt::format("{}.{:08}", name, index) : name,
                                           files[index]));
    }
  }

  [[nodiscard]] std::string get_header() const {
    return std::string(has_estimate_columns ? kMergedHeaderWithEstimates : kMergedHeader);
  }

  /// Replaces the inputs, and returns their expected merge.
  std::string start_trial(int trial) {
    paths.clear();
    std::filesystem::remove_all(directory.get_path());
    std::filesystem::create_directory(directory.get_path());
    events.clear();
    source_count = 0;
    has_estimate_columns = false;
    for (int index = 0; index <= trial % 9; ++index) {
      add_random_source(trial % 2 == 0 ? -50'000 : 1'799'999'999'999'950'000, trial % 4 >= 2);
    }
    std::ranges::stable_sort(events, {}, &TestEvent::sort_key_ns);
    std::string expected = get_header();
    for (const TestEvent& event : events) {
      const bool is_uncertain =
          !event.stamp || std::ranges::any_of(events, std::bind_front(have_uncertain_order, event));
      expected +=
          fmt::format("{},{},{:d}{}\n", format_stamp_fields(event), event.source_index,
                      is_uncertain, has_estimate_columns ? format_estimate_fields(event) : "");
    }
    return expected;
  }

  /// Counts the sources whose last event before `first_ns` has no time. Requires ordered inputs.
  [[nodiscard]] std::size_t count_open_sources(std::int64_t first_ns) const {
    std::vector<bool> is_open(source_count);
    for (const TestEvent& event : events) {
      if (event.sort_key_ns < first_ns) {
        is_open[event.source_index] = !event.stamp && event.estimate_kind == EstimateKind::kNone;
      }
    }
    return std::ranges::count(is_open, true);
  }

  [[nodiscard]] std::size_t count_omission_warnings() const {
    return std::ranges::count_if(summary.sources, [](const SourceSummary& source) {
      return !source.warnings.empty() &&
             source.warnings.back().find("may belong") != std::string::npos;
    });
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
    std::string output = get_header();
    std::uint64_t event_count = 0;
    for (const std::int64_t last_ns : last_times_ns) {
      options.slice.last_ns = last_ns;
      output += merge_files(options).substr(get_header().size());
      event_count += summary.event_count;
      ASSERT_THAT(format_summary_text(summary), testing::Not(testing::HasSubstr("error")));
      if (trial % 4 < 2) {
        ASSERT_EQ(count_omission_warnings(), count_open_sources(options.slice.first_ns))
            << "trial " << trial;
      }
      options.slice.first_ns = add_saturating(last_ns, 1);
    }
    ASSERT_EQ(output, expected) << "trial " << trial;
    ASSERT_EQ(event_count, events.size());
  }

  std::size_t source_count = 0;
  std::size_t file_event_count = 0;  ///< 0 without rotation.
  bool has_estimate_columns = false;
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
    file_event_count = 15 + random() % 80;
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
  file_event_count = 8;
  ++source_count;
  write_source(InputFormat::kVersion2, events);
  EXPECT_EQ(merge_files({.slice = {.last_ns = 700}}),
            std::string(kMergedHeader) + "10,10,10,0,0,0\n600,600,600,0,0,0\n");
}

TEST_F(MergeDefinitionTest, SliceReportsAVersion1FileThatBreaksItsAssumptions) {
  events = {{.stamp = Stamp{9'000'000, 1, 9'000'000}}, {.stamp = Stamp{5, 5, 5}}};
  for (const auto format :
       {InputFormat::kVersion1, InputFormat::kVersion2, InputFormat::kVersion3}) {
    ++source_count;
    write_source(format, events);
  }
  merge_files({.slice = {.first_ns = 1}});
  EXPECT_THAT(list_errors(summary.sources[0]),
              testing::ElementsAre(testing::HasSubstr("--max-bound 8999999ns"),
                                   testing::HasSubstr("--max-disorder 8999995ns")));
  EXPECT_THAT(list_errors(summary.sources[1]), testing::IsEmpty());
  EXPECT_THAT(list_errors(summary.sources[2]), testing::IsEmpty());
}

}  // namespace
}  // namespace curlew
