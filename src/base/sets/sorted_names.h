// The names of a sequence of runs in sorted order, as spans of consecutive numbers.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <tuple>
#include <vector>

#include "base/sets/name_run.h"
#include "base/sets/name_syntax.h"
#include "base/sets/range_set.h"

namespace tgfs {

// The text around the last number of a name. Patterns sort with the numbers in their prefixes by value.
struct NamePattern {
  std::string sort_key;  // Determines `prefix`.
  std::string_view prefix;
  std::string_view suffix;
  bool has_number = false;

  auto operator<=>(const NamePattern& other) const {
    return std::tie(sort_key, has_number, suffix) <=>
           std::tie(other.sort_key, other.has_number, other.suffix);
  }
  bool operator==(const NamePattern& other) const = default;
};

// Names of one pattern and one length. Number `first + offset` has the index `index + offset * index_stride`.
// Block placement gives one span for each digit count, and cyclic placement one more for each rank of a node.
struct NameSpan {
  uint64_t first = 0;
  uint32_t count = 0;
  uint32_t pattern = 0;
  uint32_t index = 0;
  uint32_t index_stride = 1;
  uint8_t digit_count = 0;

  // A key is a number's digits with a 1 before them, which keeps `1` and `01` apart.
  uint64_t get_first_key() const { return kPowersOfTen[digit_count] + first; }
  uint64_t get_end_key() const { return get_first_key() + count; }
  size_t get_index(size_t offset) const { return index + offset * index_stride; }
};

struct SortedNames {
  std::vector<NamePattern> patterns;  // Sorted and distinct.
  std::vector<NameSpan> spans;        // Sorted by pattern and first key. Duplicate names overlap.
};

// Returns the same sequence of names in non-empty runs that vary the number at which `split_name` splits.
std::vector<NameRun> normalize_runs(std::vector<NameRun> runs);
bool is_normalized(const NameRun& run);

// `runs` is normalized, and outlives the result.
SortedNames sort_names(std::span<const NameRun> runs);

}  // namespace tgfs
