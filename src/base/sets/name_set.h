// Sets of names in Slurm and ClusterShell syntax: `0-15,32`, `0-126/2`, `cn[001-128],login1`, `r[0-3]n[0-7]`.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/common/error.h"
#include "base/sets/name_run.h"
#include "base/sets/range_set.h"

namespace tgfs {

// An immutable parsed set. Parsing does not expand ranges. Copies are cheap.
class NameSet {
 public:
  // Decodes `%XX` escapes. Returns EINVAL for bad syntax and E2BIG for more than kMaxSize names.
  static Result<NameSet> parse(std::string_view text);
  static constexpr uint64_t kMaxSize = uint64_t{1} << 25;
  // As `parse`, for a set that a daemon compares with a group's members. Also returns E2BIG, without using
  // that memory, if `estimate_expansion_bytes` would exceed kMaxExpansionBytes.
  static Result<NameSet> parse_selector(std::string_view text);
  static constexpr uint64_t kMaxExpansionBytes = uint64_t{144} << 20;

  // Returns the most memory that a NameTable needs to find, or to fold, these names after a prefix of
  // `prefix_size` bytes.
  uint64_t estimate_expansion_bytes(size_t prefix_size = 0) const;

  bool contains(std::string_view name) const;
  // Returns each name once, in the order written.
  std::vector<std::string> expand() const;
  // Returns runs that hold each name once.
  std::vector<NameRun> get_runs() const;

 private:
  struct Data;
  std::shared_ptr<const Data> data_;
};

// Folds `names` into text that NameSet::parse expands to the same names.
std::string fold_names(std::span<const std::string> names);

// Parses comma-separated `N`, `A-B` and `A-B/STEP`, inclusive. The empty string is the empty set.
Result<RangeSet> parse_range_list(std::string_view text);
std::string format_range_list(const RangeSet& values);

}  // namespace tgfs
