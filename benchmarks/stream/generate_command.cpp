// Each source has the product's file writer and publisher, which run on a few shared threads.

#include <deque>
#include <future>
#include <thread>

#include "common/units.h"
#include "stamp_source/publisher.h"
#include "stamp_source/source_set.h"
#include "stamp_writer/file_series.h"
#include "workload.h"

namespace curlew {
namespace {

// The intervals and the delay of StampWriter.
constexpr std::int64_t kTickNs = 20'000'000;
constexpr std::int64_t kProgressTickCount = 25;
constexpr std::int64_t kWatermarkDelayNs = 100'000'000;
/// A writer syncs 8 ms after the multiple, and `curlewctl publish` notices that within 50 ms.
constexpr std::int64_t kPublicationTickCount = 2;

struct GenerateOptions {
  std::filesystem::path directory;
  std::uint32_t first_source = 0;
  std::uint32_t local_count = 0;
  std::uint32_t first_name = 0;
  std::uint32_t thread_count = 1;
  Duration duration = std::chrono::seconds{10};
  bool is_live = false;
};

class SimulatedHost {
 public:
  /// Continues after the last event that survived an earlier run.
  SimulatedHost(const std::filesystem::path& directory, const SourceWorkload& workload)
      : workload_(workload) {
    const bool is_new = std::filesystem::create_directories(directory);
    // One user has too few inotify instances for thousands of publishers.
    publisher_ =
        get_value(StampPublisher::open(directory, {.change_detection = ChangeDetection::kPolling}));
    publish_files(stamp_format::kNoTimeNs);
    if (!is_new) {
      const auto listings =
          get_value(SourceSet::create({directory}, {}))
              ->list_sources(std::array{std::size_t{0}}, {}, {}, SourceSet::Deadline::max());
      next_index_ = workload.count_events_before(get_value(listings[0]).max_time_ns + 1);
    }
    files_.emplace((directory / "feed.stamps").c_str(),
                   curlew_stamp_file_options{.max_file_size = 64 << 20}, [] {});
  }

  void write_events(std::int64_t time_ns) {
    thread_local stamp_format::PayloadEncoder encoder;
    thread_local std::vector<stamp_format::RecordedEvent> events;
    for (const std::uint64_t end = workload_.count_events_before(time_ns); next_index_ < end;) {
      events.resize(std::min<std::size_t>(end - next_index_, stamp_format::kMaxBlockEventCount));
      for (stamp_format::RecordedEvent& event : events) {
        event = workload_.get_event(next_index_++);
      }
      stamp_format::EncodedBlock block = encode_block(events, encoder);
      // Files with one clock identifier would count as the threads of one host.
      block.totals.clock_id =
          1 + static_cast<std::uint32_t>(events[0].event_id >> SourceWorkload::kIndexBitCount);
      files_->write_block(block);
    }
  }

  void publish_files(std::int64_t watermark_ns) {
    while (get_value(publisher_->update_listing(watermark_ns, {})).has_backlog) {
    }
  }

  [[nodiscard]] FileSeries& get_files() { return *files_; }

 private:
  template <typename Value>
  static Value get_value(Result<Value> result) {
    if (!result) {
      throw std::runtime_error(result.error().message);
    }
    return std::move(*result);
  }

  SourceWorkload workload_;
  std::unique_ptr<StampPublisher> publisher_;
  std::optional<FileSeries> files_;
  std::uint64_t next_index_ = 0;
};

/// Returns the longest time by which a live tick ended late.
Duration run_hosts(const GenerateOptions& options, const WorkloadOptions& workload,
                   std::deque<SimulatedHost>& hosts) {
  const std::int64_t end_ns = workload.start_ns + options.duration.count();
  Duration max_lag{0};
  for (std::int64_t tick = 1; workload.start_ns + (tick - 1) * kTickNs < end_ns; ++tick) {
    const std::int64_t time_ns = std::min(workload.start_ns + tick * kTickNs, end_ns);
    const std::chrono::system_clock::time_point time{Duration{time_ns}};
    if (options.is_live) {
      std::this_thread::sleep_until(time);
    }
    // A writer syncs once its watermark has passed a multiple of the interval.
    const std::int64_t phase = (time_ns - kWatermarkDelayNs) / kTickNs % kProgressTickCount;
    for (SimulatedHost& host : hosts) {
      host.write_events(time_ns);
      if (phase == 1) {
        host.get_files().record_progress(time_ns - kWatermarkDelayNs);
      } else if (options.is_live && phase == 1 + kPublicationTickCount) {
        host.publish_files(time_ns - kWatermarkDelayNs);
      }
    }
    if (options.is_live) {
      max_lag = std::max<Duration>(max_lag, std::chrono::system_clock::now() - time);
    }
  }
  for (SimulatedHost& host : hosts) {
    host.get_files().finish_series();
    // A backlog's entries move to pages in the update after the watermark has passed them.
    host.publish_files(end_ns + (options.is_live ? 1 : 60) * 1'000'000'000LL);
    host.publish_files(stamp_format::kNoTimeNs);
  }
  return max_lag;
}

Result<int> generate_sources(const GenerateOptions& options, const WorkloadOptions& workload) {
  const std::vector<SourceWorkload> sources = SourceWorkload::create_sources(workload);
  const auto run_thread = [&](std::uint32_t thread_index) {
    std::deque<SimulatedHost> hosts;
    const std::uint32_t end = (thread_index + 1) * options.local_count / options.thread_count;
    for (std::uint32_t index = thread_index * options.local_count / options.thread_count;
         index < end; ++index) {
      hosts.emplace_back(options.directory / std::to_string(options.first_name + index),
                         sources.at(options.first_source + index));
      if (!options.is_live) {
        run_hosts(options, workload, hosts);
        hosts.clear();
      }
    }
    return run_hosts(options, workload, hosts);
  };
  std::vector<std::future<Duration>> lags;
  for (std::uint32_t index = 0; index < options.thread_count; ++index) {
    lags.push_back(std::async(std::launch::async, run_thread, index));
  }
  Duration max_lag{0};
  for (auto& lag : lags) {
    max_lag = std::max(max_lag, lag.get());
  }
  fmt::print("{{\"max_lag_ms\": {}}}\n", max_lag.count() / 1'000'000);
  return kExitSuccess;
}

}  // namespace

void add_generate_command(Command& program, const WorkloadOptions& workload) {
  Command command = program.add_subcommand("generate", "Write and publish some sources' files");
  auto& options = command.make_options<GenerateOptions>();
  command.add_option("DIR", options.directory, "Gets a numbered directory for each source")
      .set_required();
  command.add_option("--first-source", options.first_source, "Index of the first source here");
  command.add_option("--local-count", options.local_count, "Sources here").set_required();
  command.add_option("--first-name", options.first_name, "Number of the first directory");
  command.add_option("--threads", options.thread_count, "Threads").set_range(1, 1024);
  command.add_option("--duration", options.duration, "Time that the events span");
  command.add_flag("--live", options.is_live, "Write each event at its time on the system clock");
  command.set_action([&options, &workload] { return generate_sources(options, workload); });
}

}  // namespace curlew
