#include "tgfsd/session_end.h"

#include <poll.h>

#include "runtime/client_protocol/channel.h"
#include "runtime/session/mount_table.h"

namespace tgfs {

Status request_session_end(FileDescriptor stream) {
  constexpr int kPollMilliseconds = 100;
  std::optional<Status> status;
  client_protocol::Channel channel(std::move(stream), nullptr, /*is_mount=*/false);
  channel.start_call(client_protocol::ShutDownRequest{StopPolicy::kResumeProven}, {kSessionEndTimeout},
                     [&](const Result<ShutdownReport>& report) { status = report.map([](const auto&) {}); });
  while (!status) {
    pollfd request{channel.get_descriptor(), POLLIN};
    poll(&request, 1, kPollMilliseconds);
    channel.advance();
  }
  return *status;
}

void clear_ended_session(const SessionDirectory& session) {
  if (session.has_launch_lock_file()) return;
  const auto lock = session.acquire_launch_lock({});
  if (lock && session.has_same_session() && end_mounts(session)) session.clear_state();
}

}  // namespace tgfs
