// A relay or a node server wakes with cold caches, because other processes have used its core. It therefore
// keeps the objects of its event loop together, and prefetches them at each wakeup instead of missing them
// one after another. See journal/working-set.md.
#pragma once

#include "base/common/daemon_info.h"

namespace tgfs {

// From now on, operator new serves the calling thread from a CompactHeap while that has room. Only one thread
// of a process may call it.
void enable_compact_heap(Role role);

// Prefetches the compact heap and the page table entries of the hot functions. After enable_compact_heap,
// only its thread may call it.
void prefetch_working_set();

}  // namespace tgfs
