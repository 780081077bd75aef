// The child process that owns a node server's hardware breakpoints, and records each hit as a lease. So a hit
// ends like any lease, also if the node server is paused or dead. See journal/breakpoints.md.
#pragma once

#include "provider/process/breakpoints/breakpoint.h"
#include "provider/process/stop_watchdog.h"

namespace tgfs::process {

struct HolderRequest {
  uint64_t number = 0;
  uint64_t process_key = 0;
  uint64_t process_inode = 0;
  std::string path;  // As in TableRequest.
  // Without sites, clears those that have its location and its name, unless these are empty.
  Breakpoint breakpoint;

  TGFS_FIELDS(number, process_key, process_inode, path, breakpoint)
};

struct HolderResponse {
  uint64_t number = 0;
  std::optional<Error> error;

  TGFS_FIELDS(number, error)
};

// See EventMonitor::HitCheck. It arrives on the socket of reports.
struct HitCheckRequest {
  uint64_t process_key = 0;
  uint64_t change_count = 0;
};

// Follows each change.
struct HolderReport {
  uint64_t process_key = 0;
  uint64_t process_inode = 0;
  bool has_breakpoints = false;
  uint32_t marked_thread_id = 0;             // Has the marker of the stop of `hit_texts`.
  std::vector<std::string> hit_texts;        // The events of the breakpoints that now hold the process.
  std::vector<std::string> ended_locations;  // Without a request.
  bool has_canceled_hit = false;
  std::optional<uint64_t> checked_change_count;  // Of a HitCheckRequest. Each earlier hit has been reported.

  TGFS_FIELDS(process_key, process_inode, has_breakpoints, marked_thread_id, hit_texts, ended_locations,
              has_canceled_hit, checked_change_count)
};

// Both are SOCK_SEQPACKET sockets.
inline constexpr int kHolderRequestDescriptor = 3;
inline constexpr int kHolderReportDescriptor = 4;
inline constexpr size_t kMaxHolderMessageBytes = 64 << 10;

// Drops the message if the socket is full.
void send_holder_message(int socket, std::string_view bytes);

// Runs in a forked child, until the node server exits or closes the socket of requests.
[[noreturn]] void run_breakpoint_holder(const StopHolder& server, pid_t server_pid);

}  // namespace tgfs::process
