#include "protocol/overlay/router.h"

#include <gtest/gtest.h>

#include "fake_environment.h"

namespace tgfs {
namespace {

using namespace std::chrono_literals;

// A front end above one relay, which has answered a heartbeat and then stays silent.
class RouterTest : public testing::Test {
 protected:
  Duration measure_hedge_delay(
      bool is_fetch, const std::function<void()>& on_step = [] {}) {
    const RoutePointer node = seal_route({.id = 0, .role = Role::kNode, .incarnation = 1, .address = "n0:1"});
    const RoutePointer relay =
        seal_route({.id = 1, .role = Role::kRelay, .incarnation = 2, .address = "n1:1", .children = {node}});
    const RoutePointer route = seal_route({.children = {relay}});
    router_.get_peers().set_route(route, {});
    Message report = HealthReport{};
    router_.handle_message(environment_.last_link, report);
    const TimePoint start_time = environment_.now;
    const TimePoint deadline = start_time + 6s;
    router_.start_gather(
        1, {.route = route, .targets = route->nodes, .node_deadline = deadline, .is_fetch = is_fetch});
    while (router_.get_counters().hedge_count == 0 && environment_.now < deadline) {
      environment_.now += 1ms;
      router_.advance_time();
      on_step();
    }
    return environment_.now - start_time;
  }

  FakeEnvironment environment_;
  SessionState session_;
  Router router_{environment_,
                 Role::kFrontEnd,
                 Timing{},
                 session_,
                 [](GatherId, const PartialResult&, const RangeSet&, bool) {},
                 [](GatherId, const Stragglers&) {}};
};

TEST_F(RouterTest, FetchIsHedgedAtOnceOnAnIdleLink) {
  EXPECT_LT(measure_hedge_delay(/*is_fetch=*/true), 300ms);
}

TEST_F(RouterTest, KeepaliveOfAnEndedGatherShowsProgress) {
  const LinkId link = environment_.last_link + 1;
  uint64_t gather = 1;
  const auto send_keepalive = [&] {
    Message reply = Reply{.attempt = {.gather = std::exchange(gather, 99)}};
    router_.handle_message(link, reply);
  };
  EXPECT_EQ(measure_hedge_delay(/*is_fetch=*/false, send_keepalive), 6s);
}

TEST_F(RouterTest, FetchAwaitsADistantRelay) {
  environment_.round_trip_time = 300ms;
  const Duration delay = measure_hedge_delay(/*is_fetch=*/true);
  EXPECT_GT(delay, 600ms);
  EXPECT_LT(delay, 1s);
}

TEST_F(RouterTest, FetchAwaitsACongestedLinkUntilItIsOverdue) {
  environment_.is_congested = true;
  const Duration delay = measure_hedge_delay(/*is_fetch=*/true);
  EXPECT_GT(delay, 1s);
  EXPECT_LT(delay, 3s);
}

TEST_F(RouterTest, SmallOperationBypassesACongestedLink) {
  environment_.is_congested = true;
  EXPECT_LT(measure_hedge_delay(/*is_fetch=*/false), 300ms);
}

}  // namespace
}  // namespace tgfs
