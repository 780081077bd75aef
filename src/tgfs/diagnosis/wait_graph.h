// Which ranks wait for which. An edge stands for all ranks of a class, and every query works on their ranges.
#pragma once

#include "tgfs/diagnosis/rank_groups.h"

namespace tgfs::diagnosis {

class WaitGraph {
 public:
  // An operation that each of `ranks` has pending. A lock, pipe or socket is a receive without a
  // communicator.
  struct Edge {
    RangeSet ranks;
    evidence::Operation operation;
    const RankGroup* group = nullptr;  // Outside a collective, any group in the same function.
    std::optional<int64_t> total_collective_count;

    bool awaits_peer() const;        // Whether it is a send or receive with one known peer.
    RangeSet parse_members() const;  // Of a collective, if they are known.
  };

  // The arguments outlive it.
  WaitGraph(const Observation& observation, const std::vector<RankGroup>& groups);

  const std::vector<Edge>& get_edges() const { return edges_; }
  std::span<const CommunicationClass> get_communications() const { return communications_; }
  const RangeSet& get_all_ranks() const { return all_ranks_; }
  const RangeSet& get_waiting_ranks() const { return waiting_ranks_; }
  const RangeSet& get_ranks_with_unknown_peers() const { return ranks_with_unknown_peers_; }
  bool has_unknown_peers() const { return !ranks_with_unknown_peers_.empty(); }
  // Whether a rank waits on a communicator whose other members may be outside the job.
  bool has_foreign_peers() const;

  // Whether pending operations match each other, or may do so because they are unknown. They then wait only
  // for the network.
  bool may_have_matching_operations() const;

  // Adds `offset` to each rank, modulo the size of the world.
  RangeSet shift_ranks(const RangeSet& ranks, int64_t offset) const;
  // Returns the peers that `edge` has for those of `ranks` that it covers.
  RangeSet find_peers(const Edge& edge, const RangeSet& ranks) const;
  // Returns the ranks of `edge` whose peer is one of `peers`.
  RangeSet find_ranks_with_peer(const Edge& edge, const RangeSet& peers) const;
  // Returns the ranks that `ranks` wait for, or nothing if that is unknown.
  std::optional<RangeSet> find_awaited_ranks(const RangeSet& ranks) const;
  // Whether any rank may be waiting for one of `ranks`, which wait for nobody.
  bool may_be_awaited(const RangeSet& ranks) const;
  // Returns the ranks on cycles of messages or locks.
  const RangeSet& find_cycle_ranks() const;
  // Returns a cycle if `suspects` are on one, or else the waits that lead to them, the nearest last.
  std::vector<RankWait> list_waits(const RangeSet& suspects) const;

 private:
  // `member_ranks` wait as `group` does. Returns those of them that may wait for unknown peers.
  RangeSet add_edges(const RangeSet& member_ranks, const RankGroup& group);
  // Returns the ranks of `candidates` that both wait for one of `ranks` and are awaited by one.
  RangeSet find_intermediate_ranks(const RangeSet& ranks, const RangeSet& candidates) const;
  std::vector<RankWait> find_cycle(const RangeSet& candidates) const;

  std::vector<CommunicationClass> communications_;
  std::vector<Edge> edges_;
  std::set<std::string> call_names_;  // Of the waiting ranks. Empty for any wait but a collective.
  RangeSet all_ranks_;
  RangeSet waiting_ranks_;
  RangeSet ranks_with_unknown_peers_;
  mutable std::optional<RangeSet> cycle_ranks_;  // Computed on demand.
  bool may_await_intercommunicator_ = false;
  int64_t world_size_ = 0;
};

}  // namespace tgfs::diagnosis
