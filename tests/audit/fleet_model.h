#pragma once

#include <fmt/core.h>

#include <random>

#include "audit/host_audit.h"
#include "audit/recorded_history_fixture.h"
#include "client/recorded_span.h"
#include "history/retention.h"
#include "support/temporary_directory.h"

namespace curlew {

/// A time in which the servers have one error.
struct ServerEpoch {
  /// Since the start of the fleet.
  Duration begin{};
  Duration error{};
  /// Hosts get new addresses when it changes.
  int address_generation = 0;
};

/// What all hosts of one random fleet share.
struct FleetWorld {
  /// At least 5 minutes apart. No error but 0 is repeated, and the last is 0.
  std::vector<ServerEpoch> epochs;
  Duration duration{};
  /// If set, only the first three servers have the error, and a host reaches them or the others.
  bool is_partitioned = false;
  /// If set, each host gets the same false declarations, which a queue may hide from it.
  bool has_false_declarations = false;
  /// If set, a host may keep replaced servers, which then keep their error, and may boot with a
  /// system clock that is ahead.
  bool has_local_faults = false;

  [[nodiscard]] static FleetWorld draw_world(std::mt19937& random) {
    std::vector<Duration> errors{20ms, -30ms, 200ms, -300ms, 5s, -18s};
    std::ranges::shuffle(errors, random);
    FleetWorld world{.is_partitioned = random() % 5 == 0};
    world.has_false_declarations = !world.is_partitioned && random() % 6 == 0;
    const std::size_t step_count = world.has_false_declarations ? 0 : random() % 4;
    int generation = 0;
    for (std::size_t index = 0; index <= step_count; ++index) {
      const bool is_right = index == step_count || random() % 3 == 0;
      generation += random() % 4 == 0 ? 1 : 0;
      world.epochs.push_back({world.duration, is_right ? 0s : errors[index], generation});
      world.duration += 5min + (random() % 60) * 1s;
    }
    world.duration += 3min;
    return world;
  }
};

/// One host of a FleetWorld, with random faults of its own, and the ground truth of its answers.
class ModelHost : public RecordedHistoryTest {
 public:
  struct Answer {
    UnixTime served_time;
    Duration elapsed{};
    bool is_wrong = false;
    /// The epoch whose error it has, if any.
    std::optional<std::size_t> epoch_index;
  };

  /// The first block of one boot with a proved or refused time from the servers of an epoch.
  struct Observation {
    std::size_t boot_index = 0;
    std::size_t epoch_index = 0;
    std::size_t block_index = 0;
  };

  ModelHost(const FleetWorld& world, std::mt19937& random) : world_(world), random_(random) {
    expected_error.reset();
    settings.guards.max_forward_jump = draw_event(2) ? 2s : 1000s;
    settings.poll_interval = draw_event(5) ? 16s : 1s;
  }

  void TestBody() override {}

  void record_history() {
    start_epoch(0);
    if (world_.has_local_faults) {
      settings.system_time = true_time;
      settings.freeze_detection = FreezeDetection::kNone;
    }
    start_host();
    if (world_.has_false_declarations) {
      record_false_declarations();
    }
    for (std::size_t index = 1; index < world_.epochs.size(); ++index) {
      record_freeze(world_.epochs[index].begin - 150s);
      record_epoch_change(index);
    }
    record_freeze(world_.duration - 7min + 150s);
    if (world_.has_local_faults && draw_event(2)) {
      run_until(world_.duration - 2min);
      stop_host();
      run_for(5s);
      start_host_before_clock_correction(1min + draw_duration(480));
    }
    run_until(world_.duration);
    stop_host();
  }

