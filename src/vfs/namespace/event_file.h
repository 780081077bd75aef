// An open group of `events`. See docs/events.md.
#pragma once

#include "vfs/namespace/scoped_group.h"

namespace tgfs {

// Each read at offset 0 returns the next result. On the mount, the file is a stream of the results that are
// not quiet, which ends with the exit of the last member.
OpenFilePointer create_event_file(ScopedGroup group);

}  // namespace tgfs
