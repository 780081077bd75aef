// Fixes a group's membership in one round trip through the tree, and applies the quorum.
#pragma once

#include "protocol/front_end/first_read.h"
#include "protocol/front_end/group_service.h"
#include "protocol/front_end/job_history.h"
#include "protocol/front_end/job_locator.h"
#include "protocol/front_end/membership_cache.h"
#include "protocol/overlay/coordinator.h"

namespace tgfs {

struct OpenedGroup {
  uint64_t id = 0;  // The receiver passes it to Coordinator::remove_group when the group is closed.
  Membership membership;
  WriteAccess write_access = WriteAccess::kNone;
  bool is_exclusive = true;  // See OpenRecord.
};

struct OpenParameters {
  const Path& path;
  // Empty for a lookup or listing, whose members are files or directories, and which has no quorum.
  std::optional<OpenMode> mode;
  std::shared_ptr<FirstRead> first_read;  // If set, the open carries it and adds its results.
  std::shared_ptr<MemoryBudget> budget;
  std::shared_ptr<MemoryBudget> fallback_budget;  // If set, takes what `budget` refuses.
  JobLocator* locator = nullptr;                  // If set, an open for reading may ask only some nodes.
  MembershipCache* cache = nullptr;
  bool is_batch = false;  // `where` then does not await stuck members, which only some calls may select.
};

void start_open(Coordinator& coordinator, JobHistory& history, const OpenParameters& parameters,
                Callback<OpenedGroup> on_done);

}  // namespace tgfs
