// The generation of each node's name, in a form whose size follows the folded names, not their number.
#pragma once

#include <map>
#include <string>
#include <string_view>
#include <tuple>
#include <vector>

#include "base/sets/name_run.h"
#include "base/sets/range_set.h"

namespace tgfs {

using NamesByGeneration = std::map<uint64_t, std::vector<NameRun>>;

// A node's term in RosterSummary::name_checksum.
uint64_t compute_name_digest(std::string_view name);

class NodeGenerations {
 public:
  void set_generation(std::string_view name, uint64_t generation);
  void erase_name(std::string_view name);

  uint64_t get_name_count() const { return name_count_; }
  uint64_t get_name_checksum() const { return name_checksum_; }
  NamesByGeneration list_names() const;

 private:
  using Pattern =
      std::tuple<std::string, std::string, uint8_t>;  // As prefix, suffix and digit_count of NameParts.

  // Returns whether `number` had a generation.
  static bool erase_number(std::map<uint64_t, RangeSet>& numbers_by_generation, uint64_t number);

  std::map<Pattern, std::map<uint64_t, RangeSet>> numbers_;  // By pattern and generation.
  uint64_t name_count_ = 0;
  uint64_t name_checksum_ = 0;
};

}  // namespace tgfs
