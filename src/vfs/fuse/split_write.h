// The kernel splits a large write into requests, sends each only after the previous one has succeeded, and
// turns a later one's error into a short count. So the first request writes the whole call, from its caller's
// memory, and the later ones are only confirmed.
#pragma once

#include "vfs/fuse/caller_buffer.h"
#include "vfs/fuse/request.h"

namespace tgfs::fuse {

// Call this first for a write request at `position` while SplitWrite::written_size is not 0. A page fault can
// end a call before the bytes that are already written. The next call of that process may repeat them or
// follow them, so it fails.
void check_written_call(fuse_req_t request, const fuse_file_info& info, uint64_t position,
                        const Callback<void>& on_done);

// Call this for each write request. Returns how many of its bytes are already written.
uint64_t take_written_size(fuse_req_t request, const fuse_file_info& info, uint64_t position, uint64_t size);

// Writes `data`, which the kernel has at `position`, at the offset `start` of the members. Adds the rest of
// `call` if that is known, for which `data` needs an owner.
void write_whole_call(fuse_req_t request, uint64_t key, const Bytes& data, uint64_t position, uint64_t start,
                      const SystemCall& call, Callback<void> on_done);

}  // namespace tgfs::fuse
