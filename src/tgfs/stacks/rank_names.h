// Conversion between the member sets of results and RangeSet.
#pragma once

#include <string>
#include <unordered_map>
#include <vector>

#include "base/sets/range_set.h"

namespace tgfs::stacks {

// A rank is its own value. A qualified name gets a value above all ranks: `NODE/PID` in a named group, or
// `NODE/RANK` for a rank that two nodes claim in a report of release 0.1.0.
class RankNames {
 public:
  RangeSet parse_set(const std::string& text);
  // Parses long lists of ranks on several cores.
  std::vector<RangeSet> parse_sets(const std::vector<std::string_view>& texts);
  std::string format_set(const RangeSet& values) const;
  // Returns the rank of `value`, without any node.
  uint64_t get_rank(uint64_t value) const;
  bool has_qualified_names() const { return !qualified_names_.empty(); }

 private:
  std::vector<std::string> qualified_names_;
  std::unordered_map<std::string, uint64_t> values_by_name_;
};

}  // namespace tgfs::stacks
