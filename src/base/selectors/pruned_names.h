// The names that a view has removed from a directory.
#pragma once

#include <string>
#include <vector>

namespace tgfs {

// For each tree that is merged into the directory, its fnmatch patterns. Empty if no tree is pruned.
using PrunedNames = std::vector<std::vector<std::string>>;

// Whether every tree has a pattern that matches `name`.
bool is_pruned(const PrunedNames& pruned_names, const std::string& name);

}  // namespace tgfs