  /// Writes a file for each 12 blocks of a boot, and then damages, backs up or expires some.
  void store_history() {
    const std::filesystem::path directory = state_directory_.get_path() / kHistoryDirectoryName;
    const std::size_t damaged_index = draw_event(5) ? random_() % blocks.size() : blocks.size();
    const std::size_t backup_count = draw_event(3) ? 1 + random_() % blocks.size() : 0;
    std::map<std::string, Bytes> files;
    std::map<std::string, Bytes> backup_files;
    std::size_t first_index = 0;
    for (std::size_t index = 0; index < blocks.size(); ++index) {
      if (index - first_index == 12 || !blocks[index].is_in_run_of(blocks[first_index])) {
        first_index = index;
      }
      const std::string name = HistoryFile{kSeries, first_index + 1}.format_name();
      Bytes bytes;
      append_history_block(blocks[index], bytes);
      if (index < backup_count) {
        std::ranges::copy(bytes, std::back_inserter(backup_files[name]));
      }
      if (index >= damaged_index && blocks[index].is_in_run_of(blocks[damaged_index])) {
        std::ranges::fill(bytes, 0);
        if (index >= backup_count) {
          lost_block_indexes_.insert(index);
        }
      }
      std::ranges::copy(bytes, std::back_inserter(files[name]));
    }
    write_files(state_directory_, files);
    write_files(backup_directory_, backup_files);
    is_damaged = damaged_index < blocks.size();
    if (!is_damaged && draw_event(4)) {
      std::uint64_t size = 0;
      for (const auto& entry : files) {
        size += entry.second.size();
      }
      ASSERT_TRUE(expire_history_files({.series = kSeries, .path = directory / "open"},
                                       size * (50 + random_() % 50) / 100));
    }
  }

  /// Returns whether one boot has records of the epoch and of a later one with another error.
  /// `includes_damage` counts the damaged blocks too, unless they may be one torn append.
  [[nodiscard]] bool has_recorded_end_of(std::size_t epoch_index, bool includes_damage) const {
    const auto is_present = [&](const Observation& observation) {
      return observation.block_index < blocks.size() &&
             (!lost_block_indexes_.contains(observation.block_index) ||
              (includes_damage && lost_block_indexes_.size() > 4));
    };
    return std::ranges::any_of(observations_, [&](const Observation& before) {
      return before.epoch_index == epoch_index && is_present(before) &&
             std::ranges::any_of(observations_, [&](const Observation& after) {
               return after.boot_index == before.boot_index && after.epoch_index > epoch_index &&
                      get_error(after.epoch_index) != get_error(epoch_index) && is_present(after);
             });
    });
  }

  [[nodiscard]] bool has_recorded_disproofs() const {
    for (std::size_t index = 0; index < blocks.size(); ++index) {
      if (!lost_block_indexes_.contains(index) &&
          std::ranges::count(blocks[index].servers, true, &ServerRecord::is_declaration_disproved) >
              2) {
        return true;
      }
    }
    return false;
  }

  void handle_probe(const Reading& reading) override {
    const std::size_t block_index = blocks.size();
    RecordedHistoryTest::handle_probe(reading);
    if (readings.size() % 25 != 0) {
      return;
    }
    const RecordedTime time = find_recorded_time(*page, reading.counter);
    const auto includes_error = [&](Duration error) {
      const std::int64_t time_ns = (true_time + error).time_since_epoch().count();
      return time.has_interval() && time.earliest_ns <= time_ns && time_ns <= time.latest_ns;
    };
    if ((includes_error(get_error(epoch_index_)) &&
         time.latest_ns - time.earliest_ns < 5'000'000) ||
        (host && refused_epoch_index_ == epoch_index_)) {
      if (observations_.empty() || observations_.back().boot_index != boot_index_ ||
          observations_.back().epoch_index != epoch_index_) {
        observations_.push_back({boot_index_, epoch_index_, block_index});
      }
    }
    if (reading.has_time()) {
      Answer& answer = answers.emplace_back(Answer{UnixTime{Duration{reading.time_ns}},
                                                   true_time - start_time_, !includes_error(0s)});
      for (std::size_t index = 0; index <= epoch_index_; ++index) {
        answer.epoch_index = includes_error(get_error(index)) ? index : answer.epoch_index;
      }
    }
  }

  void handle_alarm(const Alarm& alarm) override {
    RecordedHistoryTest::handle_alarm(alarm);
    if (alarm.kind == AlarmKind::kForwardJump && alarm.is_active) {
      refused_epoch_index_ = epoch_index_;
    }
  }

  std::vector<Answer> answers;
  std::vector<std::filesystem::path> state_directories;
  bool is_damaged = false;
  bool was_frozen = false;
  /// Set for at most one host. The equal freezes of two would look like a step of their servers.
  bool keeps_servers = false;

 private:
  static constexpr const char* kSeries = "0123456789abcdef";

