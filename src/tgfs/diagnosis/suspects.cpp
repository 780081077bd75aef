#include "tgfs/diagnosis/suspects.h"

#include <algorithm>
#include <map>
#include <tuple>

#include "tgfs/diagnosis/lagging_ranks.h"
#include "tgfs/diagnosis/rank_bitmap.h"

namespace tgfs::diagnosis {
namespace {

using Groups = std::vector<RankGroup>;
using Suspects = std::vector<Culprits>;

constexpr size_t kMaxTrimCount = 4;

// Rank 0 often runs other code by design, as a manager or the root of a collective.
bool is_only_rank_zero(const RangeSet& ranks) { return ranks == RangeSet::from_value(0); }

// A monitor polls by design, a manager waits for its threads, and a majority that has exited has finished.
bool may_be_idle_by_design(const RankGroup& group, uint64_t rank_count) {
  return group.finding.state == State::kPolls ||
         (group.has_exited() && 2 * group.ranks.size() > rank_count) ||
         (group.finding.state == State::kAwaitsOwnThreads && is_only_rank_zero(group.ranks));
}

// Returns the groups that make no progress and wait for no rank, unless no rank waits for them either.
std::vector<const RankGroup*> list_sinks(const Groups& groups, const WaitGraph& graph) {
  const uint64_t rank_count = graph.get_all_ranks().size();
  std::vector<const RankGroup*> sinks;
  for (const RankGroup& group : groups) {
    if (group.finding.state >= State::kDeadlocked && !group.finding.awaits_ranks() &&
        (group.finding.state <= State::kStopped || group.has_exited() || graph.may_be_awaited(group.ranks)))
      sinks.push_back(&group);
  }
  // A socket can lead to the orphan of a rank that has exited, but other I/O does not depend on that rank.
  const auto awaits_socket = [](const RankGroup* group) {
    return !group->has_exited() && group->finding.get_last_thread().wait.kind == evidence::WaitKind::kSocket;
  };
  const bool may_await_exited_rank =
      !graph.get_waiting_ranks().empty() || std::ranges::any_of(sinks, awaits_socket);
  const auto compute_key = [&](const RankGroup& group) {
    const State state = group.finding.state;
    const bool is_independent = state == State::kBlocked && !group.has_exited() && !awaits_socket(&group);
    const bool has_timeout = !group.has_exited() && group.finding.get_last_thread().wait.timeout_ms;
    return std::tuple(state > State::kStopped, group.has_exited() && !may_await_exited_rank,
                      2 * group.ranks.size() > rank_count, may_be_idle_by_design(group, rank_count),
                      group.ranks.size(), !is_independent, !group.has_exited(), state, has_timeout);
  };
  // A key takes a pass over the group's ranges, which can be millions.
  std::multimap<decltype(compute_key(groups.front())), const RankGroup*> sorted_sinks;
  for (const RankGroup* sink : std::exchange(sinks, {})) sorted_sinks.emplace(compute_key(*sink), sink);
  for (const auto& [key, sink] : sorted_sinks) sinks.push_back(sink);
  return sinks;
}

// Returns the suspects that the peers and arguments of the waits identify.
Suspects select_by_arguments(const Groups& groups, const WaitGraph& graph) {
  RangeSet lock_waiters;
  for (const RankGroup& group : groups) {
    if (group.finding.state == State::kAwaitsRankLock) lock_waiters |= group.ranks;
  }
  const RangeSet owners = graph.find_awaited_ranks(lock_waiters).value_or(RangeSet()) - lock_waiters;
  if (!owners.empty()) return {{owners, Role::kLockOwner}};

  const RangeSet& cycle_ranks = graph.find_cycle_ranks();
  Suspects suspects;
  for (const auto find_mismatch :
       {find_message_mismatch, find_cycle_mismatch, find_source_mismatch, find_collective_mismatch}) {
    auto culprits = suspects.empty() ? find_mismatch(graph) : std::nullopt;
    // A cycle is a deadlock by itself, so a mismatch elsewhere is only its consequence.
    if (culprits && graph.get_all_ranks().includes(culprits->ranks) &&
        (cycle_ranks.empty() || !(cycle_ranks & culprits->ranks).empty()))
      suspects.push_back(std::move(*culprits));
  }
  if (!cycle_ranks.empty() && (suspects.empty() || suspects.front().ranks != cycle_ranks))
    suspects.push_back({cycle_ranks, Role::kCycle});
  return suspects;
}

// Whether other ranks at the call site of `part` have started more collectives before they reached it.
bool has_skipped_collective(const RankGroup& part, const WaitGraph& graph) {
  std::optional<int64_t> own_count;
  std::optional<int64_t> other_count;
  for (const WaitGraph::Edge& edge : graph.get_edges()) {
    auto& count = (edge.ranks & part.ranks).empty() ? other_count : own_count;
    if (edge.group->ranks.contains(part.ranks.front())) count = std::max(count, edge.total_collective_count);
  }
  return own_count && own_count < other_count;
}

// `parts` are in several collectives, and wait for each other. The minority has left the path of the others.
Suspects select_among_collectives(Groups parts, const WaitGraph& graph, bool has_unknown_peers) {
  const auto get_size = [](const RankGroup& part) { return part.ranks.size(); };
  const RankGroup largest = std::ranges::max(parts, {}, get_size);
  std::ranges::stable_sort(parts, {}, [&](const RankGroup& part) {
    return std::pair(is_only_rank_zero(part.ranks), get_size(part));
  });
  Suspects suspects;
  RankBitmap all_ranks;
  for (const RankGroup& part : parts) {
    all_ranks.add_ranks(part.ranks);
    // Groups of ranks use one function on several communicators by design.
    const bool may_be_other_communicator = has_unknown_peers &&
                                           part.finding.call->name == largest.finding.call->name &&
                                           get_size(part) > 1 && 3 * get_size(part) > get_size(largest);
    if (get_size(part) < get_size(largest) ? !may_be_other_communicator : has_skipped_collective(part, graph))
      suspects.push_back({part.ranks});
  }
  return suspects.empty() && !has_unknown_peers ? Suspects{{all_ranks.make_set(), Role::kCycle}} : suspects;
}

// `senders` are in one collective, and `receivers` wait for messages.
Suspects select_beside_collective(const RangeSet& senders, const RangeSet& receivers,
                                  const WaitGraph& graph) {
  RangeSet servers;  // They receive from any source.
  size_t queued_count = 0;
  for (const WaitGraph::Edge& edge : graph.get_edges()) {
    if (edge.operation.peer.kind == evidence::MessagePeer::Kind::kAny) servers |= edge.ranks;
    if (edge.operation.kind == evidence::OperationKind::kUnmatched && receivers.includes(edge.ranks))
      ++queued_count;
  }
  const RangeSet clients = receivers - servers;
  const std::optional<RangeSet> sources = graph.find_awaited_ranks(clients);
  const RangeSet awaited = sources.value_or(RangeSet()) & senders;
  // If the other receivers wait for the servers, only the ranks in the collective could still send to those.
  if (awaited.empty() && sources && !(*sources & servers).empty() && !senders.empty() &&
      senders.size() <= receivers.size())
    return {{senders, Role::kAwaitedPeer}};
  // Of several receivers with unknown peers, any may only wait for the culprit.
  const bool is_identified =
      (receivers.size() == 1 || servers.includes(receivers)) && senders.size() > receivers.size();
  if (awaited.empty()) return is_identified ? Suspects{{receivers}} : Suspects();
  // The receiver gathers messages, and the other ranks have sent theirs.
  if (queued_count >= (is_only_rank_zero(receivers) ? 1 : 2)) return {{awaited, Role::kAwaitedPeer}};
  // It has also skipped a receive, or has sent its message to another rank.
  const bool has_stray_message = std::ranges::any_of(graph.get_edges(), [&](const WaitGraph::Edge& edge) {
    return edge.operation.kind == evidence::OperationKind::kUnmatched &&
           !((edge.ranks | graph.find_peers(edge, senders)) & awaited).empty();
  });
  if (has_stray_message || awaited.size() < receivers.size()) return {{awaited, Role::kAwaitedPeer}};
  return {{receivers}, {awaited, Role::kAwaitedPeer}};
}

// The ranks that have contributed to a gathering call leave it, so those that remain are a minority also if
// another rank has skipped the call.
Suspects resolve_gathering_call(Suspects suspects, const Groups& collectives, const WaitGraph& graph) {
  const RangeSet gathering_ranks = suspects.front().ranks;
  const auto group = std::ranges::find(collectives, gathering_ranks, &RankGroup::ranks);
  if (group == collectives.end() || !evidence::is_gathering_call(group->finding.call->name)) return suspects;
  RangeSet awaited_ranks;
  int64_t root = 0;
  for (const WaitGraph::Edge& edge : graph.get_edges()) {
    if (!gathering_ranks.includes(edge.ranks)) continue;
    root = edge.operation.root.value_or(root);
    if (edge.operation.awaited_peer.kind == evidence::MessagePeer::Kind::kRelative)
      awaited_ranks |= graph.shift_ranks(edge.ranks, edge.operation.awaited_peer.number);
  }
  const Culprits contributors{(awaited_ranks & graph.get_all_ranks()) - gathering_ranks, Role::kAwaitedPeer};
  // The root and the inner ranks of the library's tree wait for the rank that has skipped the call.
  const bool has_root = gathering_ranks.contains(root) || !(awaited_ranks & gathering_ranks).empty();
  if (has_root && contributors.ranks.empty()) return {};
  if (has_root && gathering_ranks.size() > 1) return {contributors};
  // A root that has entered the call alone has the same state as one whose child has skipped it.
  if (has_root && group->finding.call->name != "MPI_Reduce") return {};
  if (!contributors.ranks.empty()) suspects.insert(suspects.begin() + 1, contributors);
  return suspects;
}

// Returns the suspects that the calls of the waiting ranks identify.
Suspects select_by_calls(const Groups& groups, const WaitGraph& graph, const RangeSet& waiting_ranks) {
  // A rank that nobody waits for is no cause.
  RangeSet awaited_ranks = waiting_ranks;
  for (size_t count = 0; count < kMaxTrimCount; ++count) {
    const auto ranks = graph.find_awaited_ranks(awaited_ranks);
    if (!ranks || ranks->includes(awaited_ranks)) break;
    awaited_ranks = awaited_ranks & *ranks;
  }
  Groups collectives;
  RangeSet receivers;
  for (const RankGroup& group : groups) {
    const RangeSet ranks = group.ranks & awaited_ranks;
    // A device may run a collective.
    const bool is_collective = group.is_in_collective() || group.awaits_device();
    if (!ranks.empty() && is_collective) collectives.push_back({ranks, group.finding});
    if (!ranks.empty() && !is_collective) receivers |= group.ranks;
  }
  Suspects suspects =
      collectives.size() > 1
          ? select_among_collectives(collectives, graph,
                                     !(awaited_ranks & graph.get_ranks_with_unknown_peers()).empty())
          : Suspects();
  // The root of a reduction waits, by design, for the rank that is the cause.
  if (!receivers.empty() && (suspects.empty() || is_only_rank_zero(suspects.front().ranks))) {
    const Suspects first = select_beside_collective(waiting_ranks - receivers, receivers, graph);
    suspects.insert(suspects.begin(), first.begin(), first.end());
  }
  return suspects.empty() ? suspects : resolve_gathering_call(std::move(suspects), collectives, graph);
}

// Returns the ranks that wait for their GPUs while the others wait for ranks, unless they are a majority
// whose GPUs may themselves wait for the others. They precede a larger `sink` if their GPUs wait for no rank.
Suspects select_beside_devices(const Groups& groups, const WaitGraph& graph, const RankGroup* sink) {
  RankBitmap bitmap;
  for (const RankGroup& group : groups) {
    if (group.awaits_device()) bitmap.add_ranks(group.ranks);
  }
  const RangeSet ranks = bitmap.make_set();
  const auto classes = graph.get_communications();
  const bool are_devices_local =
      !classes.empty() && std::ranges::all_of(classes, [](const CommunicationClass& rank_class) {
        return rank_class.communication.gpu_library.empty();
      });
  const RangeSet& waiting_ranks = graph.get_waiting_ranks();
  const bool is_suspect =
      sink != nullptr
          ? are_devices_local && ranks.size() < sink->ranks.size()
          : ranks != waiting_ranks && (are_devices_local || 2 * ranks.size() <= waiting_ranks.size());
  return is_suspect && !ranks.empty() ? Suspects{{ranks}} : Suspects();
}

// Returns the suspects that the waits of the hosts' threads identify.
Suspects select_by_waits(const Groups& groups, const WaitGraph& graph,
                         const std::vector<const RankGroup*>& sinks) {
  const RangeSet& waiting_ranks = graph.get_waiting_ranks();
  const bool has_clear_sink =
      !sinks.empty() && !may_be_idle_by_design(*sinks.front(), graph.get_all_ranks().size());
  Suspects suspects = has_clear_sink ? Suspects() : select_by_arguments(groups, graph);
  if (suspects.empty())
    suspects = select_beside_devices(groups, graph, has_clear_sink ? sinks.front() : nullptr);
  if (suspects.empty() && sinks.empty()) {
    if (groups.size() == 1) return {{waiting_ranks}};
    suspects = select_by_calls(groups, graph, waiting_ranks);
    // The ranks with known peers can form a deadlock by themselves.
    return suspects.empty() && graph.has_unknown_peers()
               ? select_by_calls(groups, graph, waiting_ranks - graph.get_ranks_with_unknown_peers())
               : suspects;
  }
  // The others have finished, and these ranks wait for something that nobody owed them.
  if (suspects.empty() && !has_clear_sink && sinks.front()->has_exited() && !waiting_ranks.empty())
    suspects.push_back({waiting_ranks});
  for (const RankGroup* sink : sinks) {
    // A majority that polls beside a rank that cannot go on waits for that rank.
    if (!has_clear_sink || sink->finding.state != State::kPolls ||
        2 * sink->ranks.size() <= graph.get_all_ranks().size())
      suspects.push_back({sink->ranks, has_clear_sink ? Role::kSink : Role::kNone});
  }
  return suspects;
}

}  // namespace

Suspects select_suspects(const Groups& groups, const WaitGraph& graph) {
  const std::vector<const RankGroup*> sinks = list_sinks(groups, graph);
  Suspects suspects = select_by_waits(groups, graph, sinks);
  RankBitmap idle_ranks;
  for (const RankGroup* sink : sinks) idle_ranks.add_ranks(sink->ranks);
  auto laggards = find_lagging_ranks(graph.get_communications(), idle_ranks.make_set());
  if (!laggards || !graph.get_all_ranks().includes(laggards->ranks)) return suspects;
  // The other ranks that wait are then explained.
  for (Culprits& culprits : suspects) culprits.ranks -= laggards->ranks | graph.get_waiting_ranks();
  std::erase_if(suspects, [](const Culprits& culprits) { return culprits.ranks.empty(); });
  // The counts of a rank that has exited are unknown, and those of a stopped rank may be.
  const bool has_certain_sink =
      !suspects.empty() && suspects.front().role == Role::kSink &&
      suspects.front().ranks == sinks.front()->ranks &&
      (sinks.front()->has_exited() || sinks.front()->finding.state <= State::kStopped);
  suspects.insert(suspects.begin() + (has_certain_sink ? 1 : 0), std::move(*laggards));
  return suspects;
}

}  // namespace tgfs::diagnosis
