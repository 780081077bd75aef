// An open whose selector is too long for every node.
#pragma once

#include "protocol/front_end/selector_split.h"
#include "protocol/overlay/coordinator.h"

namespace tgfs {

// Runs `open` after another round trip, which finds the names of the long selector that each node has.
void start_split_open(Coordinator& coordinator, SelectorSplitter splitter, Exchange open);

}  // namespace tgfs
