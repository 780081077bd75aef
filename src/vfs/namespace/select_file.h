// `groups/NAME/select`: takes the line that fixes a named group's membership.
#pragma once

#include "vfs/namespace/named_group.h"

namespace tgfs {

// The line may span writes. It ends at a newline, or when the descriptor is closed.
OpenFilePointer create_select_file(std::shared_ptr<NamedGroup> group);

// Returns `line` with a newline, or nothing if it is empty.
Chunks make_line_content(const std::string& line);

}  // namespace tgfs
