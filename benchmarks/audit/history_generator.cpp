#include <tbb/parallel_for.h>

#include <fstream>
#include <random>

#include "cli/command.h"
#include "history/history_reader.h"
#include "history/history_recorder.h"
#include "support/test_page.h"

namespace curlew {
namespace {

constexpr std::uint64_t kTicksPerSecond = 1'000'000'000;
/// As in the daemon.
constexpr std::size_t kMaxFileSize = std::size_t{16} << 20;

struct GeneratorOptions {
  std::filesystem::path output_directory;
  Duration duration = std::chrono::hours{1};
  bool is_noisy = false;
  std::uint32_t format_version = kHistoryVersion;
  std::optional<std::filesystem::path> source_directory;
  std::optional<std::uint32_t> host_count;
  std::optional<std::uint32_t> history_count;
};

struct HostProfile {
  std::string machine_id = std::string(32, 'a');
  std::uint32_t seed = 1;
  std::uint32_t server_count = 6;
  int publications_per_second = 1;
  bool has_flapping_server = false;
};

/// Most hosts publish once a second, one in 5 twice and one in 20 eight times. They have 6 to 9
/// servers, and one in 7 has a server that is an outlier for one minute in ten.
HostProfile make_fleet_profile(std::uint32_t index) {
  return {.machine_id = fmt::format("{:032x}", index + 1),
          .seed = index + 1,
          .server_count = index % 3 == 0 ? 6 + index % 4 : 6,
          .publications_per_second = index % 20 == 9 ? 8 : (index % 5 == 2 ? 2 : 1),
          .has_flapping_server = index % 7 == 3};
}

/// Records on a 1 GHz counter that starts at 0, with one status and one clock sample a second. The
/// bound grows from about 200 us to 202 us in each second.
void record_blocks(const GeneratorOptions& options, const HostProfile& profile,
                   const BlockHandler& handle_block) {
  ClockPage page;
  std::uint64_t counter = 0;
  PageWriter page_writer(page, {.ticks_per_second = kTicksPerSecond}, [&] { return counter; });
  const HostSettings settings{
      .servers = std::vector<ServerSettings>(profile.server_count),
      .counter_identity = {profile.machine_id, fmt::format("{:036x}", profile.seed), "tsc"}};
  HostStatus status{.limit = ServiceLimit::kDistantQuorum, .tolerated_liar_count = 2};
  std::vector<std::string> addresses;
  for (std::size_t index = 0; index < settings.servers.size(); ++index) {
    status.servers.push_back({.name = fmt::format("time-{}", index),
                              .verdict = ServerVerdict::kAccepted,
                              .stratum = 1,
                              .reference_id = make_reference_id("GPS")});
    addresses.push_back(fmt::format("192.0.2.{}:123", 100 + index));
  }
  HistoryRecorder recorder(page, settings, "host");
  std::mt19937_64 random(profile.seed);
  std::uniform_int_distribution<std::int64_t> draw_distance_ns(25'000, 175'000);
  std::array<std::int64_t, 2> distances_ns{200'000, 200'000};
  const Duration interval = Duration{std::chrono::seconds{1}} / profile.publications_per_second;
  for (Duration elapsed{}; elapsed <= options.duration; elapsed += interval) {
    counter = elapsed.count();
    const std::int64_t time_ns = kTestEpochNs + elapsed.count();
    Publication publication = make_test_publication(counter, time_ns, time_ns % 97);
    if (options.is_noisy) {
      for (std::int64_t& distance_ns : distances_ns) {
        distance_ns = std::min(distance_ns + 2'000 / profile.publications_per_second,
                               draw_distance_ns(random));
      }
      publication.earliest_ns = time_ns - distances_ns[0];
      publication.latest_ns = time_ns + distances_ns[1];
    }
    page_writer.publish(publication);
    recorder.record_page(counter);
    if (counter % kTicksPerSecond == 0) {
      const bool is_outlier = profile.has_flapping_server &&
                              (elapsed / std::chrono::minutes{1} + profile.seed) % 10 == 0;
      status.servers.back().verdict =
          is_outlier ? ServerVerdict::kOutlier : ServerVerdict::kAccepted;
      recorder.record_status(status, addresses, counter);
      recorder.record_clock_sample({{counter, counter}, time_ns, elapsed.count()});
    }
    if (recorder.is_flush_due(counter) || elapsed + interval > options.duration) {
      recorder.take_blocks(counter, UnixTime{Duration{time_ns}}, handle_block);
    }
  }
}

/// Writes files with the names that every release reads, and without the daemon's fsync.
class HistoryFileWriter {
 public:
  HistoryFileWriter(const std::filesystem::path& state_directory, std::uint32_t format_version)
      : directory_(state_directory / kHistoryDirectoryName), format_version_(format_version) {
    std::filesystem::create_directories(directory_);
  }

