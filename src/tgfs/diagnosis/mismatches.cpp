#include "tgfs/diagnosis/mismatches.h"

#include <algorithm>
#include <map>

#include "base/sets/name_set.h"

namespace tgfs::diagnosis {
namespace {

using evidence::MessagePeer;
using evidence::Operation;
using evidence::OperationKind;
using Edge = WaitGraph::Edge;
using RanksByValue = std::map<std::string, RangeSet>;
// Returns an empty string if the argument is unknown, or need not be equal on all ranks.
using ArgumentFormatter = std::string (*)(const Operation&);

// A value is the rule if it has this many times the ranks of its alternatives.
constexpr uint64_t kRuleFactor = 3;
constexpr size_t kMaxPairCount = 1 << 20;

std::string format_tag(const Operation& operation) {
  return operation.tag >= 0 ? fmt::format("tag {}", *operation.tag) : "";
}

std::string format_communicator(const Operation& operation) {
  return operation.communicator ? "communicator " + operation.communicator->name : "";
}

std::string format_root(const Operation& operation) {
  return operation.root ? fmt::format("root {}", *operation.root) : "";
}

std::string format_size(const Operation& operation) {
  const std::string& call = operation.call;
  const bool is_uniform = call == "MPI_Bcast" || call == "MPI_Reduce" || call == "MPI_Allreduce" ||
                          call == "broadcast" || call == "all_reduce";
  return is_uniform && operation.byte_count ? fmt::format("{} bytes", *operation.byte_count) : "";
}

std::string format_sequence_number(const Operation& operation) {
  return operation.collective_count
             ? fmt::format("the communicator's collective number {}", *operation.collective_count)
             : "";
}

// Returns the ranks that chose the arguments of `edge`.
RangeSet find_callers(const WaitGraph& graph, const Edge& edge) {
  return edge.operation.kind == OperationKind::kUnmatched ? graph.find_peers(edge, edge.ranks) : edge.ranks;
}

// Whether most ranks wait for a message from or to rank 0.
bool has_manager(const WaitGraph& graph) {
  RangeSet workers;
  for (const Edge& edge : graph.get_edges()) {
    if (edge.awaits_peer()) workers |= graph.find_ranks_with_peer(edge, RangeSet::from_value(0));
  }
  return workers.size() >= kRuleFactor && 2 * workers.size() > graph.get_all_ranks().size();
}

// Returns the ranks with other values than that of a strict majority.
std::optional<Culprits> find_minority(RanksByValue ranks_by_value) {
  ranks_by_value.erase("");
  if (ranks_by_value.size() < 2) return std::nullopt;
  const auto majority = ranks_by_value.extract(
      std::ranges::max_element(ranks_by_value, {}, [](const auto& entry) { return entry.second.size(); }));
  RangeSet minority;
  for (const auto& [value, ranks] : ranks_by_value) minority |= ranks;
  if (minority.size() >= majority.mapped().size()) return std::nullopt;
  const auto& [value, ranks] = *ranks_by_value.begin();
  return Culprits{minority, Role::kNone, Mismatch{ranks, value, majority.mapped(), majority.key()}};
}

// Pairs each message with the receives that name its sender and differ in `format_argument`.
std::vector<Mismatch> list_unmatched_pairs(const WaitGraph& graph, ArgumentFormatter format_argument) {
  std::vector<Mismatch> pairs;
  size_t pair_count = 0;
  for (const Edge& message : graph.get_edges()) {
    const bool is_send = message.operation.kind == OperationKind::kSend;
    const std::string value = format_argument(message.operation);
    if ((!is_send && message.operation.kind != OperationKind::kUnmatched) || value.empty()) continue;
    const RangeSet destinations = is_send ? graph.find_peers(message, message.ranks) : message.ranks;
    std::vector<Mismatch> candidates;
    RangeSet matching_receivers;
    for (const Edge& receive : graph.get_edges()) {
      if (++pair_count > kMaxPairCount) return pairs;
      if (receive.operation.kind != OperationKind::kReceive) continue;
      const MessagePeer& source = receive.operation.peer;
      const MessagePeer& peer = message.operation.peer;
      if (source.kind == MessagePeer::Kind::kRelative && peer.kind == source.kind &&
          graph.shift_ranks(RangeSet::from_value(0), source.number + (is_send ? peer.number : -peer.number))
                  .front() != 0) {
        continue;
      }
      RangeSet receivers = destinations & receive.ranks;
      if (receivers.empty()) continue;
      const RangeSet senders =
          graph.find_peers(receive, receivers) &
          (is_send ? graph.find_ranks_with_peer(message, receivers) : graph.find_peers(message, receivers));
      receivers =
          graph.find_ranks_with_peer(receive, senders) &
          (is_send ? graph.find_peers(message, senders) : graph.find_ranks_with_peer(message, senders));
      const std::string other_value = format_argument(receive.operation);
      if (other_value == value || other_value.empty()) matching_receivers |= receivers;
      candidates.push_back({senders, value, receivers, other_value, true});
    }
    std::ranges::copy_if(candidates, std::back_inserter(pairs), [&](const Mismatch& pair) {
      return !matching_receivers.includes(pair.other_ranks);
    });
  }
  return pairs;
}

// Returns the ranks of `edge` whose peer is at `offset` from them.
RangeSet find_ranks_with_offset(const WaitGraph& graph, const Edge& edge, int64_t offset) {
  const MessagePeer& peer = edge.operation.peer;
  if (peer.kind == MessagePeer::Kind::kAbsolute)
    return edge.ranks & graph.shift_ranks(RangeSet::from_value(peer.number), -offset);
  return peer.kind == MessagePeer::Kind::kRelative && peer.number == offset ? edge.ranks : RangeSet();
}

// Returns the relative source that the most ranks receive from, and those ranks.
std::optional<std::pair<int64_t, RangeSet>> find_common_source(const WaitGraph& graph) {
  std::map<int64_t, RangeSet> receivers_by_offset;
  for (const Edge& edge : graph.get_edges()) {
    if (edge.operation.kind == OperationKind::kReceive &&
        edge.operation.peer.kind == MessagePeer::Kind::kRelative)
      receivers_by_offset[edge.operation.peer.number] |= edge.ranks;
  }
  if (receivers_by_offset.empty()) return std::nullopt;
  return *std::ranges::max_element(receivers_by_offset, {}, [](const auto& entry) {
    return std::pair(entry.second.size(), -std::abs(entry.first));
  });
}

// Finds the few ranks whose messages travel another distance than all others, as in a ring.
std::optional<Culprits> find_peer_mismatch(const WaitGraph& graph) {
  const auto rule = find_common_source(graph);
  if (!rule) return std::nullopt;
  auto [offset, followers] = *rule;

  Culprits culprits;
  for (const Edge& edge : graph.get_edges()) {
    const MessagePeer& peer = edge.operation.peer;
    if (peer.kind < MessagePeer::Kind::kRelative) continue;
    const int64_t expected_offset = edge.operation.kind == OperationKind::kSend ? -offset : offset;
    const RangeSet ranks = edge.ranks - find_ranks_with_offset(graph, edge, expected_offset);
    if (edge.operation.kind == OperationKind::kReceive) followers |= edge.ranks - ranks;
    if (ranks.empty()) continue;
    const bool is_unmatched = edge.operation.kind == OperationKind::kUnmatched;
    culprits.ranks |= is_unmatched ? graph.find_peers(edge, ranks) : ranks;
    RangeSet caller = RangeSet::from_value(ranks.front());
    RangeSet other = graph.find_peers(edge, caller);
    if (is_unmatched) std::swap(caller, other);
    const bool is_receive = edge.operation.kind == OperationKind::kReceive;
    const std::string_view argument = is_receive ? "source" : "destination";
    culprits.mismatch = {caller,
                         fmt::format("{} {}", argument, other.front()),
                         {},
                         fmt::format("the {} at offset {:+}", argument, is_receive ? offset : -offset)};
  }
  followers -= culprits.ranks;
  if (culprits.ranks.empty() || kRuleFactor * culprits.ranks.size() > followers.size()) return std::nullopt;
  culprits.mismatch->other_ranks = followers;
  return culprits;
}

}  // namespace

std::optional<Culprits> find_message_mismatch(const WaitGraph& graph) {
  for (const ArgumentFormatter format_argument : {format_communicator, format_tag}) {
    std::vector<Mismatch> pairs = list_unmatched_pairs(graph, format_argument);
    if (pairs.empty()) continue;
    RanksByValue involved_users;
    for (const Mismatch& pair : pairs) {
      involved_users[pair.value] |= pair.ranks;
      involved_users[pair.other_value] |= pair.other_ranks;
    }
    RanksByValue all_users;
    for (const Edge& edge : graph.get_edges())
      all_users[format_argument(edge.operation)] |= find_callers(graph, edge);
    const auto is_exception = [&](const std::string& value, const std::string& other) {
      const uint64_t count = involved_users[value].size();
      const uint64_t other_count = involved_users[other].size();
      return count != other_count ? count < other_count
                                  : kRuleFactor * all_users[value].size() <= all_users[other].size();
    };
    // If neither value is the exception, either side may be at fault.
    Culprits culprits{.mismatch = pairs.front()};
    for (const Mismatch& pair : pairs) {
      if (!is_exception(pair.other_value, pair.value)) culprits.ranks |= pair.ranks;
      if (!is_exception(pair.value, pair.other_value)) culprits.ranks |= pair.other_ranks;
    }
    // A manager treats its workers alike, so the one worker that disagrees with it is the exception.
    if (culprits.ranks.size() == 2 && culprits.ranks.front() == 0 && has_manager(graph))
      culprits.ranks.erase(0);
    if (format_argument == format_communicator) {
      culprits.mismatch->value.insert(0, "on ");
      culprits.mismatch->other_value.insert(0, "on ");
    }
    return culprits;
  }
  return std::nullopt;
}

std::optional<Culprits> find_source_mismatch(const WaitGraph& graph) {
  RangeSet receivers;
  for (const Edge& edge : graph.get_edges()) {
    if (edge.operation.kind == OperationKind::kReceive && edge.awaits_peer()) receivers |= edge.ranks;
  }
  const auto rule = find_common_source(graph);
  if (!rule) return std::nullopt;
  const int64_t offset = rule->first;
  RangeSet followers;
  RangeSet destinations;  // Of unmatched messages from `offset`.
  for (const Edge& edge : graph.get_edges()) {
    if (edge.operation.kind == OperationKind::kReceive)
      followers |= find_ranks_with_offset(graph, edge, offset);
    if (edge.operation.kind == OperationKind::kUnmatched)
      destinations |= find_ranks_with_offset(graph, edge, offset);
  }
  const RangeSet ranks = receivers - followers;
  if (ranks.empty() || ranks.size() > followers.size() || !destinations.includes(ranks)) return std::nullopt;
  // In an exchange with several neighbors, the next receive matches the message. Followers then wait for a
  // rank that has left the exchange, which a wrong source does not explain.
  if (!receivers.includes(graph.find_awaited_ranks(followers).value_or(RangeSet()))) return std::nullopt;
  // If that rank is in another receive, the ranks on its other side wait for it.
  const RangeSet awaited_ranks = graph.find_awaited_ranks(ranks).value_or(RangeSet());
  if (!(awaited_ranks & ranks).empty()) return std::nullopt;
  const RangeSet caller = RangeSet::from_value(ranks.front());
  const RangeSet sources = graph.find_awaited_ranks(caller).value_or(RangeSet());
  if (sources.empty()) return std::nullopt;
  return Culprits{ranks, Role::kNone,
                  Mismatch{caller, fmt::format("source {}", sources.front()), followers,
                           fmt::format("the source at offset {:+}", offset)}};
}

std::optional<Culprits> find_cycle_mismatch(const WaitGraph& graph) {
  const RangeSet& cycle_ranks = graph.find_cycle_ranks();
  if (auto culprits = find_peer_mismatch(graph); culprits && cycle_ranks.includes(culprits->ranks))
    return culprits;
  for (const ArgumentFormatter format_argument : {format_communicator, format_tag}) {
    RanksByValue ranks_by_value;
    for (const Edge& edge : graph.get_edges()) {
      const RangeSet ranks =
          edge.awaits_peer() ? graph.find_ranks_with_peer(edge, cycle_ranks) & cycle_ranks : RangeSet();
      if (!ranks.empty()) ranks_by_value[format_argument(edge.operation)] |= ranks;
    }
    // Tags can differ by design, so the majority must wait only for the minority.
    auto culprits = find_minority(std::move(ranks_by_value));
    if (!culprits) continue;
    const RangeSet& majority = culprits->mismatch->other_ranks;
    if ((graph.find_awaited_ranks(majority).value_or(majority) & majority).empty()) return culprits;
  }
  return std::nullopt;
}

std::optional<Culprits> find_collective_mismatch(const WaitGraph& graph) {
  // By call site and communicator.
  std::map<std::pair<const RankGroup*, evidence::Communicator>, std::vector<const Edge*>> collectives;
  for (const Edge& edge : graph.get_edges()) {
    if (edge.operation.kind == OperationKind::kCollective && edge.operation.communicator &&
        edge.group->is_in_collective())
      collectives[{edge.group, *edge.operation.communicator}].push_back(&edge);
  }
  size_t pair_count = 0;
  for (const auto& [collective, edges] : collectives) {
    const RangeSet members = parse_range_list(collective.second.members).value_or(RangeSet());
    RanksByValue ranks_by_communicator;
    for (const Edge& edge : graph.get_edges()) {
      if (++pair_count > kMaxPairCount) break;
      if (edge.group != collective.first || edge.operation.kind != OperationKind::kCollective) continue;
      if (const RangeSet ranks = edge.ranks & members; !ranks.empty())
        ranks_by_communicator[format_communicator(edge.operation)] |= ranks;
    }
    std::vector<RanksByValue> arguments{std::move(ranks_by_communicator)};
    for (const ArgumentFormatter format_argument : {format_root, format_size, format_sequence_number}) {
      RanksByValue& ranks_by_value = arguments.emplace_back();
      for (const Edge* edge : edges) ranks_by_value[format_argument(edge->operation)] |= edge->ranks;
    }
    for (RanksByValue& ranks_by_value : arguments) {
      // A rank can have several collectives pending.
      auto culprits = find_minority(std::move(ranks_by_value));
      if (culprits && (culprits->ranks & culprits->mismatch->other_ranks).empty()) return culprits;
    }
  }
  return std::nullopt;
}

}  // namespace tgfs::diagnosis
