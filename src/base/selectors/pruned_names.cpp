#include "base/selectors/pruned_names.h"

#include <fnmatch.h>

#include <algorithm>

namespace tgfs {

bool is_pruned(const PrunedNames& pruned_names, const std::string& name) {
  const auto is_match = [&](const std::string& pattern) {
    return fnmatch(pattern.c_str(), name.c_str(), 0) == 0;
  };
  return !pruned_names.empty() && std::ranges::all_of(pruned_names, [&](const auto& patterns) {
    return std::ranges::any_of(patterns, is_match);
  });
}

}  // namespace tgfs
