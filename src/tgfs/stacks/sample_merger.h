// Merges the results of several reads into a report.
#pragma once

#include <map>

#include "filter/line_pattern.h"
#include "tgfs/stacks/report.h"

namespace tgfs::stacks {

// Removes the function IDs that `classes` do not need, once a report has all its stacks.
void prune_function_ids(std::vector<StackClass>& classes);

class SampleMerger {
 public:
  // `cut` is empty, or a valid value of that filter option. With `has_threads`, contents have the format of
  // `thread_stacks`.
  SampleMerger(std::string_view cut, bool has_threads, RankNames rank_names);

  // Takes a result of the filter `classes`. With `counts_only`, the classes get disjoint placeholders as
  // ranks.
  void add_sample(tools::GroupReport result);
  Report take_report();

  using Frames = std::vector<std::string>;
  // Returns the cut stack of each thread.
  std::vector<Frames> parse_stacks(const std::string& content) const;

 private:
  bool is_communication_cut_;
  std::optional<LinePattern> cut_pattern_;
  bool has_threads_;
  Report report_;
  uint64_t placeholder_count_ = 0;
  std::map<std::vector<Frames>, RankSet> ranks_by_state_;  // A state is the stacks of all threads of a rank.
};

}  // namespace tgfs::stacks
