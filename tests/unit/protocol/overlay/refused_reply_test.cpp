#include "protocol/overlay/refused_reply.h"

#include <gtest/gtest.h>

#include "protocol/overlay/messages.h"

namespace tgfs {
namespace {

std::optional<std::string> refuse_message(const Message& message) {
  return make_refused_reply(encode_value(message).substr(0, 100), {ENOMEM, "cause"});
}

TEST(RefusedReplyTest, FailsTheCoveredNodes) {
  const RangeSet nodes = RangeSet::from_range(3, 9);
  const Reply original{
      .attempt = {7, 2},
      .result = {.covered = nodes, .unreachable = RangeSet::from_value(9), .state = std::string(1000, 'x')}};
  Reply expected = original;
  expected.result.state.reset();
  const Error error{ENOMEM, "cause"};
  expected.result.failures = {{.error = error, .nodes = nodes}};
  EXPECT_EQ(refuse_message(original), encode_value(Message(expected)));
}

TEST(RefusedReplyTest, KeepsRequestsAndTheRepliesToWritesAndFetches) {
  EXPECT_FALSE(refuse_message(Request{}));
  EXPECT_FALSE(refuse_message(Reply{.result = {.covered = RangeSet::from_value(1)}}));
  EXPECT_FALSE(refuse_message(Reply{.result = {.state = "parts"}, .is_admitted = true}));
}

}  // namespace
}  // namespace tgfs
