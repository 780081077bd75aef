// What a thread waits for when it waits for descriptors.
#pragma once

#include "provider/process/capture/target.h"
#include "provider/process/evidence/channels.h"

namespace tgfs::process {

// What one read of `wait`, `progress` or `evidence` needs of a provider. The members outlive it.
struct EvidenceSources {
  ProcessScanner& scanner;
  ModuleCache& modules;
  ChannelScanner& channels;
  TimePoint read_time = Clock::now();
  TimePoint min_scan_time = read_time - std::chrono::milliseconds(100);
  bool finds_holders = true;

  auto get_sockets() const { return channels.sockets.get_result(min_scan_time, read_socket_table); }
  Result<SnapshotPointer> get_processes() const {
    return *channels.processes.get_result(min_scan_time, [&] { return scanner.scan_processes(); });
  }
  evidence::Peer find_peer(pid_t own_pid, pid_t other_pid) const {
    const auto processes = get_processes();
    return processes ? find_relation(**processes, own_pid, other_pid) : evidence::Peer();
  }
};

struct MeasuredWait : evidence::Wait {
  uint64_t byte_count = 0;  // That the awaited TCP sockets have carried, and that the awaited files hold.
  uint64_t queued_byte_count = 0;  // That the peers of the awaited Unix sockets have not read.
  bool is_private_futex = false;   // No other process can wake it.
};

// Describes the descriptor that is most likely to be the reason for the wait. Expands epoll descriptors.
// Descriptors are read through `thread_id`, because a main thread that has exited has none.
MeasuredWait describe_descriptors(const Process& process, pid_t thread_id, std::vector<int> numbers,
                                  const EvidenceSources& sources);
// For a thread in `flock` or `fcntl`.
evidence::Wait describe_file_lock(const Process& process, pid_t thread_id, int number, bool is_ofd_lock,
                                  const EvidenceSources& sources);

}  // namespace tgfs::process
