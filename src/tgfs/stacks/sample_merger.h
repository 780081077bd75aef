// Merges the results of several reads into a report.
#pragma once

#include <re2/re2.h>

#include <map>

#include "tgfs/stacks/report.h"

namespace tgfs::stacks {

class SampleMerger {
 public:
  // `cut_pattern` matches the last frame to keep. It may be null, and outlives the merger. With
  // `has_threads`, contents have the format of `thread_stacks`.
  SampleMerger(const RE2* cut_pattern, bool has_threads, RankNames rank_names)
      : cut_pattern_(cut_pattern), has_threads_(has_threads), report_{.rank_names = std::move(rank_names)} {}

  // Takes a result of the filter `classes`. With `counts_only`, the classes get disjoint placeholders as
  // ranks.
  void add_sample(tools::GroupReport result);
  Report take_report();

  using Frames = std::vector<std::string>;
  // Returns the cut stack of each thread.
  std::vector<Frames> parse_stacks(const std::string& content) const;

 private:
  const RE2* cut_pattern_;
  bool has_threads_;
  Report report_;
  uint64_t placeholder_count_ = 0;
  std::map<std::vector<Frames>, RankSet> ranks_by_state_;  // A state is the stacks of all threads of a rank.
};

}  // namespace tgfs::stacks
