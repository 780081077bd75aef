// The forms of `tgfs cp`.
#pragma once

#include "tgfs/file_tools/selection.h"

namespace tgfs::tools {

struct CopyArguments {
  Selection selection{.timeout = "60s"};  // The last write waits until each node has flushed the file.
  std::string source;
  std::string destination;
  bool is_recursive = false;
  bool is_gather = false;
};

// Copies the local directory `source` to every node.
Result<ExitStatus> copy_tree(client::Session& session, const CopyArguments& arguments);
// Copies each node's `source` into the local directory `destination`/NODE.
Result<ExitStatus> gather_files(client::Session& session, const CopyArguments& arguments);

}  // namespace tgfs::tools
