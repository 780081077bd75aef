// The socket of the tracing anchor.
//
// With Yama's ptrace_scope 1, a process can name one other process, which then may trace it, as may that
// one's descendants. A node server does not exist when the job starts. So the ranks name the anchor, a
// process for each user and host that starts nothing but node servers.
#pragma once

#include <optional>
#include <vector>

#include "base/common/codec.h"
#include "base/common/file_descriptor.h"

namespace tgfs::process {

// The only request of a connection. The anchor replies with an int: its PID (0 in earlier releases) at once
// to a rank, and the wait status of a node server at its exit. It sends SIGTERM to a node server whose
// connection ends.
struct AnchorRequest {
  std::vector<std::string> arguments;  // Of tgfsd, without its name. Empty for a rank.
  std::vector<std::string> environment;
  std::string working_directory;
  TGFS_FIELDS(arguments, environment, working_directory)
};

struct AnchorPeer {
  FileDescriptor connection;
  pid_t pid = 0;
};

// Listens on a random address, because another user could occupy a known one. Returns EAGAIN if another
// process of this user listens too, so at most one of concurrent calls succeeds. The anchor must call listen
// again, since a peer gets the PID of the last caller.
Result<FileDescriptor> bind_anchor_socket();
// Both fail for a peer of another user or outside this PID namespace.
Result<AnchorPeer> connect_to_anchor();
Result<AnchorPeer> accept_anchor_client(int listener);

// The sender's standard streams go with a request for a node server.
Status send_anchor_request(const AnchorPeer& anchor, const AnchorRequest& request);
Result<AnchorRequest> receive_anchor_request(const AnchorPeer& client,
                                             std::array<FileDescriptor, 3>& streams);

void send_anchor_reply(const AnchorPeer& client, int value);
// Returns nothing if the anchor has exited.
std::optional<int> receive_anchor_reply(const AnchorPeer& anchor);

}  // namespace tgfs::process
