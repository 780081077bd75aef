// Pins the files of a named group's members on their nodes, in one round trip through the tree.
#pragma once

#include "protocol/front_end/group_service.h"
#include "protocol/front_end/job_history.h"
#include "protocol/front_end/membership.h"
#include "protocol/overlay/coordinator.h"

namespace tgfs {

struct PinParameters {
  std::shared_ptr<const Membership> membership;
  PinOperation operation;
  GroupOptions options;
  bool is_group = true;  // Otherwise the open has no report, and fails with its only member.
};

struct PinnedFiles {
  uint64_t group = 0;  // For MemberFiles::file_group. The receiver passes it to Coordinator::remove_group.
  WriteAccess write_access = WriteAccess::kNone;
  std::shared_ptr<const Membership> membership;  // For the later operations.
  std::optional<Error> member_error;             // Of the first member whose file is not pinned.
};

// A member whose file is not pinned fails in each later operation. One whose file belongs to an ambiguous
// rank is missing.
void start_pin(Coordinator& coordinator, JobHistory& history, const PinParameters& parameters,
               Callback<PinnedFiles> on_done);

}  // namespace tgfs