  void add_block(const HistoryBlock& block) {
    append_history_block(block, bytes_, format_version_);
    if (bytes_.size() >= kMaxFileSize) {
      finish_file();
    }
  }

  void finish_file() {
    if (!bytes_.empty()) {
      std::ofstream file;
      file.exceptions(std::ios::badbit | std::ios::failbit);
      file.open(add_path(), std::ios::binary);
      file << view_as_text(bytes_) << std::flush;
      bytes_.clear();
    }
  }

  void link_file(const std::filesystem::path& target) {
    std::filesystem::create_hard_link(target, add_path());
  }

  [[nodiscard]] const std::vector<std::filesystem::path>& get_paths() const { return paths_; }

 private:
  const std::filesystem::path& add_path() {
    return paths_.emplace_back(directory_ / HistoryFile{.number = paths_.size() + 1}.format_name());
  }

  std::filesystem::path directory_;
  std::uint32_t format_version_;
  Bytes bytes_;
  std::vector<std::filesystem::path> paths_;
};

/// Writes the hosts whose index is `history_index` modulo `history_count`. Each has its own first
/// and last block, from which the audit takes its identity and name. The files between are shared.
void write_fleet_hosts(const GeneratorOptions& options, std::uint32_t history_index,
                       std::uint32_t history_count) {
  HostProfile profile = make_fleet_profile(history_index);
  if (history_count < *options.host_count) {
    profile.machine_id.clear();  // The audit reports two hosts with one ID.
  }
  const std::filesystem::path shared_directory =
      options.output_directory / fmt::format("shared-{}", history_index);
  HistoryFileWriter shared_writer(shared_directory, options.format_version);
  std::optional<HistoryBlock> first_block;
  std::optional<HistoryBlock> last_block;
  record_blocks(options, profile, [&](const HistoryBlock& block) {
    if (last_block) {
      shared_writer.add_block(*last_block);
    }
    (first_block ? last_block : first_block) = block;
  });
  shared_writer.finish_file();
  for (std::uint32_t index = history_index; index < *options.host_count; index += history_count) {
    const std::string name = fmt::format("host-{:05}", index);
    HistoryFileWriter writer(options.output_directory / name, options.format_version);
    const auto write_own_block = [&](std::optional<HistoryBlock>& block) {
      if (block) {
        block->host_name = name;
        writer.add_block(*block);
        writer.finish_file();
      }
    };
    write_own_block(first_block);
    for (const std::filesystem::path& path : shared_writer.get_paths()) {
      writer.link_file(path);
    }
    write_own_block(last_block);
  }
  std::filesystem::remove_all(shared_directory);
}

Result<int> write_histories(const GeneratorOptions& options) {
  if (options.format_version == 0 || options.format_version > kHistoryVersion) {
    return make_input_error("--format-version must be 1 to {}, got {}", kHistoryVersion,
                            options.format_version);
  }
  if (options.host_count) {
    const std::uint32_t history_count =
        std::min(*options.host_count, options.history_count.value_or(UINT32_MAX));
    tbb::parallel_for(std::uint32_t{0}, history_count, [&](std::uint32_t index) {
      write_fleet_hosts(options, index, history_count);
    });
  } else {
    HistoryFileWriter writer(options.output_directory, options.format_version);
    if (options.source_directory) {
      CURLEW_ASSIGN_OR_RETURN(const auto files, list_host_files({&*options.source_directory, 1}));
      CURLEW_RETURN_IF_ERROR(
          read_history(files, [&](const StoredBlock& stored) { writer.add_block(stored.block); }));
    } else {
      record_blocks(options, {}, std::bind_front(&HistoryFileWriter::add_block, &writer));
    }
    writer.finish_file();
  }
  return kExitSuccess;
}

void define_program(Command& program) {
  auto& options = program.make_options<GeneratorOptions>();
  program.add_option("DIR", options.output_directory, "State directory, or that of --hosts")
      .set_required();
  program.add_option("--duration", options.duration, "Length of each history");
  program.add_flag(
      "--noisy", options.is_noisy,
      "Narrow each end at random times, as on a busy network; half of the bounds are within 50 us");
  program.add_option("--format-version", options.format_version,
                     "Version of the blocks; release 0.4.0 reads 3, and 0.5.0 reads 4");
  program.add_option("--copy-of", options.source_directory,
                     "Write the blocks of this state directory, instead of generated ones");
  program.add_option("--hosts", options.host_count,
                     "Write this many uneven hosts, as DIR/host-NUMBER");
  program.add_option("--histories", options.history_count,
                     "Save space: the hosts share this many histories through hard links");
  program.set_action([&options] { return write_histories(options); });
}

}  // namespace
}  // namespace curlew

int main(int argc, char** argv) {
  return curlew::run_program("history_generator", "Writes a history for audit and restamp.", argc,
                             argv, curlew::define_program);
}