  /// Returns true once in `count` calls.
  bool draw_event(unsigned count) { return random_() % count == 0; }
  Duration draw_duration(unsigned max_seconds) { return (1 + random_() % max_seconds) * 1s; }
  void run_until(Duration elapsed) { run_for(start_time_ + elapsed - true_time); }

  [[nodiscard]] Duration get_error(std::size_t epoch_index) const {
    return world_.is_partitioned && !reaches_first_servers_ ? 0s : world_.epochs[epoch_index].error;
  }

  void set_link_state(bool is_up) {
    for (std::size_t index = 0; index < servers.size(); ++index) {
      servers[index].is_reachable =
          is_up && (!world_.is_partitioned || (index < 3) == reaches_first_servers_);
    }
  }

  void set_reverse_delay(Duration delay) {
    for (TestServer& server : servers) {
      server.reverse_delay = delay;
    }
  }

  void start_epoch(std::size_t index) {
    const ServerEpoch& epoch = world_.epochs[index];
    if (keeps_servers && epoch.address_generation != world_.epochs[0].address_generation) {
      return;
    }
    epoch_index_ = index;
    set_server_errors(world_.is_partitioned ? 3 : 6, epoch.error);
    if (index == 0) {
      set_link_state(true);
    } else if (epoch.address_generation == world_.epochs[index - 1].address_generation) {
      return;
    }
    for (std::size_t server_index = 0; server_index < addresses.size(); ++server_index) {
      addresses[server_index] =
          fmt::format("192.0.{}.{}:123", epoch.address_generation, server_index);
      settings.servers[server_index].lookup = {{addresses[server_index]}};
    }
    if (host) {
      host->reconfigure(settings, read_counter());
    }
  }

  void stop_host() {
    get_recorder().record_stop();
    flush_history();
    reboot_machine(0s);
    ++boot_index_;
    refused_epoch_index_.reset();
  }

  /// Changes the epoch while the host is up, down, cut off or on a detour.
  void record_epoch_change(std::size_t epoch_index) {
    const Duration begin = world_.epochs[epoch_index].begin;
    const auto fault_index = random_() % 6;
    run_until(begin - (fault_index == 3 ? 140s : draw_duration(40)));
    if (fault_index < 2) {
      stop_host();
    } else if (fault_index == 2) {
      set_link_state(false);
    } else if (fault_index == 3) {
      set_reverse_delay(4ms);
    }
    run_until(begin);
    start_epoch(epoch_index);
    run_for(draw_duration(40));
    if (host && draw_event(2)) {
      stop_host();
      run_for(draw_duration(40));
    }
    set_link_state(true);
    set_reverse_delay(100us);
    if (!host) {
      settings.system_time = settings.system_time ? std::optional{true_time} : std::nullopt;
      start_host();
    }
  }

  /// Only a host that polls every second notices the freeze before its next fault.
  void record_freeze(Duration elapsed) {
    if (draw_event(6) && settings.poll_interval < 16s && !world_.is_partitioned &&
        !world_.has_false_declarations) {
      run_until(elapsed);
      freeze_machine(70ms);
      was_frozen = true;
    }
  }

  void record_false_declarations() {
    set_reverse_delay(draw_event(2) ? 200us : 100us);
    run_for(draw_duration(120));
    for (ServerSettings& server : settings.servers) {
      server.min_delays = {145us, 145us};
    }
    host->reconfigure(settings, read_counter());
  }

  void write_files(const TemporaryDirectory& directory, const std::map<std::string, Bytes>& files) {
    if (files.empty()) {
      return;
    }
    std::filesystem::create_directory(directory.get_path() / kHistoryDirectoryName);
    for (const auto& [name, bytes] : files) {
      std::ignore = directory.write_file("history/" + name, view_as_text(bytes));
    }
    state_directories.push_back(directory.get_path());
  }

  const FleetWorld& world_;
  std::mt19937& random_;
  UnixTime start_time_ = true_time;
  bool reaches_first_servers_ = draw_event(2);
  std::size_t epoch_index_ = 0;
  std::size_t boot_index_ = 0;
  std::optional<std::size_t> refused_epoch_index_;
  std::vector<Observation> observations_;
  std::set<std::size_t> lost_block_indexes_;
  TemporaryDirectory state_directory_;
  TemporaryDirectory backup_directory_;
};

}  // namespace curlew
