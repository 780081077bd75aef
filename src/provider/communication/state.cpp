#include "provider/communication/state.h"

#include <algorithm>
#include <map>

#include "base/evidence/calls.h"

namespace tgfs::communication {
namespace {

using evidence::OperationKind;

constexpr size_t kMaxMemberRangeCount = 64;

std::string format_range(uint32_t first, uint32_t last, uint32_t step) {
  if (first == last) return std::to_string(first);
  return step == 1 ? fmt::format("{}-{}", first, last) : fmt::format("{}-{}/{}", first, last, step);
}

std::string format_members(const Group& group) {
  if (group.world_ranks.empty()) return format_range(0, group.size - 1, 1);
  std::vector<uint32_t> ranks = group.world_ranks;
  std::ranges::sort(ranks);
  std::vector<std::string> ranges;
  for (size_t first = 0, last = 0; first < ranks.size(); first = ++last) {
    if (ranges.size() == kMaxMemberRangeCount) return "";
    const uint32_t step = first + 1 < ranks.size() ? ranks[first + 1] - ranks[first] : 1;
    while (last + 1 < ranks.size() && ranks[last + 1] - ranks[last] == step) ++last;
    if (step != 1 && last == first + 1) last = first;
    ranges.push_back(format_range(ranks[first], ranks[last], step));
  }
  return fmt::to_string(fmt::join(ranges, ","));
}

evidence::Communicator describe_group(const Group& group) {
  // The communicators of one split share their context, and no member.
  const uint32_t first_member = group.find_world_rank(0).value_or(0);
  return {group.context.empty() ? "world" : fmt::format("{}@{}", group.context, first_member), group.size,
          format_members(group)};
}

// Returns 0 unless the members are as evidence::GroupCounter::member_stride describes.
uint32_t find_member_stride(const Group& group) {
  std::vector<uint32_t> ranks = group.world_ranks;
  if (ranks.size() < 2) return 1;
  std::ranges::sort(ranks);
  const uint32_t stride = ranks[1] - ranks[0];
  const auto has_other_stride = [&](uint32_t rank, uint32_t next_rank) { return next_rank - rank != stride; };
  const bool is_regular = stride != 0 && std::ranges::adjacent_find(ranks, has_other_stride) == ranks.end();
  return is_regular && ranks.front() / stride % group.size == 0 ? stride : 0;
}

evidence::Operation describe_request(const State& state, const Request& request) {
  evidence::Operation operation{.kind = request.kind,
                                .call = request.call,
                                .tag = request.tag,
                                .byte_count = request.byte_count,
                                .collective_count = request.collective_count,
                                .unknown_reason = request.unknown_reason};
  const auto peer =
      request.group && request.peer ? request.group->find_world_rank(*request.peer) : std::nullopt;
  if (request.kind == OperationKind::kCollective) {
    operation.root = peer;
    const auto source = request.group && request.awaited_peer && evidence::is_gathering_call(request.call)
                            ? request.group->find_world_rank(*request.awaited_peer)
                            : std::nullopt;
    if (source)
      operation.awaited_peer = evidence::make_message_peer(*source, state.rank, state.world_size, false);
  } else if (peer) {
    operation.peer = evidence::make_message_peer(*peer, state.rank, state.world_size, request.peer == 0);
  } else if (request.peer == kAnySource) {
    operation.peer.kind = evidence::MessagePeer::Kind::kAny;
  }
  return operation;
}

}  // namespace

std::optional<uint32_t> Group::find_world_rank(int64_t rank) const {
  if (rank < 0 || rank >= size) return std::nullopt;
  return world_ranks.empty() ? static_cast<uint32_t>(rank) : world_ranks[rank];
}

evidence::Communication describe_state(const State& state) {
  evidence::Communication result{state.library, state.world_size, state.total_collective_count,
                                 state.unknown_reason};
  std::map<GroupPointer, evidence::Communicator> communicators;
  for (const Request& request : state.requests) {
    evidence::Operation& operation = result.operations.emplace_back(describe_request(state, request));
    if (!request.group) continue;
    const auto [entry, is_new] = communicators.try_emplace(request.group);
    if (is_new) entry->second = describe_group(*request.group);
    operation.communicator = entry->second;
  }
  std::ranges::sort(result.operations);
  for (const auto& [group, backend, count] : state.group_counts) {
    const uint32_t stride = find_member_stride(*group);
    result.group_counters.push_back(
        {std::string(backend), group->size, stride, stride == 0 ? format_members(*group) : "", count});
  }
  return result;
}

}  // namespace tgfs::communication
