// Completes a result that exceeded `max_bytes`, with further reads.
#pragma once

#include <functional>
#include <string>

#include "tgfs/file_tools/group_report.h"

namespace tgfs::tools {

// Reads the members of `report` that are `omitted` through the path that `make_path` returns for their set,
// and adds their outcomes and classes. A content can then be in several classes. Members stay `omitted` if
// such a read fails, or after 8 reads in all, which bounds the caller's memory.
GroupReport read_omitted_members(client::Session& session, GroupReport report,
                                 const std::function<std::string(const std::string& members)>& make_path);

}  // namespace tgfs::tools
