#include <random>

#include "host/world/host_fixture.h"

namespace curlew {
namespace {

TEST_F(HostFixture, EverySaveIsRestorableWhateverTwoLiarsSend) {
  std::mt19937_64 random(1);
  const auto draw_duration = [&] { return Duration{random() >> (5 + random() % 59)}; };
  for (const std::size_t index : {0U, 1U}) {
    servers[index].modify_reading = [&, index](ReferenceReading& reading) {
      servers[index].is_reachable = random() % 3 == 0;
      for (UnixTime* time : {&reading.receive, &reading.transmit}) {
        *time += random() % 4 == 0 ? draw_duration() - draw_duration() : 0s;
      }
      reading.root_dispersion = random() % 8 == 0 ? draw_duration() % 20s : 0s;
    };
  }
  for (int trial = 0; trial < 60; ++trial) {
    reboot_machine(1min);
    disk.restore_image({});
    set_server_errors(2, trial % 2 * 300us);
    start_host();
    for (int restart_count = 0; restart_count < 4; ++restart_count) {
      run_for(std::chrono::seconds{11 + random() % 80});
      kill_host();
      start_host();
      ASSERT_TRUE(host->get_progress().loaded_calibration)
          << "trial " << trial << ", restart " << restart_count;
    }
  }
}

}  // namespace
}  // namespace curlew
