#include "provider/communication/state.h"

#include <gmock/gmock.h>

#include <set>

namespace tgfs::communication {
namespace {

using evidence::OperationKind;

evidence::Operation describe_receive(const Group& group, uint32_t world_size, uint32_t rank, int64_t peer) {
  const Request request{OperationKind::kReceive, std::make_shared<Group>(group), peer};
  return describe_state({.rank = rank, .world_size = world_size, .requests = {request}}).operations.at(0);
}

TEST(StateTest, PeersOfARingOrOfAManagerMergeAndResolve) {
  constexpr uint32_t kRankCount = 512'000;
  std::set<evidence::Operation> ring_classes;
  std::set<evidence::Operation> worker_classes;
  for (uint32_t rank = 0; rank < kRankCount; ++rank) {
    const uint32_t neighbor = (rank + 1) % kRankCount;
    const auto from_neighbor =
        ring_classes.insert(describe_receive({"", kRankCount}, kRankCount, rank, neighbor)).first;
    const auto from_manager =
        worker_classes.insert(describe_receive({"", kRankCount}, kRankCount, rank, 0)).first;
    ASSERT_EQ(resolve_message_peer(from_neighbor->peer, rank, kRankCount), neighbor);
    ASSERT_EQ(resolve_message_peer(from_manager->peer, rank, kRankCount), 0);
  }
  EXPECT_EQ(ring_classes.size(), 1);
  EXPECT_EQ(worker_classes.size(), 4);
}

TEST(StateTest, MembersAreRangesUnlessTheyAreMany) {
  const auto describe_members = [](const std::vector<uint32_t>& ranks) {
    return describe_receive({"7", static_cast<uint32_t>(ranks.size()), ranks}, 100'000, ranks[0], 0)
        .communicator;
  };
  EXPECT_EQ(describe_members({9, 1, 5, 20, 21, 40}), (evidence::Communicator{"7@9", 6, "1-9/4,20-21,40"}));
  std::vector<uint32_t> squares(100);
  for (uint32_t index = 0; index < squares.size(); ++index) squares[index] = index * index;
  EXPECT_EQ(describe_members(squares), (evidence::Communicator{"7@0", 100, ""}));
}

TEST(StateTest, TextIsParsedToTheSameValue) {
  const auto group = std::make_shared<Group>(Group{"3", 2, {6, 2}});
  const State state{.library = "MPICH 4",
                    .rank = 2,
                    .world_size = 8,
                    .requests = {{.group = group, .peer = 0, .call = "MPI_Bcast", .collective_count = 5},
                                 {OperationKind::kReceive, group, kAnySource, evidence::kAnyTag, 8},
                                 {OperationKind::kUnmatched, group, 0, 7, 16},
                                 {.kind = OperationKind::kSend, .unknown_reason = "a reason: with a colon"}},
                    .unknown_reason = "another reason",
                    .total_collective_count = 9};
  const evidence::Communication communication = describe_state(state);
  const std::string text = format_communication(communication);
  EXPECT_THAT(text, testing::HasSubstr("pending_count: unknown\n"));
  EXPECT_TRUE(evidence::parse_communication(text) == communication) << text;
  EXPECT_EQ(evidence::parse_communication("operation: send\n  peer: left\n").error().code, EBADMSG);
}

}  // namespace
}  // namespace tgfs::communication
