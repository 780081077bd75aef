// The hosts of a diagnosis's suspects.
#pragma once

#include "tgfs/stacks/report.h"

namespace tgfs::stacks {

// Sets the hosts of `report.diagnosis`. `file` is a group of the report's ranks. Reads nothing from any node.
void find_suspect_hosts(client::File& file, Report& report);

}  // namespace tgfs::stacks
