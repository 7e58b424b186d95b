#include <fmt/format.h>
#include <malloc.h>
#include <tbb/parallel_for.h>

#include <ctime>
#include <filesystem>
#include <fstream>
#include <random>

#include "cli/command.h"
#include "stamp_format/file_encoder.h"
#include "stream/record_stamp_format.h"
#include "stream/slice_fixture.h"
#include "support/stamp_file_codec.h"

namespace curlew {
namespace {

using stamp_format::RecordedEvent;

constexpr std::int64_t kStartNs = 1'800'000'000'000'000'000;

struct Workload {
  std::uint32_t source_count = 4000;
  std::uint64_t event_count = 60'000'000;
  double event_rate = 2e6;
  std::int64_t disorder_ns = 0;
  std::int64_t resolution_ns = 1;
  double burst_share = 0;
  std::uint32_t host_count = UINT32_MAX;
  double busy_factor = 10;
  bool has_random_ids = false;
  std::uint64_t seed = 1;
  int thread_count = 1;
  std::size_t buffer_mib = SliceRequest{}.buffer_byte_count >> 20;
  std::optional<std::filesystem::path> output_directory;
  bool checks_records = false;
  int merge_count = 0;

  /// In each hundred sources, the last one is the busy one, and the nine before it are idle.
  [[nodiscard]] double get_rate(std::uint32_t source) const {
    return event_rate * (source % 100 == 99 ? busy_factor : source % 100 >= 90 ? 0 : 1);
  }
  /// Maps a fraction of the events to a fraction of the slice, whose middle 1% has the burst.
  [[nodiscard]] double apply_burst(double fraction) const {
    constexpr double kBurstLength = 0.01;
    const double burst_part = std::clamp(fraction - (1 - burst_share) / 2, 0.0, burst_share);
    return burst_share == 0 ? fraction
                            : burst_part / burst_share * kBurstLength +
                                  (fraction - burst_part) / (1 - burst_share) * (1 - kBurstLength);
  }
  [[nodiscard]] std::int64_t get_end_ns() const {
    return kStartNs +
           std::llround(1e9 * static_cast<double>(event_count) / event_rate / source_count);
  }
};

/// Returns a hash of every field, whose sum over a source's events does not depend on their order.
std::uint64_t hash_event(const Stamp& stamp, std::uint64_t event_id) {
  for (const std::int64_t field : {stamp.time_ns, stamp.earliest_ns, stamp.latest_ns}) {
    event_id = std::rotl((event_id + field) * 0x9e37'79b9'7f4a'7c15, 29);
  }
  return event_id;
}

/// Returns Poisson events, with a bound that grows by 10 ppm and restarts each second.
std::vector<RecordedEvent> draw_events(const Workload& workload, std::uint32_t source) {
  std::vector<RecordedEvent> events;
  if (workload.get_rate(source) == 0) {
    return events;
  }
  std::mt19937_64 random(workload.seed << 32 | source);
  std::exponential_distribution gap_ns(workload.get_rate(source) / 1e9);
  std::uniform_real_distribution fraction;
  const double base_bound_ns = 20'000 + 25'000 * fraction(random);
  const auto duration_ns = static_cast<double>(workload.get_end_ns() - kStartNs);
  for (double elapsed_ns = gap_ns(random); elapsed_ns < duration_ns; elapsed_ns += gap_ns(random)) {
    auto offset_ns =
        static_cast<std::int64_t>(duration_ns * workload.apply_burst(elapsed_ns / duration_ns));
    if (workload.disorder_ns > 0 && random() % 16 == 0) {
      offset_ns -= std::min(offset_ns, static_cast<std::int64_t>(random() % workload.disorder_ns));
    }
    const std::int64_t time_ns = kStartNs + offset_ns - offset_ns % workload.resolution_ns;
    const double bound_ns = base_bound_ns + std::fmod(elapsed_ns, 1e9) * 1e-5;
    const auto round_bound = [&] { return static_cast<std::int64_t>(bound_ns + fraction(random)); };
    events.push_back({{time_ns, time_ns - round_bound(), time_ns + round_bound()},
                      workload.has_random_ids ? random() : events.size()});
  }
  return events;
}

/// Writes version 2, which is what release 0.5.0 reads.
void write_version_2(const std::string& path, std::span<const RecordedEvent> events,
                     const stamp_format::FileTotals& totals) {
  std::ofstream file(path);
  const auto write = [&](const auto& value) {
    file.write(reinterpret_cast<const char*>(&value), sizeof value);
  };
  write(StampFileHeader{});
  write(StampFileMetadata{totals.max_distance_ns, 0, totals.max_disorder_ns});
  for (const auto& [stamp, event_id, kind] : events) {
    write(StampRecord{stamp.time_ns, static_cast<std::uint32_t>(stamp.time_ns - stamp.earliest_ns),
                      static_cast<std::uint32_t>(stamp.latest_ns - stamp.time_ns), event_id});
  }
  write(StampRecord{0, StampRecord::kEnd, 0, events.size()});
}

/// Checks the order, and that each source has exactly its events.
class EventChecker {
 public:
  explicit EventChecker(std::vector<std::uint64_t> hash_sums) : hash_sums_(std::move(hash_sums)) {}

  void check_events(std::span<const StampedEvent> events) {
    for (const StampedEvent& event : events) {
      const std::pair key{event.get_time_ns(), event.source_index};
      is_ordered_ &= std::exchange(previous_key_, key) <= key;
      hash_sums_.at(event.source_index) -= hash_event(event.stamp, event.payload);
    }
  }
  [[nodiscard]] Result<int> get_result() const {
    if (!is_ordered_ || std::ranges::count(hash_sums_, 0) != std::ssize(hash_sums_)) {
      return make_failure("the merged events are {}", is_ordered_ ? "wrong" : "out of order");
    }
    return kExitSuccess;
  }

 private:
  std::vector<std::uint64_t> hash_sums_;
  std::pair<std::int64_t, std::uint32_t> previous_key_;
  bool is_ordered_ = true;
};

/// Returns the field `name` of /proc/self/status.
std::uint64_t read_memory_kib(std::string_view name) {
  std::ifstream file("/proc/self/status");
  for (std::string word; file >> word && word != name;) {
  }
  std::uint64_t size_kib = 0;
  file >> size_kib;
  return size_kib;
}

/// Prints the CPU time, the elapsed time and the peak memory of `run`, which returns its event
/// count.
void time_phase(std::string_view name, const auto& run) {
  std::ofstream("/proc/self/clear_refs") << "5";  // Resets the peak.
  const std::uint64_t initial_kib = read_memory_kib("VmHWM:");
  const std::clock_t start_ticks = std::clock();
  const auto start = std::chrono::steady_clock::now();
  const auto event_count = static_cast<double>(run());
  const std::chrono::duration<double, std::nano> elapsed = std::chrono::steady_clock::now() - start;
  fmt::print("{} {:.1f} ns ({:.1f} elapsed, {} MiB), ", name,
             1e9 * static_cast<double>(std::clock() - start_ticks) / CLOCKS_PER_SEC / event_count,
             elapsed.count() / event_count, (read_memory_kib("VmHWM:") - initial_kib) >> 10);
}

/// Times a slice without the first source, the revision that adds it, the whole slice and a reader.
Result<int> time_slices(const Workload& workload, const std::vector<SliceInput>& inputs,
                        EventChecker checker) {
  SliceRequest request{.from_ns = kStartNs,
                       .to_ns = workload.get_end_ns(),
                       .inputs = {inputs.begin() + 1, inputs.end()},
                       .thread_count = workload.thread_count,
                       .buffer_byte_count = workload.buffer_mib << 20};
  ::malloc_trim(0);  // Only the first merge then shows all its memory, and its page faults.
  std::array<std::string, 3> slices;
  const auto time_merge = [&](std::string_view name, std::string& slice) {
    // The page faults are not part of the merge.
    slice.assign((workload.has_random_ids ? 12 : 4) * workload.event_count, '\0');
    slice.clear();
    time_phase(name, [&] {
      return merge_slice(request, make_appender(slice)).value().directory.totals.event_count;
    });
  };
  if (workload.merge_count == 0) {
    time_merge("first merge", slices[0]);
  }
  request.inputs = inputs;
  for (int index = 0; index < std::max(workload.merge_count, 1); ++index) {
    time_merge("merge", slices[1]);
  }
  if (workload.merge_count == 0) {
    CURLEW_ASSIGN_OR_RETURN(SliceReader previous, open_slice_bytes(slices[0]));
    request.inputs.resize(1);
    request.previous = {{&previous}};
    time_merge("revision", slices[2]);
    if (slices[1] != slices[2]) {
      return make_failure("the revision differs from the whole slice");
    }
  }
  CURLEW_ASSIGN_OR_RETURN(SliceReader reader, open_slice_bytes(slices[1]));
  const SliceTotals totals = reader.get_directory().totals;
  EventBatch batch;
  time_phase("read", [&] {
    while (reader.read_batch(batch).value()) {
    }
    return totals.event_count;
  });
  const auto event_count = static_cast<double>(totals.event_count);
  fmt::print("{:.2f} bytes, {:.1f}% uncertain\n",
             static_cast<double>(slices[1].size()) / event_count,
             100 * static_cast<double>(totals.uncertain_count) / event_count);
  for (reader.seek_time(kStartNs); reader.read_batch(batch).value();) {
    checker.check_events(batch.events);
  }
  return checker.get_result();
}

Result<int> run_workload(const Workload& workload) {
  std::vector<std::string> files(workload.source_count);
  std::vector<SliceInput> inputs(files.size());
  std::vector<std::uint64_t> hash_sums(files.size());
  tbb::parallel_for(0U, workload.source_count, [&](std::uint32_t source) {
    const std::vector<RecordedEvent> events = draw_events(workload, source);
    for (const RecordedEvent& event : events) {
      hash_sums[source] += hash_event(event.stamp, event.event_id);
    }
    stamp_format::FileHeader header{.writer_id = source + 1, .boot_id = {1}};
    const std::string name = fmt::format("{:06}", source);
    std::ranges::copy(fmt::format("{:06}", source % workload.host_count), header.host_name.begin());
    stamp_format::FileEncoder encoder(header);
    // A writer ends a block at least twice a second.
    append_events(encoder, events,
                  std::clamp<std::size_t>(std::lround(workload.get_rate(source) / 2), 1,
                                          stamp_format::kMaxBlockEventCount),
                  1);
    encoder.append_block({}, stamp_format::BlockKind::kEndOfSeries);
    files[source] = take_text(encoder);
    inputs[source] = {.source = name,
                      .header = seal_file_header(header),
                      .last_header = {.totals = encoder.get_totals()},
                      .ranges = {{sizeof header, files[source].size()}},
                      .read_range = make_range_reader(files[source]),
                      .range_bytes = {as_bytes(std::span(files[source])).subspan(sizeof header)}};
    if (workload.output_directory) {
      const std::string stem = *workload.output_directory / name;
      std::ofstream(stem + ".stamps") << files[source];
      write_version_2(stem + ".v2", events, encoder.get_totals());
    }
  });
  if (workload.output_directory) {
    return kExitSuccess;
  }
  EventChecker checker(std::move(hash_sums));
  if (!workload.checks_records) {
    return time_slices(workload, inputs, std::move(checker));
  }
  std::vector<StampedEvent> records(1 << 14);
  while (const std::size_t count =
             std::fread(records.data(), sizeof records[0], records.size(), stdin)) {
    checker.check_events(std::span(records).first(count));
  }
  return checker.get_result();
}

void define_slice_benchmark(Command& program) {
  auto& workload = program.make_options<Workload>();
  program.add_option("--sources", workload.source_count, "Number of sources; at least 2");
  program.add_option("--events", workload.event_count, "Expected number of events");
  program.add_option("--rate", workload.event_rate, "Mean events a second of a source");
  program.add_option("--disorder-ns", workload.disorder_ns, "Delay of every 16th event, at most");
  program.add_option("--resolution-ns", workload.resolution_ns, "Times are multiples of this");
  program.add_option("--burst", workload.burst_share,
                     "Share of the events in 1% of the slice; below 1");
  program.add_option("--hosts", workload.host_count,
                     "Number of clocks; the default is one for each source");
  program.add_option("--busy-factor", workload.busy_factor, "Relative rate of every 100th source");
  program.add_flag("--random-ids", workload.has_random_ids, "Draw 64-bit event identifiers");
  program.add_option("--seed", workload.seed, "Seed of the events");
  program.add_option("--threads", workload.thread_count, "Threads of one merge");
  program.add_option("--buffer-mib", workload.buffer_mib, "Buffer of one merge");
  program.add_option("--merges", workload.merge_count,
                     "Repeat the whole slice, without a revision");
  program.add_option("--write", workload.output_directory,
                     "Only write the inputs to this directory, in versions 2 and 3");
  program.add_flag("--check", workload.checks_records,
                   "Only check the npy records, without a header, on standard input");
  program.set_action([&workload] { return run_workload(workload); });
}

}  // namespace
}  // namespace curlew

int main(int argc, char** argv) {
  return curlew::run_program("slice_benchmark",
                             "Times the merge of one slice in memory, and checks every event.",
                             argc, argv, curlew::define_slice_benchmark);
}
