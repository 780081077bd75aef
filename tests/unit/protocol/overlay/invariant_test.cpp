// A violated invariant reaches the front end, and fails the whole exchange.
#include <gmock/gmock.h>

#include "fake_environment.h"
#include "protocol/node_server/write_record.h"
#include "protocol/overlay/coordinator.h"
#include "protocol/overlay/merge.h"

namespace tgfs {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

const RangeSet kNode = RangeSet::from_value(0);

// Returns the coverage of a write to node 0, which replies with `result`.
Coverage run_exchange(const PartialResult& result) {
  FakeEnvironment environment;
  Coordinator coordinator(environment, {}, /*epoch=*/1, /*fan_out=*/2, Roster(), nullptr, nullptr);
  coordinator.handle_message(
      1, encode_value(Message(Join{{.name = "cn0", .address = "127.0.0.1:1", .incarnation = 1}})));
  environment.finish_job();  // The save of the roster.
  environment.now += 10ms;
  coordinator.advance_time();
  std::optional<Coverage> coverage;
  coordinator.start_exchange({.operation_number = coordinator.begin_operation(),
                              .body = WriteOperation{},
                              .targets = kNode,
                              .deadlines = coordinator.compute_deadlines(5s),
                              .on_done = [&coverage](Coverage value) { coverage = std::move(value); }});
  const auto request = std::get<Request>(decode_value<Message>(environment.messages.back()).value());
  coordinator.handle_message(environment.last_link, encode_value(Message(Reply{request.attempt, result})));
  return coverage.value();
}

TEST(Invariant, ValidResultIsNoViolation) {
  const Failure failure{.error = Error{kViolationCode, "an error of a plug-in"}, .members = kNode};
  EXPECT_FALSE(run_exchange({.covered = kNode, .failures = {failure}}).violation);
}

TEST(Invariant, OverlapInARelayMakesEveryOutcomeUnknown) {
  const Coverage coverage =
      run_exchange(merge_results(WriteOperation{}, {{.covered = kNode}, {.covered = kNode}}, nullptr));
  EXPECT_THAT(coverage.violation.value().message, HasSubstr("two results cover the node with ID 0"));
  ASSERT_EQ(coverage.failures.size(), 1U);
  EXPECT_EQ(coverage.failures[0].outcome, Outcome::kUnknown);
  EXPECT_EQ(coverage.failures[0].nodes, kNode);
}

TEST(Invariant, FailureOfAnotherNodeIsAViolation) {
  const Failure failure{.error = Error{EIO, ""}, .members = RangeSet::from_value(pack_member_id({1, 0}))};
  EXPECT_EQ(run_exchange({.covered = kNode, .failures = {failure}}).violation.value().code, kViolationCode);
}

TEST(Invariant, WriteStartsOnceAndNotAfterItsEnd) {
  WriteRecord record;
  const SessionState session{.epoch = 2, .pending_operations = RangeSet::from_range(5, 9)};
  EXPECT_TRUE(record.add_write(session, 2, 7));
  EXPECT_TRUE(record.add_write(session, 2, 5));
  EXPECT_FALSE(record.add_write(session, 2, 7));
  EXPECT_FALSE(record.add_write(session, 2, 4));
  EXPECT_FALSE(record.add_write(session, 1, 8));
  EXPECT_TRUE(record.add_write(session, 3, 7));
}

}  // namespace
}  // namespace tgfs
