#include "bench/sim/delay_recording.h"

#include <gmock/gmock.h>

#include "bench/sim/network_path.h"
#include "support/temporary_directory.h"
#include "support/test_scenario.h"

namespace curlew::sim {
namespace {

using namespace std::chrono_literals;
using enum Direction;

class DelayRecordingTest : public testing::Test {
 protected:
  [[nodiscard]] Result<Scenario> load_with_recording(const std::string& text) const {
    Scenario scenario = make_test_scenario("{at = '1m', kind = 'route_change', forward = '3ms'}");
    scenario.links[0].recorded_delays = directory.write_file("delays.csv", text).filename();
    return load_scenario(directory.write_file("scenario.toml", format_scenario(scenario)));
  }

  TemporaryDirectory directory;
};

TEST_F(DelayRecordingTest, LinkReplaysItsServersRowsInALoopBeneathEvents) {
  const Scenario scenario = load_with_recording(
                                "\xEF\xBB\xBFServer_Index,send_time_s,forward_us,reverse_us\r\n\r\n"
                                "4,1800000001,30,\r\n4,1800000000,10.5,20\r\n9,1800000000,70,"
                                "80\r\n9,1800000001,71,81\r\n")
                                .value();
  NetworkPath path(scenario, 0, 0);
  EXPECT_EQ(path.draw_arrival(kForward, 999ms).time, 999ms + 10'500ns);
  EXPECT_EQ(path.draw_arrival(kForward, 1s).time, 1s + 30us);
  EXPECT_EQ(path.draw_arrival(kReverse, 1s).time, kNever);
  EXPECT_EQ(path.draw_arrival(kReverse, 2s).time, 2s + 20us);
  EXPECT_EQ(path.draw_arrival(kForward, 61s).time, 61s + 3030us);
  EXPECT_EQ(NetworkPath(scenario, 0, 1).draw_arrival(kReverse, 0s).time, 80us);
  EXPECT_EQ(NetworkPath(scenario, 0, 2).get_min_delay(kForward, 0s), 10'500ns);
}

TEST_F(DelayRecordingTest, NamesTheCauseOfABadFile) {
  const std::string header = "send_time_s,server_index,forward_us,reverse_us\n";
  for (const auto& [text, expected] :
       {std::pair{header, "the file has no rows"},
        {"send_time_s,server_index,forward_us\n", "reverse_us"},
        {header + "1,0,-3,4\n", "delays.csv:2: forward_us: expected a number from 0"},
        {header + "1,0,3,4\nnan,0,3,4\n", "delays.csv:3: send_time_s"}}) {
    EXPECT_THAT(load_with_recording(text).error().message, testing::HasSubstr(expected));
  }
}

}  // namespace
}  // namespace curlew::sim
