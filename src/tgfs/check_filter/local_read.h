// Runs a filter within one process as a read runs it across the daemons, for checks and benchmarks.
#pragma once

#include <random>
#include <span>
#include <string>
#include <unordered_map>
#include <vector>

#include "filter/filter.h"

namespace tgfs {

// The contents of one node's members.
using NodeContents = std::vector<Result<Bytes>>;

// The members are named 0, 1, 2, ... in order.
class LocalRead {
 public:
  // `filter` outlives the returned object.
  static Result<LocalRead> map_nodes(Filter& filter, std::vector<NodeContents> nodes);

  const MemberTable& get_members() const { return members_; }
  // Returns the contents as the filter left them, with its errors.
  const std::vector<NodeContents>& get_nodes() const { return nodes_; }
  const std::vector<std::string>& get_node_states() const { return node_states_; }

  // Supplies each missing content of `collector`, as the front end's fetch does.
  void fetch_contents(Collector& collector) const;
  Result<std::string> render_states(std::span<const std::string> states, Format format) const;

 private:
  explicit LocalRead(Filter& filter) : filter_(&filter) {}

  Filter* filter_;
  MemberTable members_;
  std::vector<NodeContents> nodes_;
  std::vector<std::string> node_states_;
  std::unordered_map<Digest, Bytes, DigestHash> retained_;
};

// Merges random groups of adjacent states, as a random tree of relays does, and returns the roots' states.
Result<std::vector<std::string>> merge_over_random_tree(Filter& filter, std::vector<std::string> states,
                                                        std::mt19937& generator);

}  // namespace tgfs
