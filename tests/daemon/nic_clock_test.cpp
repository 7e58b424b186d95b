#include "platform/nic_clock.h"

#include <gtest/gtest.h>

#include "support/temporary_directory.h"

namespace curlew {
namespace {

TEST(ListPhysicalInterfacesTest, FindsTheMembersOfABondBelowAVlanOnce) {
  const TemporaryDirectory directory;
  for (const char* path :
       {"bond0.7/lower_bond0", "bond0/lower_eth1", "bond0/lower_eth0", "eth0/upper_bond0"}) {
    std::filesystem::create_directories(directory.get_path() / path);
  }
  EXPECT_EQ(list_physical_interfaces({"bond0.7", "eth0", "absent0"}, directory.get_path()),
            (std::vector<std::string>{"eth0", "eth1", "absent0"}));
}

}  // namespace
}  // namespace curlew
