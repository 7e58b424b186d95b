#include <fcntl.h>
#include <unistd.h>

#include <chrono>
#include <cstring>
#include <map>
#include <optional>
#include <span>

#include "workload.h"

namespace curlew {
namespace {

struct CheckOptions {
  std::int64_t from_ns = 0;
  std::int64_t to_ns = 0;
};

/// A record of `--format npy`.
struct OutputRecord {
  Stamp stamp;
  std::uint64_t event_id;
  std::uint32_t source;
  std::uint8_t is_uncertain;
  std::uint8_t is_synchronized;
  std::uint16_t reserved;
};
static_assert(sizeof(OutputRecord) == 40);

class StreamChecker {
 public:
  StreamChecker(const CheckOptions& options, const WorkloadOptions& workload)
      : last_time_ns_(options.from_ns) {
    for (const SourceWorkload& source : SourceWorkload::create_sources(workload)) {
      sources_.push_back({source, source.count_events_before(options.from_ns),
                          source.count_events_before(options.to_ns)});
    }
  }

  Result<> check_records(std::span<const OutputRecord> records) {
    for (const OutputRecord& record : records) {
      const std::uint64_t index = record.event_id >> SourceWorkload::kIndexBitCount;
      if (index >= sources_.size() || record.stamp.time_ns < last_time_ns_) {
        return make_failure("event {:x} is unknown or out of order", record.event_id);
      }
      SourceState& source = sources_[index];
      const stamp_format::RecordedEvent expected = source.workload.get_event(source.next_index++);
      if (record.event_id != expected.event_id || record.stamp != expected.stamp ||
          record.is_synchronized != 1 || source.column.value_or(record.source) != record.source) {
        return make_failure("expected event {:x} at {}, got {:x} at {} from source {}",
                            expected.event_id, expected.stamp.time_ns, record.event_id,
                            record.stamp.time_ns, record.source);
      }
      source.column = record.source;
      last_time_ns_ = record.stamp.time_ns;
    }
    event_count_ += records.size();
    return {};
  }

  /// Counts the events by their age, in runs whose first event stands for all.
  void record_latencies(std::span<const OutputRecord> records) {
    constexpr std::size_t kRunSize = 256;
    const std::int64_t now_ns = std::chrono::system_clock::now().time_since_epoch().count();
    for (std::size_t index = 0; index < records.size(); index += kRunSize) {
      latency_counts_[(now_ns - records[index].stamp.time_ns) / 10'000'000 * 10 + 10] +=
          std::min(kRunSize, records.size() - index);
    }
  }

  Result<int> report_result() const {
    for (const SourceState& source : sources_) {
      if (source.next_index != source.end_index) {
        return make_failure("source {} ended at event {}, not {}", &source - sources_.data(),
                            source.next_index, source.end_index);
      }
    }
    fmt::print("{{\"event_count\": {}, \"counts_by_latency_ms\": {{", event_count_);
    for (const char* separator = ""; const auto& [latency_ms, count] : latency_counts_) {
      fmt::print("{}\"{}\": {}", std::exchange(separator, ", "), latency_ms, count);
    }
    fmt::print("}}}}\n");
    return kExitSuccess;
  }

 private:
  struct SourceState {
    SourceWorkload workload;
    std::uint64_t next_index;
    std::uint64_t end_index;
    std::optional<std::uint32_t> column;
  };

  std::vector<SourceState> sources_;
  std::int64_t last_time_ns_;
  std::uint64_t event_count_ = 0;
  std::map<std::int64_t, std::uint64_t> latency_counts_;
};

Result<int> check_stream(const CheckOptions& options, const WorkloadOptions& workload) {
  StreamChecker checker(options, workload);
  ::fcntl(STDIN_FILENO, F_SETPIPE_SZ, 1 << 20);
  std::vector<OutputRecord> records(8192);
  char* const buffer = reinterpret_cast<char*>(records.data());
  std::size_t size = 0;
  while (const ssize_t count =
             ::read(STDIN_FILENO, buffer + size, records.size() * sizeof(OutputRecord) - size)) {
    if (count < 0) {
      return make_errno_failure("cannot read standard input");
    }
    size += static_cast<std::size_t>(count);
    const auto received = std::span(records).first(size / sizeof(OutputRecord));
    checker.record_latencies(received);
    CURLEW_RETURN_IF_ERROR(checker.check_records(received));
    size -= received.size_bytes();
    std::memmove(buffer, buffer + received.size_bytes(), size);
  }
  return checker.report_result();
}

}  // namespace

void add_check_command(Command& program, const WorkloadOptions& workload) {
  Command command = program.add_subcommand(
      "check", "Check that standard input has exactly the events of an interval, as npy records");
  auto& options = command.make_options<CheckOptions>();
  command.add_option("--from-ns", options.from_ns, "Start of the interval").set_required();
  command.add_option("--to-ns", options.to_ns, "End of the interval").set_required();
  command.set_action([&options, &workload] { return check_stream(options, workload); });
}

}  // namespace curlew
