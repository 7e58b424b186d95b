#include "common/checksum.h"
#include "fuzz/require_invariant.h"
#include "host/timekeeper.h"

namespace curlew {
namespace {

/// Restores `calibration` in the boot that saved it or in the next one, then updates and saves.
void resume_timekeeper(const Calibration& calibration, bool is_reboot) {
  HostSettings settings{.counter_identity = calibration.counter_identity};
  settings.counter_identity.nominal_ticks_per_second = CounterDescription{}.ticks_per_second;
  settings.counter_identity.boot_id += is_reboot ? "+" : "";
  StateIndexes state_indexes;
  VoteTable votes{.liar_count = get_tolerated_liar_count(calibration.servers.size())};
  for (const SavedServer& server : calibration.servers) {
    state_indexes.emplace_back(settings.servers.size());
    votes.vote_indexes.push_back(settings.servers.size());
    settings.servers.push_back({.name = server.identity.name});
  }
  CounterTicks now = calibration.saved_counter.time_since_epoch().count();
  ClockPage page;
  PageWriter page_writer(page, {}, [&now] { return now; });
  HostObserver observer;
  AlarmSet alarms(observer);
  const LoadedCalibrations loaded{.generations = {calibration}};
  Timekeeper timekeeper(settings, make_resume_plan(settings.counter_identity, loaded, now), votes,
                        state_indexes, page_writer, observer, alarms, now);
  now += settings.counter_identity.nominal_ticks_per_second;
  if (timekeeper.advance_counter(now)) {
    timekeeper.handle_timer();
  }
  Calibration saved_calibration = calibration;
  saved_calibration.format_version = kCalibrationVersion;
  Bytes bytes;
  timekeeper.save_state(saved_calibration, bytes);
  const auto decoded = decode_calibration(bytes);
  require_invariant(decoded.has_value());
  // save_state() writes the estimator's state only to `bytes`.
  saved_calibration.estimator_state = decoded->estimator_state;
  Bytes encoded;
  encode_calibration(saved_calibration, encoded);
  require_invariant(decoded == saved_calibration && encoded == bytes);
}

}  // namespace
}  // namespace curlew

// The input is a calibration without its checksum.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  curlew::Bytes bytes(data, data + size);
  curlew::ByteWriter(bytes).write_number(curlew::compute_crc32(bytes));
  if (const auto calibration = curlew::decode_calibration(bytes);
      calibration && !calibration->servers.empty()) {
    curlew::resume_timekeeper(*calibration, false);
    curlew::resume_timekeeper(*calibration, true);
  }
  return 0;
}
