#include <fmt/core.h>
#include <gmock/gmock.h>

#include <random>
#include <tuple>

#include "audit/recorded_history_fixture.h"
#include "history/evidence_filter.h"

namespace curlew {
namespace {

/// Adds and removes false declarations by reloads and restarts, among outages and crashes. The
/// parameters are the seed and the value of `route_floors`.
class RandomDeclarationsTest : public RecordedHistoryTest,
                               public testing::WithParamInterface<std::tuple<int, bool>> {
 public:
  RandomDeclarationsTest() { settings.route_floors = make_route_floors(std::get<1>(GetParam())); }

  /// Applies the declarations as the daemon does, with its record of the page's settings.
  void apply_declarations(std::bitset<6> mask) {
    declared_servers_ = mask;
    for (std::size_t index = 0; index < mask.size(); ++index) {
      settings.servers[index].min_delays = mask[index] ? MinDelays{495us, 495us} : MinDelays{};
    }
    if (host) {
      host->reconfigure(settings, read_counter());
    } else {
      start_host();
    }
    get_recorder().record_status(get_status(), addresses, read_counter());
    if (get_recorder().is_flush_due(read_counter())) {
      // A block of no duration counts as a repetition.
      run_for(1us);
      flush_history();
    }
  }

  void restore_servers() {
    servers.assign(6, {});
    for (TestServer& server : servers) {
      server.reverse_delay = 900us;
    }
  }

  void run_random_event() {
    switch (random_() % 7) {
      case 0:
        apply_declarations(random_() % 2 == 0 ? 0 : 0x3f);
        break;
      case 1:
        apply_declarations(declared_servers_.to_ulong() ^ (1U << random_() % 6));
        break;
      case 2:
        apply_declarations(random_());
        break;
      case 3:
        kill_host();
        break;
      case 4:
        stop_servers(3 + random_() % 4);
        break;
      case 5:
        servers[random_() % 6].reverse_delay = 100us;
        break;
      default:
        restore_servers();
    }
    constexpr auto kDurations = std::to_array<Duration>({200ms, 1s, 5s, 20s, 1min, 170s});
    run_for(kDurations[random_() % kDurations.size()]);
  }

  /// Returns how many wrong answers in the complete blocks are not contradicted after the earlier
  /// ones were thinned, for the worst number of those.
  std::ptrdiff_t count_passed_answers_after_deletions() {
    std::ptrdiff_t max_count = 0;
    Bytes evidence;
    for (auto block = blocks.begin(); block + 1 != blocks.end(); ++block) {
      Bytes expired_bytes = std::exchange(evidence, {});
      append_history_block(*block, expired_bytes);
      EvidenceFilter filter(
          [&evidence](ByteView bytes) { ByteWriter(evidence).write_bytes(bytes); });
      HistoryBlock expired;
      for (ByteView remainder = expired_bytes, bytes = remainder; consume_block(remainder, expired);
           bytes = remainder) {
        filter.add_block(expired, bytes.first(bytes.size() - remainder.size()));
      }
      filter.flush_references();
      ContradictionFinder finder;
      const auto add_block = [&finder](const HistoryBlock& kept) { finder.add_block(kept, {}); };
      std::ignore = decode_history_blocks(evidence, add_block);
      std::for_each(block + 1, blocks.end(), add_block);
      finder.finish_history();
      max_count =
          std::max(max_count, std::ranges::count_if(wrong_times, [&](UnixTime time) {
                     return time > block->system_time + 1ms && !finder.is_contradicted(time);
                   }));
    }
    return max_count;
  }

 protected:
  std::bitset<6> declared_servers_;

 private:
  std::mt19937 random_{static_cast<unsigned>(std::get<0>(GetParam()))};
};

TEST_P(RandomDeclarationsTest, DisproofContradictsEveryWrongAnswer) {
  for (std::size_t index = 0; index < addresses.size(); ++index) {
    addresses[index] = fmt::format("192.0.2.{}:123", index);
  }
  expected_error.reset();
  restore_servers();
  flush_history();
  reboot_machine(1min);
  apply_declarations(0x3f);
  run_for(2min);
  for (int event_count = 0; event_count < 12; ++event_count) {
    run_random_event();
  }
  restore_servers();
  apply_declarations(0);
  run_for(10s);
  set_one_way_delay(100us);
  apply_declarations(0x3f);
  run_for(1min);
  audit_wrong_answers();
  EXPECT_EQ(count_passed_answers_after_deletions(), 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomDeclarationsTest,
                         testing::Combine(testing::Range(0, 100), testing::Bool()));

}  // namespace
}  // namespace curlew
