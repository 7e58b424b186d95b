// A refuted declaration stays ignored, whatever happens to the disk or the list of servers.

#include <fmt/core.h>

#include "host/world/host_fixture.h"

namespace curlew {
namespace {

class SavedDistrustTest : public HostFixture {
 protected:
  void SetUp() override {
    set_one_way_delay(400us);
    list_servers("192.0.2", {380us, 380us});
    synchronize_host();
  }

  void list_servers(const char* network, const MinDelays& min_delays) {
    for (std::size_t index = 0; index < settings.servers.size(); ++index) {
      ServerSettings& server = settings.servers[index];
      server.name = server.address = fmt::format("{}.{}:123", network, index + 1);
      server.lookup = {{server.address}};
      server.min_delays = min_delays;
    }
  }

  /// The round trip stays, so nothing refutes the declarations a second time.
  void refute_declarations() {
    expected_error.reset();
    for (TestServer& server : servers) {
      server.forward_delay = 100us;
      server.reverse_delay = 700us;
    }
    run_for(1min);
    ASSERT_TRUE(is_alarm_active(AlarmKind::kDeclarationDisproved));
    expected_error = 0s;
  }

  void reboot_and_synchronize() {
    reboot_machine(1min);
    synchronize_host();
  }
};

TEST_F(SavedDistrustTest, OutlastsRebootsOnAFullDisk) {
  disk.set_fault_mode(sim::DiskFaultMode::kFull);
  refute_declarations();
  for (int boot_index = 0; boot_index < 2; ++boot_index) {
    reboot_and_synchronize();
    EXPECT_TRUE(is_alarm_active(AlarmKind::kDeclarationDisproved));
  }
}

TEST_F(SavedDistrustTest, OutlastsTheRemovalOfItsServers) {
  refute_declarations();
  for (const int reboot_count : {0, 2}) {
    for (const char* network : {"198.51.100", "203.0.113"}) {
      list_servers(network, {});
      host->reconfigure(settings, read_counter());
      run_for(20s);
      EXPECT_FALSE(is_alarm_active(AlarmKind::kDeclarationDisproved));
    }
    for (int boot_index = 0; boot_index < reboot_count; ++boot_index) {
      reboot_and_synchronize();
      disk.set_fault_mode(sim::DiskFaultMode::kFull);
    }
    list_servers("192.0.2", {380us, 380us});
    host->reconfigure(settings, read_counter());
    run_for(4min);
    EXPECT_TRUE(is_alarm_active(AlarmKind::kDeclarationDisproved));
  }
}

TEST_F(SavedDistrustTest, OutlastsTheRemovalOfANameThatReturnsAtAnotherAddress) {
  refute_declarations();
  list_servers("198.51.100", {});
  host->reconfigure(settings, read_counter());
  run_for(20s);
  reboot_and_synchronize();
  list_servers("192.0.2", {380us, 380us});
  for (ServerSettings& server : settings.servers) {
    server.lookup = {{server.address + "4"}};
  }
  host->reconfigure(settings, read_counter());
  run_for(4min);
  EXPECT_TRUE(is_alarm_active(AlarmKind::kDeclarationDisproved));
}

TEST_F(SavedDistrustTest, OutlastsTheReuseOfItsNames) {
  refute_declarations();
  const std::vector<ServerSettings> original_servers = settings.servers;
  for (const MinDelays& min_delays : {MinDelays{380us, 380us}, MinDelays{}}) {
    list_servers("198.51.100", min_delays);
    for (std::size_t index = 0; index < settings.servers.size(); ++index) {
      settings.servers[index].name = original_servers[index].name;
    }
    host->reconfigure(settings, read_counter());
    run_for(20s);
  }
  settings.servers = original_servers;
  host->reconfigure(settings, read_counter());
  run_for(4min);
  EXPECT_TRUE(is_alarm_active(AlarmKind::kDeclarationDisproved));
}

}  // namespace
}  // namespace curlew
