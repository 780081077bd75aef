// Merges the results of several reads into a report.
#pragma once

#include <map>

#include "base/common/thread_roles.h"
#include "filter/line_pattern.h"
#include "tgfs/stacks/report.h"

namespace tgfs::stacks {

// Removes the function IDs that `classes` do not need, once a report has all its stacks.
void prune_function_ids(std::vector<StackClass>& classes);

class SampleMerger {
 public:
  // `cut` is empty, or the value of that filter option with which the samples are read.
  SampleMerger(std::string_view cut, RankNames rank_names);

  // Takes a result of the filter `classes` or `threads`. With `counts_only`, the classes get disjoint
  // placeholders as ranks.
  // Gives the classes their `weight`.
  void enable_weights() { has_weights_ = true; }
  void add_sample(tools::GroupReport result);
  Report take_report();

 private:
  using Frames = std::vector<std::string>;
  using RanksByStack = std::map<std::pair<ThreadRole, Frames>, RankSet>;

  Frames format_frames(std::span<const std::string_view> lines) const;
  RanksByStack collect_stacks(const tools::GroupReport& result);
  // Returns the ranks whose own threads differ between `sample` and the earlier samples.
  RangeSet find_changed_ranks(const RanksByStack& sample, const RangeSet& ok_ranks) const;
  // Returns a class for each stack of a child below each stack of its rank's main thread.
  std::map<Frames, std::vector<RankSet>> nest_child_stacks() const;

  bool is_communication_cut_;
  std::optional<LinePattern> cut_pattern_;
  Report report_;
  uint64_t placeholder_count_ = 0;
  RanksByStack ranks_by_stack_;
  bool has_weights_ = false;
  std::map<Frames, uint64_t> weights_;  // See StackClass. Without the stacks of children.
};

}  // namespace tgfs::stacks
