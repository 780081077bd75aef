// Fixes a group's membership in one trip through the tree, and applies the quorum.
#pragma once

#include "protocol/front_end/group_service.h"
#include "protocol/front_end/membership.h"
#include "protocol/overlay/coordinator.h"

namespace tgfs {

struct OpenedGroup {
  uint64_t id = 0;  // The receiver passes it to Coordinator::remove_group when the group is closed.
  Membership membership;
};

void start_open(Coordinator& coordinator, const Path& path, OpenMode mode, Callback<OpenedGroup> on_done);

}  // namespace tgfs
