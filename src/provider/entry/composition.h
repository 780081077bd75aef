// The five operations that compose trees. Each returns a live view: nothing is copied or looked up until the
// result is used, and files and untouched directories are the operands' own entries.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "provider/entry/entry.h"

namespace tgfs {

// Literal names, outermost first.
using TreePath = std::vector<std::string>;

// Follows `path` from `tree`.
Result<EntryPointer> find_descendant(EntryPointer tree, std::span<const std::string> path, Blocking blocking);

// subtree: the directory at `path`. It is empty while `tree` has nothing there. If `path` names a file, it
// is a directory with only that file.
EntryPointer select_subtree(EntryPointer tree, TreePath path);

// prune: `tree` without what `pattern` matches. Its components are shell patterns (fnmatch); it is not empty.
EntryPointer prune_tree(EntryPointer tree, TreePath pattern);

// extend: a tree that has `tree` at `prefix`, and nothing else.
EntryPointer extend_tree(EntryPointer tree, const TreePath& prefix);

// graft: `tree` with `branch` at `path`, instead of whatever was there. `path` is not empty.
EntryPointer graft_tree(EntryPointer tree, EntryPointer branch, const TreePath& path);

// merge: the union of the directories `trees`. Directories of one name are merged in turn. For a name that
// is a file in some tree, the first tree that has the name decides its type, and the first file is taken.
EntryPointer merge_trees(std::vector<EntryPointer> trees);

}  // namespace tgfs
