// The kernel splits a large write into requests, sends each only after the previous one has succeeded, and
// turns a later one's error into a short count. So the first request writes the whole call, from its caller's
// memory, and the later ones are only confirmed.
#pragma once

#include "vfs/fuse/caller_buffer.h"
#include "vfs/fuse/request.h"

namespace tgfs::fuse {

// Call this first for each write request of the handle `key`. Returns how many of its bytes are already
// written.
uint64_t take_written_size(fuse_req_t request, uint64_t key, uint64_t position, uint64_t size);

// Writes `data`, which the kernel has at `position`, at the offset `start` of the members. Adds the rest of
// `call` if that is known.
void write_whole_call(fuse_req_t request, uint64_t key, std::string_view data, uint64_t position,
                      uint64_t start, const SystemCall& call, Callback<void> on_done);

}  // namespace tgfs::fuse
