// The front end as a process: its saved state, its client socket and its mount.
#pragma once

#include "protocol/overlay/messages.h"
#include "runtime/session/session_directory.h"
#include "tgfsd/options.h"
#include "tgfsd/process_setup.h"
#include "tgfsd/shared_journal.h"
#include "vfs/socket/client_server.h"

namespace tgfs {

// Of a front end or a standby. With the last two, the supervisor's next child has the other role.
enum class FrontEndPhase : uint8_t { kStarting, kServing, kExiting, kSteppingDown, kTakingOver };

// In memory that a front end shares with its supervisor.
struct FrontEndActivity {
  std::atomic<FrontEndPhase> phase;
  std::atomic<uint64_t> heartbeat_count;
  std::atomic<uint64_t> local_epoch;    // As SavedState::kEpoch, which a full disk keeps from growing.
  std::atomic<bool> has_session_ended;  // By `tgfs down` on either host, or by a directory's deletion.
  std::array<char, 256> successor;      // With kSteppingDown, it starts with an encoded ContactReport.
};

// What a supervisor gives each of its front ends.
struct Supervision {
  const ClientListener& listener;
  const JournalStorage& journal;
  const JournalStorage& host_journal;  // See StandbyClients.
  FrontEndActivity& activity;
  bool is_launch_directory = false;        // Its deletion ends the session, even while it has the standby.
  std::string restart_cause;               // Empty for the first one.
  std::optional<ContactReport> successor;  // Of the latest front end, if that has stepped down.
  bool is_takeover = false;                // The predecessor was a standby.
};

// Writes nothing if the directory has `address`, so that a successor starts on a full disk.
Status save_address(const SessionDirectory& session, const std::string& address);

// Enters kServing, and shows the supervisor that `loop` runs, until the result is destroyed.
std::shared_ptr<void> start_heartbeat(EventLoop& loop, const Supervision& supervision);

// After a signal the saved state remains, so the next front end takes the session's daemons back. Without
// `supervision`, the front end has its own socket and mount.
Status run_front_end(const DaemonOptions& options, Startup& startup,
                     const Supervision* supervision = nullptr);

}  // namespace tgfs
