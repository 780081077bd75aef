// Views: trees that the user composes from each node's own tree, in a TOML file (docs/files.md).
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/common/error.h"
#include "provider/entry/composition.h"
#include "provider/exports/exports.h"

namespace tgfs {

// The operations apply to a node's own tree in the order of the members.
struct ViewSource {
  TreePath subtree;
  std::vector<TreePath> prune;
  TreePath extend;
  TreePath graft;  // Where this source replaces what the earlier sources have. Empty: it is merged with them.
};

struct View {
  std::string name;
  std::vector<ViewSource> sources;
};

// Parses the text of a views file. A source below `files/` must name one of `exports`. Returns EINVAL with
// the line and the cause.
Result<std::vector<View>> parse_views(std::string_view toml_text, std::span<const Export> exports);

// Reads and validates the file of `--views FILE`. Returns its text, for hosts that do not have the file.
Result<std::string> read_views_file(const std::string& path, std::span<const Export> exports);

// Returns the directory `views/NAME` of the node whose own tree is `node_tree`.
EntryPointer build_view(const View& view, const EntryPointer& node_tree);

}  // namespace tgfs
