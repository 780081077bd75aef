// Replaces a file on every node, through `upload/`.
#pragma once

#include <sys/stat.h>

#include "tgfs/file_tools/copy_progress.h"
#include "tgfs/file_tools/group_report.h"

namespace tgfs::tools {

// The writes that a copy has in flight, so that every level of the tree and the disks work at the same time.
inline constexpr size_t kUploadConcurrency = 4;
// A smaller file gains less from that than the further opens cost.
inline constexpr uint64_t kMinPipelinedBytes = uint64_t{4} << 20;

struct LocalFile {
  std::string path;
  struct stat status {};
};

// `group` is an open of `path`. Returns the report of the last write, in which exactly the `ok` nodes are
// known to have the new file.
Result<GroupReport> upload_file(client::Session& session, const std::string& path, client::File& group,
                                const LocalFile& source, CopyProgress& progress);

}  // namespace tgfs::tools
