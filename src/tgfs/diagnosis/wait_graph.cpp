#include "tgfs/diagnosis/wait_graph.h"

#include <algorithm>
#include <map>

#include "base/sets/name_set.h"
#include "tgfs/diagnosis/rank_bitmap.h"

namespace tgfs::diagnosis {
namespace {

using evidence::MessagePeer;
using evidence::Operation;
using evidence::OperationKind;

// They bound the time for a job whose ranks have no common pattern.
constexpr size_t kMaxTrimCount = 64;
constexpr size_t kMaxTrimmedRangeCount = 1 << 20;
constexpr size_t kMaxSearchStepCount = 1 << 22;
constexpr size_t kMaxChainLength = 8;

// A rank can have posted more operations than its call waits for.
bool is_awaited(const Operation& operation, const RankGroup& group) {
  if (operation.kind == OperationKind::kUnmatched || group.awaits_device()) return false;
  const std::string& call = group.finding.call->name;
  if (call == "MPI_Send" || call == "MPI_Ssend") return operation.kind == OperationKind::kSend;
  if (call == "MPI_Recv" || call == "MPI_Probe") return operation.kind == OperationKind::kReceive;
  return operation.kind == OperationKind::kCollective || !group.is_in_collective();
}

std::string describe_operation(const WaitGraph::Edge& edge) {
  const Operation& operation = edge.operation;
  if (!edge.group->finding.call || !operation.call.empty()) return operation.call;
  std::string text = edge.group->finding.call->name;
  if (operation.kind == OperationKind::kCollective) return text;
  text += operation.kind == OperationKind::kSend ? " (send" : " (receive";
  if (operation.tag >= 0) text += fmt::format(", tag {}", *operation.tag);
  return text + ")";
}

}  // namespace

bool WaitGraph::Edge::awaits_peer() const {
  return (operation.kind == OperationKind::kSend || operation.kind == OperationKind::kReceive) &&
         operation.peer.kind >= MessagePeer::Kind::kRelative;
}

RangeSet WaitGraph::Edge::parse_members() const {
  if (operation.kind != OperationKind::kCollective || !operation.communicator) return {};
  return parse_range_list(operation.communicator->members).value_or(RangeSet());
}

WaitGraph::WaitGraph(const Observation& observation, const std::vector<RankGroup>& groups) {
  const bool has_calls =
      std::ranges::any_of(groups, [](const RankGroup& group) { return group.finding.call.has_value(); });
  if (has_calls && observation.read_communications) communications_ = observation.read_communications();
  RankBitmap waiting_ranks;
  RankBitmap unknown_ranks;
  RankBitmap other_ranks;
  // By function. The call site of a message does not matter, and would scatter the ranks of its edge.
  std::map<std::string, std::pair<const RankGroup*, RankBitmap>> callers;
  for (const RankGroup& group : groups) {
    (group.finding.awaits_ranks() ? waiting_ranks : other_ranks).add_ranks(group.ranks);
    if (!group.finding.awaits_ranks()) continue;
    call_names_.insert(group.is_in_collective() ? group.finding.call->name : "");
    if (group.finding.call && !group.is_in_collective()) {
      callers.try_emplace(group.finding.call->name, &group, RankBitmap())
          .first->second.second.add_ranks(group.ranks);
    } else {
      unknown_ranks.add_ranks(add_edges(group.ranks, group));
    }
  }
  for (const auto& [name, caller] : callers)
    unknown_ranks.add_ranks(add_edges(caller.second.make_set(), *caller.first));
  waiting_ranks_ = waiting_ranks.make_set();
  ranks_with_unknown_peers_ = unknown_ranks.make_set();
  all_ranks_ = waiting_ranks_ | other_ranks.make_set();
  world_size_ = static_cast<int64_t>(all_ranks_.get_ranges().back().end);
  // The highest ranks may be outside the selection.
  for (const CommunicationClass& other : communications_)
    world_size_ = std::max<int64_t>(world_size_, other.communication.world_size);
  may_await_intercommunicator_ = std::ranges::any_of(communications_, [&](const CommunicationClass& other) {
    return other.communication.unknown_reason.ends_with(evidence::kIntercommunicatorSuffix) &&
           !(other.ranks & waiting_ranks_).empty();
  });
  // The peers of locks, pipes and sockets do not wrap.
  for (const RankGroup& group : groups) {
    for (const auto& [ranks, wait] : group.peer_waits)
      world_size_ =
          std::max(world_size_, static_cast<int64_t>(ranks.get_ranges().back().end) + wait.peer.number);
  }
}

bool WaitGraph::has_foreign_peers() const {
  return may_await_intercommunicator_ || std::ranges::any_of(edges_, [](const Edge& edge) {
           return edge.operation.unknown_reason == evidence::kForeignGroupReason;
         });
}

bool WaitGraph::may_have_matching_operations() const {
  const auto is_match = [&](const Edge& sender, const Edge& receiver) {
    const Operation& send = sender.operation;
    const Operation& receive = receiver.operation;
    if (receive.kind != OperationKind::kReceive || receive.communicator != send.communicator ||
        (receive.tag >= 0 && send.tag && receive.tag != send.tag))
      return false;
    if (send.peer.kind == MessagePeer::Kind::kRelative && receive.peer.kind == send.peer.kind &&
        (send.peer.number + receive.peer.number) % world_size_ != 0)
      return false;
    const RangeSet receivers = find_peers(sender, sender.ranks) & receiver.ranks;
    return !(receiver.awaits_peer() ? find_peers(receiver, receivers) & sender.ranks : receivers).empty();
  };
  std::map<std::pair<std::string, Operation>, RangeSet> collectives;
  RankBitmap known_ranks;
  for (const Edge& edge : edges_) {
    const Operation& operation = edge.operation;
    if (operation.kind == OperationKind::kSend &&
        std::ranges::any_of(edges_, [&](const Edge& receiver) { return is_match(edge, receiver); }))
      return true;
    const bool is_collective = operation.kind == OperationKind::kCollective;
    if (is_collective ? operation.communicator.has_value()
                      : operation.peer.kind != MessagePeer::Kind::kUnknown)
      known_ranks.add_ranks(edge.ranks);
    if (is_collective && operation.communicator)
      collectives[{edge.group->finding.call->name,
                   {.communicator = operation.communicator, .root = operation.root}}] |= edge.ranks;
  }
  for (const auto& [key, ranks] : collectives) {
    if (ranks.size() >= key.second.communicator->size) return true;
  }
  // Unknown operations differ only if their calls do.
  return !known_ranks.make_set().includes(waiting_ranks_) && waiting_ranks_ == all_ranks_ &&
         call_names_.size() == 1;
}

const RangeSet& WaitGraph::find_cycle_ranks() const {
  if (cycle_ranks_) return *cycle_ranks_;
  // A rank on a cycle waits for such a rank, and is awaited by one.
  RangeSet& candidates = cycle_ranks_.emplace(waiting_ranks_);
  size_t range_count = 1;
  for (const Edge& edge : edges_) range_count += edge.awaits_peer() ? edge.ranks.get_ranges().size() : 0;
  for (size_t count = 0; count < std::min(kMaxTrimCount, kMaxTrimmedRangeCount / range_count); ++count) {
    const RangeSet previous = std::exchange(candidates, find_intermediate_ranks(candidates, candidates));
    if (previous == candidates) return candidates;
  }
  // A long chain loses only its two ends each time.
  RankBitmap cycle;
  for (const RankWait& wait : find_cycle(candidates)) cycle.add_ranks(wait.ranks);
  cycle.add_ranks(find_intermediate_ranks(cycle.make_set(), candidates));
  return candidates = cycle.make_set();
}

bool WaitGraph::may_be_awaited(const RangeSet& ranks) const {
  return waiting_ranks_.empty() || has_unknown_peers() || std::ranges::any_of(edges_, [&](const Edge& edge) {
           return !(edge.awaits_peer() ? find_ranks_with_peer(edge, ranks) : edge.parse_members() & ranks)
                       .empty();
         });
}

RangeSet WaitGraph::add_edges(const RangeSet& member_ranks, const RankGroup& group) {
  RangeSet known_ranks;
  for (const auto& [ranks, wait] : group.peer_waits) {
    const bool is_relative = wait.peer.kind == evidence::Peer::Kind::kRelativeRank;
    const MessagePeer peer{is_relative ? MessagePeer::Kind::kRelative : MessagePeer::Kind::kAbsolute,
                           wait.peer.number};
    edges_.push_back(
        {ranks, {.kind = OperationKind::kReceive, .call = wait.system_call, .peer = peer}, &group});
    known_ranks |= ranks;
  }
  RangeSet remaining_ranks = group.finding.call ? member_ranks : RangeSet();
  while (!remaining_ranks.empty()) {
    // Most pairs of a group and a class are disjoint, so the search starts without intersections.
    auto match = std::ranges::find_if(communications_, [&](const CommunicationClass& other) {
      return other.ranks.contains(remaining_ranks.front());
    });
    if (match == communications_.end())
      match = std::ranges::find_if(communications_, [&](const CommunicationClass& other) {
        return !(other.ranks & remaining_ranks).empty();
      });
    if (match == communications_.end()) break;
    const evidence::Communication& communication = match->communication;
    const RangeSet ranks = match->ranks & remaining_ranks;
    remaining_ranks -= ranks;
    std::optional<bool> has_known_peers;
    for (const Operation& operation : communication.operations) {
      if (operation.kind != OperationKind::kUnmatched && !is_awaited(operation, group)) continue;
      const Edge& edge =
          edges_.emplace_back(Edge{ranks, operation, &group, communication.total_collective_count});
      const bool has_members = operation.kind == OperationKind::kCollective && operation.communicator &&
                               !operation.communicator->members.empty();
      if (operation.kind != OperationKind::kUnmatched)
        has_known_peers = has_known_peers.value_or(true) && (has_members || edge.awaits_peer());
    }
    if (has_known_peers == true) known_ranks |= ranks;
  }
  return member_ranks - known_ranks;
}

RangeSet WaitGraph::shift_ranks(const RangeSet& ranks, int64_t offset) const {
  const auto size = static_cast<uint64_t>(world_size_);
  const auto distance = static_cast<uint64_t>((offset % world_size_ + world_size_) % world_size_);
  RangeSet wrapped;
  RangeSet shifted;
  for (const Range& range : ranks.get_ranges()) {
    const uint64_t begin = range.begin + distance;
    const uint64_t end = range.end + distance;
    if (begin < size) shifted.insert_range(begin, std::min(end, size));
    if (end > size) wrapped.insert_range(std::max(begin, size) - size, end - size);
  }
  return wrapped | shifted;
}

RangeSet WaitGraph::find_peers(const Edge& edge, const RangeSet& ranks) const {
  const MessagePeer& peer = edge.operation.peer;
  const RangeSet waiters = peer.kind >= MessagePeer::Kind::kRelative ? ranks & edge.ranks : RangeSet();
  if (waiters.empty()) return {};
  return peer.kind == MessagePeer::Kind::kAbsolute ? RangeSet::from_value(peer.number)
                                                   : shift_ranks(waiters, peer.number);
}

RangeSet WaitGraph::find_ranks_with_peer(const Edge& edge, const RangeSet& peers) const {
  const MessagePeer& peer = edge.operation.peer;
  if (peer.kind == MessagePeer::Kind::kRelative)
    return peers.get_ranges().size() <= edge.ranks.get_ranges().size()
               ? shift_ranks(peers, -peer.number) & edge.ranks
               : shift_ranks(shift_ranks(edge.ranks, peer.number) & peers, -peer.number);
  return peer.kind == MessagePeer::Kind::kAbsolute && peers.contains(peer.number) ? edge.ranks : RangeSet();
}

std::optional<RangeSet> WaitGraph::find_awaited_ranks(const RangeSet& ranks) const {
  if (!(ranks & ranks_with_unknown_peers_).empty()) return std::nullopt;
  RankBitmap awaited;
  // A collective waits for the members that are not in it.
  std::map<std::pair<const RankGroup*, evidence::Communicator>, RangeSet> participants;
  for (const Edge& edge : edges_) {
    if (edge.awaits_peer()) awaited.add_ranks(find_peers(edge, ranks));
    if (edge.operation.kind == OperationKind::kCollective && edge.operation.communicator)
      participants[{edge.group, *edge.operation.communicator}] |= edge.ranks;
  }
  for (const auto& [collective, members] : participants) {
    if (!(members & ranks).empty())
      awaited.add_ranks((parse_range_list(collective.second.members).value_or(all_ranks_) & all_ranks_) -
                        members);
  }
  return awaited.make_set() & all_ranks_;
}

RangeSet WaitGraph::find_intermediate_ranks(const RangeSet& ranks, const RangeSet& candidates) const {
  RankBitmap awaited;
  RankBitmap waiting;
  for (const Edge& edge : edges_) {
    if (!edge.awaits_peer()) continue;
    awaited.add_ranks(find_peers(edge, ranks));
    waiting.add_ranks(find_ranks_with_peer(edge, ranks));
  }
  return awaited.make_set() & waiting.make_set() & candidates;
}

// A depth-first search. One step follows an edge as long as it stays within one range of its ranks.
std::vector<RankWait> WaitGraph::find_cycle(const RangeSet& candidates) const {
  struct Step {
    uint64_t rank;
    size_t edge_count = 0;  // That were tried.
    uint64_t hop_count = 1;
  };
  std::vector<Edge> edges;
  for (const Edge& edge : edges_) {
    if (edge.awaits_peer()) edges.push_back({edge.ranks & candidates, edge.operation, edge.group});
  }
  std::erase_if(edges, [](const Edge& edge) { return edge.ranks.empty(); });
  const auto make_wait = [&](const Step& step) {
    const Edge& edge = edges[step.edge_count - 1];
    const int64_t offset = edge.operation.peer.number;
    const uint64_t lowest = offset < 0 ? step.rank + offset * (step.hop_count - 1) : step.rank;
    RangeSet ranks;
    for (uint64_t hop = 0; hop < step.hop_count; ++hop) ranks.insert(lowest + hop * std::abs(offset));
    return RankWait{ranks, find_peers(edge, ranks), describe_operation(edge)};
  };

  std::map<uint64_t, size_t> depths;  // By rank. SIZE_MAX once it is finished.
  size_t step_count = 0;
  for (const Edge& first_edge : edges) {
    std::vector<Step> path;
    if (depths.emplace(first_edge.ranks.front(), 0).second) path.push_back({first_edge.ranks.front()});
    while (!path.empty()) {
      if (++step_count > kMaxSearchStepCount) return {};
      Step& step = path.back();
      if (step.edge_count == edges.size()) {
        depths[step.rank] = SIZE_MAX;
        path.pop_back();
        continue;
      }
      const Edge& edge = edges[step.edge_count++];
      if (!edge.ranks.contains(step.rank)) continue;
      const Range& range = *std::ranges::upper_bound(edge.ranks.get_ranges(), step.rank, {}, &Range::end);
      const MessagePeer& peer = edge.operation.peer;
      const int64_t offset = peer.kind == MessagePeer::Kind::kRelative ? peer.number : 0;
      step.hop_count = offset == 0 ? 1
                                   : 1 + (offset > 0 ? range.end - 1 - step.rank : step.rank - range.begin) /
                                             std::abs(offset);
      const uint64_t next =
          find_peers(edge, RangeSet::from_value(step.rank + offset * (step.hop_count - 1))).front();
      const auto [entry, is_new] = depths.emplace(next, path.size());
      if (is_new) path.push_back({next});
      if (is_new || entry->second == SIZE_MAX) continue;
      std::vector<RankWait> cycle;
      for (const Step& member : std::span(path).subspan(entry->second)) cycle.push_back(make_wait(member));
      return cycle;
    }
  }
  return {};
}

std::vector<RankWait> WaitGraph::list_waits(const RangeSet& suspects) const {
  std::vector<RankWait> waits;
  if (waiting_ranks_.includes(suspects) && !(suspects & find_cycle_ranks()).empty())
    waits = find_cycle(find_cycle_ranks());
  if (!waits.empty() && waits.size() <= kMaxChainLength) return waits;

  waits.clear();
  RangeSet listed_ranks;
  for (RangeSet targets = suspects; !targets.empty() && waits.size() < kMaxChainLength;) {
    std::map<std::string, std::pair<RankBitmap, RankBitmap>> level;  // By operation.
    for (const Edge& edge : edges_) {
      RankWait part;
      if (edge.awaits_peer()) {
        part.ranks = find_ranks_with_peer(edge, targets) - listed_ranks;
        part.awaited_ranks = find_peers(edge, part.ranks);
      } else if (!listed_ranks.contains(edge.ranks.front())) {
        const RangeSet absent = targets - (targets == suspects ? edge.ranks : edge.group->ranks);
        part = {edge.ranks - listed_ranks, edge.parse_members() & absent};
      }
      if (part.ranks.empty() || part.awaited_ranks.empty()) continue;
      auto& [ranks, awaited_ranks] = level[describe_operation(edge)];
      ranks.add_ranks(part.ranks);
      awaited_ranks.add_ranks(part.awaited_ranks);
      if (waits.size() + level.size() > kMaxChainLength) break;
    }
    targets = {};
    for (const auto& [operation, ranks] : level) {
      waits.push_back({ranks.first.make_set(), ranks.second.make_set(), operation});
      targets |= waits.back().ranks;
    }
    listed_ranks |= targets;
  }
  std::ranges::reverse(waits);
  return waits;
}

}  // namespace tgfs::diagnosis
