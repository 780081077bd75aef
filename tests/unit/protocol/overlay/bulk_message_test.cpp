#include <gtest/gtest.h>

#include "fake_environment.h"
#include "protocol/overlay/relay.h"

namespace tgfs {
namespace {

using namespace std::chrono_literals;

constexpr LinkId kParentLink = 1;
constexpr uint64_t kRelayIncarnation = 9;

RoutePointer make_relay_route(uint64_t node_incarnation) {
  const RoutePointer node =
      seal_route({.id = 0, .role = Role::kNode, .incarnation = node_incarnation, .address = "n0:1"});
  return seal_route({.id = 1,
                     .role = Role::kRelay,
                     .incarnation = kRelayIncarnation,
                     .address = "n1:1",
                     .children = {node}});
}

TEST(BulkMessage, OnlyUploadsAndLargePayloadsWithoutANewRouteCanBeOvertaken) {
  const auto is_bulk = [](const Message& message) {
    FakeEnvironment environment;
    send_message(environment, kParentLink, message);
    return environment.bulk_message_count == 1;
  };
  const std::string payload(100'000, 'x');
  EXPECT_FALSE(is_bulk(Request{.operation = "resume"}));
  EXPECT_TRUE(is_bulk(Request{.operation = payload}));
  EXPECT_TRUE(is_bulk(Request{.route = RouteReference{}, .operation = payload}));
  EXPECT_FALSE(is_bulk(Request{.route = RouteReference{.encoded = "route"}, .operation = payload}));
  const std::string upload = encode_value(Operation{.is_upload = true});
  EXPECT_TRUE(is_bulk(Request{.operation = upload}));
  EXPECT_FALSE(is_bulk(Request{.route = RouteReference{}, .operation = upload}));
  EXPECT_FALSE(is_bulk(Request{.operation = encode_value(Operation{.session = {.epoch = 1}})}));
  EXPECT_FALSE(is_bulk(Heartbeat{.route = RouteReference{.encoded = payload}}));
  EXPECT_FALSE(is_bulk(Reply{.is_admitted = true}));
  EXPECT_FALSE(is_bulk(Reply{.result = {.state = payload}}));
  EXPECT_TRUE(is_bulk(Reply{.result = {.state = payload}, .is_admitted = true}));
}

TEST(BulkMessage, LargeRequestHasTheOrdinaryEncoding) {
  const std::string payload(100'000, 'x');
  const Message request = Request{.incarnation = 7, .arguments = {{1, "a"}}, .operation = payload};
  FakeEnvironment environment;
  send_message(environment, kParentLink, request);
  EXPECT_TRUE(environment.messages == std::vector{encode_value(request)});
}

TEST(BulkMessage, RelayUsesTheRouteOfARequestThatANewRouteHasOvertaken) {
  FakeEnvironment environment;
  Relay relay(environment, {.identity = {.role = Role::kRelay, .incarnation = kRelayIncarnation}});
  const Operation operation{.session = {.epoch = 1, .version = 1},
                            .number = kUnorderedOperationNumber,
                            .body = HealthCheckOperation{}};
  const RoutePointer old_route = make_relay_route(1);
  for (const RoutePointer& route : {old_route, make_relay_route(2)}) {
    relay.handle_message(
        kParentLink,
        encode_value(Message(Heartbeat{.incarnation = kRelayIncarnation,
                                       .session = operation.session,
                                       .route = RouteReference{route->digest, encode_route(*route)}})));
  }
  environment.messages.clear();
  relay.handle_message(kParentLink, encode_value(Message(Request{.incarnation = kRelayIncarnation,
                                                                 .time_limit = 1s,
                                                                 .route = RouteReference{old_route->digest},
                                                                 .targets = old_route->nodes,
                                                                 .operation = encode_value(operation)})));
  ASSERT_FALSE(environment.messages.empty());
  EXPECT_EQ(std::get<Request>(decode_value<Message>(environment.messages.back()).value()).incarnation, 1);
}

}  // namespace
}  // namespace tgfs
