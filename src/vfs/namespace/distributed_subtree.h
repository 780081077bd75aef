// `nodes/`, `jobs/` and `views/`: the part of the namespace that the nodes hold.
#pragma once

#include "vfs/namespace/scoped_group.h"

namespace tgfs {

std::unique_ptr<Subtree> create_distributed_subtree(const std::shared_ptr<FileContext>& context);

}  // namespace tgfs
