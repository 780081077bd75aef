// Keeps a daemon's resident memory near what it uses. See journal/memory-budgets.md.
#pragma once

#include <cstdint>

#include "base/common/daemon_info.h"

namespace tgfs {

// Call it before the first thread starts.
void configure_allocator(Role role);

// Lets a thread's arena start with 1 MiB. Beyond its initial size, it grows by one mprotect call for each
// page.
void enlarge_new_arenas();

// For a process that will fork: large temporary buffers then leave no gaps in the heap, whose page tables
// each child would copy.
void map_large_allocations();

// Allocates the free chunks within the heap for ever. A daemon that is forked afterwards then has its objects
// on adjacent pages, as a new process does, and not between the remains of its parent's.
void fill_heap_gaps();

// Returns the allocator's free pages to the kernel if they and `reserved_bytes` could together make the
// process large. Thread-safe.
void trim_allocator(uint64_t reserved_bytes);

}  // namespace tgfs
