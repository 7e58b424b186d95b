#include "apps/curlewctl/advice/bound_diagnosis.h"

#include <gmock/gmock.h>

namespace curlew {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

/// Two near servers and a declared remote one, which decides the bound.
class BoundDiagnosisTest : public testing::Test {
 protected:
  /// Each interval is `extra_width` wider on each side than its path and its server explain.
  BoundDiagnosis diagnose(Duration extra_width = 5us) {
    for (PathDescription& path : paths) {
      path.half_width = path.get_undeclared_delay() + *path.root_distance + extra_width;
    }
    return diagnose_bound(paths, 2).value();
  }

  std::vector<PathDescription> paths{
      {"a1", 40us, 1us}, {"b1", 360us, 1us, {148us, 148us}}, {"a2", 40us, 1us}};
  PathDescription& remote = paths[1];
};

TEST_F(BoundDiagnosisTest, NamesTheQueuedDirection) {
  remote.forward_queueing = 480us;
  remote.reverse_queueing = 10us;
  BoundDiagnosis diagnosis = diagnose(100us);
  EXPECT_EQ(diagnosis.cause, BoundCause::kForwardQueue);
  EXPECT_EQ(diagnosis.description, "requests to b1 wait 480us in queues");
  EXPECT_EQ(diagnosis.size, 132us);

  std::swap(remote.forward_queueing, remote.reverse_queueing);
  diagnosis = diagnose(100us);
  EXPECT_EQ(diagnosis.cause, BoundCause::kReverseQueue);
  EXPECT_EQ(diagnosis.description, "replies from b1 wait 480us in queues");
}

TEST_F(BoundDiagnosisTest, StandingQueueIsNoLongerRoute) {
  *remote.min_round_trip += 1500us;
  remote.route_increase = 1500us;
  remote.forward_queueing = 1000us;
  EXPECT_EQ(diagnose().cause, BoundCause::kForwardQueue);
  EXPECT_EQ(compute_route_excess(remote, paths), 0us);
  remote.forward_queueing = 300us;
  EXPECT_EQ(diagnose().cause, BoundCause::kLongerRoute);
}

TEST_F(BoundDiagnosisTest, NamesTheRerouteThatLeavesADistantServerToDecide) {
  paths.push_back({"c1", 680us, 1us});
  *paths[1].min_round_trip += 3ms;
  paths[1].route_increase = 3ms;
  const BoundDiagnosis diagnosis = diagnose();
  EXPECT_EQ(diagnosis.cause, BoundCause::kLongerRoute);
  EXPECT_EQ(diagnosis.server_name, "b1");
  EXPECT_THAT(diagnosis.remedy, testing::StartsWith("restore the route to b1"));
}

TEST_F(BoundDiagnosisTest, IgnoresTheRerouteOfAServerThatWouldNotDecide) {
  remote.min_delays = {};
  paths.push_back(
      {.name = "c1", .min_round_trip = 3680us, .root_distance = 1us, .route_increase = 3ms});
  EXPECT_EQ(diagnose().cause, BoundCause::kDistance);
}

TEST_F(BoundDiagnosisTest, WidthWithoutAQueueIsDrift) {
  EXPECT_EQ(diagnose(100us).cause, BoundCause::kDrift);
}

TEST_F(BoundDiagnosisTest, NamesARouteThatIsLongerThanDeclared) {
  EXPECT_LT(compute_route_excess(remote, paths), 2us);
  remote.min_round_trip = 660us;
  const BoundDiagnosis diagnosis = diagnose();
  EXPECT_EQ(diagnosis.cause, BoundCause::kLongerRoute);
  EXPECT_EQ(diagnosis.description, "the round trip to b1 is 302us longer than declared");
  EXPECT_THAT(diagnosis.remedy, testing::Not(HasSubstr("min_delay")));
  EXPECT_EQ(compute_route_excess(remote, paths), 301'500ns);
}

TEST_F(BoundDiagnosisTest, NamesADetourOfEveryDeclaredPathThatPrecededTheStart) {
  for (PathDescription& path : paths) {
    *path.min_round_trip += 640us;
  }
  EXPECT_EQ(diagnose().cause, BoundCause::kLongerRoute);
  EXPECT_GT(compute_route_excess(remote, paths), 600us);
}

TEST_F(BoundDiagnosisTest, NamesADetourOfEveryUndeclaredPath) {
  remote.min_delays = {};
  for (PathDescription& path : paths) {
    *path.min_round_trip += 3ms;
    path.route_increase = 3ms;
  }
  EXPECT_EQ(diagnose().description,
            "the round trip to b1 is 3000us longer than before a route change");
  EXPECT_EQ(compute_route_excess(paths[0], paths), 3ms);
}

TEST_F(BoundDiagnosisTest, DelayThatEveryPathSharesIsTheHostsLatency) {
  for (PathDescription& path : paths) {
    *path.min_round_trip += 70us;
  }
  const BoundDiagnosis diagnosis = diagnose();
  EXPECT_EQ(diagnosis.cause, BoundCause::kHostLatency);
  EXPECT_EQ(diagnosis.size, 55us);
  EXPECT_LT(compute_route_excess(remote, paths), 2us);
}

TEST_F(BoundDiagnosisTest, NamesTheImpreciseServer) {
  paths[2].root_distance = 200us;
  const BoundDiagnosis diagnosis = diagnose();
  EXPECT_EQ(diagnosis.cause, BoundCause::kServerError);
  EXPECT_EQ(diagnosis.description, "a2 may be wrong by 200us");
}

TEST_F(BoundDiagnosisTest, AdvisesADeclarationOnlyForAPathWithoutASurvey) {
  remote.min_delays = {};
  EXPECT_EQ(diagnose().cause, BoundCause::kDistance);
  EXPECT_THAT(diagnose().remedy, testing::StartsWith("declare min_delay for b1"));
  EXPECT_EQ(compute_route_excess(remote, paths), 0us);
  remote.is_surveyed = true;
  EXPECT_EQ(diagnose().cause, BoundCause::kDistance);
  EXPECT_THAT(diagnose().remedy, testing::StartsWith("add 1 nearby source"));
}

TEST_F(BoundDiagnosisTest, PathsOfOneVoteCountOnce) {
  paths[0].vote_index = paths[2].vote_index = 0;
  paths.push_back({"c1", 680us, 1us});
  EXPECT_EQ(diagnose().server_name, "c1");
  EXPECT_FALSE(diagnose_bound(paths, 3));
}

}  // namespace
}  // namespace curlew
