// The front end as a process: its saved state, its client socket and its mount.
#pragma once

#include "tgfsd/options.h"
#include "tgfsd/process_setup.h"
#include "tgfsd/shared_journal.h"
#include "vfs/socket/client_server.h"

namespace tgfs {

enum class FrontEndPhase : uint8_t { kStarting, kServing, kExiting };

// In memory that a front end shares with its supervisor.
struct FrontEndActivity {
  std::atomic<FrontEndPhase> phase;
  std::atomic<uint64_t> heartbeat_count;
};

// What a supervisor gives each of its front ends.
struct Supervision {
  const ClientListener& listener;
  const JournalStorage& journal;
  FrontEndActivity& activity;
  std::string restart_cause;  // Empty for the first one.
};

// After a signal the saved state remains, so the next front end takes the session's daemons back. Without
// `supervision`, the front end has its own socket and mount.
Status run_front_end(const DaemonOptions& options, Startup& startup,
                     const Supervision* supervision = nullptr);

}  // namespace tgfs
