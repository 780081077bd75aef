// The meaning of a client's ChangeRequest for an open file.
#pragma once

#include "runtime/client_protocol/messages.h"
#include "runtime/transport/event_loop.h"
#include "vfs/namespace/open_file.h"

namespace tgfs {

// `flags` are those of the open.
client_protocol::FileTraits describe_file(OpenFile& file, int flags);

// Whether the change may take several operations, each with its own timeout.
bool has_several_operations(OpenFile& file, const client_protocol::ChangeRequest& request);

// Returns the size for ChangeKind::kQuerySize, and otherwise 0.
void apply_change(OpenFile& file, const client_protocol::ChangeRequest& request, Callback<uint64_t> on_done);

// Calls MountWriter::end_session of `files`. `on_done` waits for a running commit until its timeout, and
// otherwise at most a second, so that a hung file system keeps no job stopped.
void commit_finished_appends(EventLoop& loop, std::span<const OpenFilePointer> files,
                             std::function<void()> on_done);

}  // namespace tgfs
