#include <gmock/gmock.h>

#include "bench/sim/simulated_disk.h"
#include "common/checksum.h"
#include "host/calibration_store.h"
#include "support/fixture_file.h"

namespace curlew {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

Calibration make_calibration(std::uint64_t sequence) {
  return {.sequence = sequence,
          .counter_identity = {"machine", "boot", "tsc", 2'450'000'000},
          .saved_counter = CounterTime{600s},
          .servers = {{{.name = "a1",
                        .configured_address = "time.example:123",
                        .source_address = "192.0.2.9:0",
                        .group = "antenna",
                        .lookup = {{"192.0.2.1:123", "192.0.2.2:123"}},
                        .address = "192.0.2.2:123",
                        .path_address = "192.0.2.1:123"},
                       {150us, 140us},
                       5us,
                       DeclarationState::kDisproved},
                      {{.name = "b1", .vote_index = 1}},
                      {{.name = "c1", .vote_index = 2}}},
          .tolerated_liar_count = 1,
          .envelope = OscillatorEnvelope{{500'000}, {15'000}, 100},
          .rate = Rate{-11'250.5},
          .anchor = TimeAnchor{CounterTime{599s}, UnixTime{1'814'399'000s}},
          .ceiling = UnixTime{1'814'399'030s},
          .inherited_ceiling = UnixTime{1'814'398'000s},
          .leap_state = {-2s, UnixTime{1'814'400'000s}, 1},
          .estimator_state = {1, 2, 3}};
}

Bytes encode_example(std::uint64_t sequence) {
  Bytes bytes;
  encode_calibration(make_calibration(sequence), bytes);
  return bytes;
}

/// Returns 0 if no generation is intact.
std::uint64_t load_newest_sequence(FileSystem& disk) {
  const LoadedCalibrations loaded = CalibrationStore(disk).load_calibrations();
  return loaded.generations.empty() ? 0 : loaded.generations.front().sequence;
}

TEST(CalibrationTest, DecodesWhatItEncodes) {
  EXPECT_EQ(decode_calibration(encode_example(7)).value(), make_calibration(7));
}

TEST(CalibrationTest, KeepsTheContradictionTheDestinationsAndTheHealthyState) {
  Calibration calibration = make_calibration(7);
  calibration.is_contradicted = calibration.has_accurate_system_clock = true;
  calibration.disputed_jump = 900s;
  SavedServer& server = calibration.servers[0];
  server.healthy_state = {1ms, 2, 130s, 0xc000'0201};
  server.identity.lookup.redirect_addresses = {"192.0.2.4:123", "[2001:db8::4]:123"};
  server.identity.destinations = {{"192.0.2.1:123", false, CounterTime{20s}},
                                  {"192.0.2.4:123", true, CounterTime{599s}}};
  Bytes bytes;
  encode_calibration(calibration, bytes);
  EXPECT_EQ(decode_calibration(bytes).value(), calibration);
}

TEST(CalibrationTest, ReadsTheVersion5FixtureWithEveryFlag) {
  Calibration expected = make_calibration(7);
  expected.format_version = 5;
  expected.is_contradicted = expected.has_accurate_system_clock = expected.is_untraceable = true;
  expected.leap_state.direction = 0;
  expected.has_final_denial = true;
  EXPECT_EQ(decode_calibration(read_fixture("host/fixtures/calibration-v5")).value(), expected);
}

TEST(CalibrationTest, ReadsTheVersion4Fixture) {
  Calibration expected = make_calibration(7);
  expected.format_version = 4;
  expected.is_contradicted = expected.has_accurate_system_clock = true;
  expected.disputed_jump = 900s;
  expected.servers[0].identity.lookup.redirect_addresses = {"192.0.2.4:123"};
  EXPECT_EQ(decode_calibration(read_fixture("host/fixtures/calibration-v4")).value(), expected);
}

TEST(CalibrationTest, ReadsTheVersion3Fixture) {
  Calibration expected = make_calibration(7);
  expected.format_version = 3;
  EXPECT_EQ(decode_calibration(read_fixture("host/fixtures/calibration-v3")).value(), expected);
}

TEST(CalibrationTest, ReadsTheVersion2Fixture) {
  const std::string address = "192.0.2.1:123";
  Calibration expected = make_calibration(7);
  expected.format_version = 2;
  expected.servers[0].identity = {
      .name = "a1", .lookup = {{address}}, .address = address, .path_address = address};
  EXPECT_EQ(decode_calibration(read_fixture("host/fixtures/calibration-v2")).value(), expected);
}

TEST(CalibrationTest, ReadsTheVersion1Fixture) {
  const Bytes bytes = read_fixture("host/fixtures/calibration-v1");
  Calibration expected = make_calibration(7);
  expected.format_version = 1;
  expected.servers[0] = {{"a1"}};
  expected.envelope.reset();
  EXPECT_EQ(decode_calibration(bytes).value(), expected);
}

TEST(CalibrationTest, RejectsEveryTruncationAndBitFlip) {
  const Bytes bytes = encode_example(7);
  for (std::size_t index = 0; index < bytes.size(); ++index) {
    EXPECT_FALSE(decode_calibration(ByteView(bytes).first(index))) << index;
    for (int bit = 0; bit < 8; ++bit) {
      Bytes corrupt_bytes = bytes;
      corrupt_bytes[index] ^= static_cast<std::uint8_t>(1 << bit);
      EXPECT_FALSE(decode_calibration(corrupt_bytes)) << index;
    }
  }
}

TEST(CalibrationTest, RejectsVersionZero) {
  Bytes bytes = encode_example(7);
  bytes[8] = 0;
  bytes.resize(bytes.size() - 4);
  ByteWriter(bytes).write_number(compute_crc32(bytes));
  EXPECT_THAT(decode_calibration(bytes).error().message, HasSubstr("version must be at least 1"));
}

TEST(CalibrationStoreTest, KeepsThePreviousGeneration) {
  sim::SimulatedDisk disk;
  CalibrationStore store(disk);
  for (std::uint64_t sequence = 1; sequence <= 3; ++sequence) {
    ASSERT_TRUE(store.save_calibration(encode_example(sequence)));
  }
  disk.lose_power();
  EXPECT_THAT(CalibrationStore(disk).load_calibrations().generations,
              testing::ElementsAre(make_calibration(3), make_calibration(2)));
}

TEST(CalibrationStoreTest, CorruptCurrentFileDoesNotReplaceTheIntactGeneration) {
  sim::SimulatedDisk disk;
  disk.restore_image({{"calibration", {}}, {"calibration.old", encode_example(1)}});
  CalibrationStore store(disk);
  EXPECT_THAT(store.load_calibrations().errors,
              testing::ElementsAre("calibration: not a calibration file (0 bytes)"));
  ASSERT_TRUE(store.save_calibration(encode_example(2)));
  EXPECT_EQ(disk.get_image().at("calibration.old"), encode_example(1));
}

TEST(CalibrationStoreTest, RecoversAfterItsFilesAreDeleted) {
  sim::SimulatedDisk disk;
  CalibrationStore store(disk);
  ASSERT_TRUE(store.save_calibration(encode_example(1)));
  disk.restore_image({});
  EXPECT_FALSE(store.save_calibration(encode_example(2)));
  EXPECT_TRUE(store.save_calibration(encode_example(3)));
  EXPECT_EQ(load_newest_sequence(disk), 3U);
}

// Three saves in a row. Each stops after any number of calls, and is followed by a retry in the
// same process, a crash, or a power loss.
TEST(CalibrationStoreTest, NoSequenceOfInterruptionsLosesAReportedSave) {
  constexpr std::size_t kCallsPerSave = 5;
  enum Continuation { kRetry, kCrash, kPowerLoss, kContinuationCount };
  constexpr std::size_t kChoiceCount = (kCallsPerSave + 1) * kContinuationCount;
  for (std::size_t schedule = 0; schedule < kChoiceCount * kChoiceCount * kChoiceCount;
       ++schedule) {
    sim::SimulatedDisk disk;
    std::optional<CalibrationStore> store(std::in_place, disk);
    std::uint64_t reported_sequence = 1;
    ASSERT_TRUE(store->save_calibration(encode_example(reported_sequence)));
    for (std::size_t sequence = 2, choices = schedule; sequence <= 4;
         ++sequence, choices /= kChoiceCount) {
      const std::size_t call_count = choices % kChoiceCount / kContinuationCount;
      disk.limit_calls(call_count);
      const bool is_saved = store->save_calibration(encode_example(sequence)).has_value();
      disk.limit_calls(std::nullopt);
      ASSERT_TRUE(is_saved || call_count < kCallsPerSave) << schedule;
      reported_sequence = is_saved ? sequence : reported_sequence;
      if (choices % kContinuationCount == kPowerLoss) {
        disk.lose_power();
      }
      if (choices % kContinuationCount != kRetry) {
        ASSERT_THAT(store.emplace(disk).load_calibrations().errors, testing::IsEmpty()) << schedule;
      }
      ASSERT_GE(load_newest_sequence(disk), reported_sequence) << schedule;
    }
  }
}

}  // namespace
}  // namespace curlew
