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
  bool reads_socket_timeouts = false;

  auto get_sockets() const { return channels.sockets.get_result(min_scan_time, read_socket_table); }
  Result<SnapshotPointer> get_processes() const {
    return *channels.processes.get_result(min_scan_time, [&] { return scanner.scan_processes(); });
  }
  evidence::Peer find_peer(pid_t own_pid, pid_t other_pid) const {
    const auto processes = get_processes();
    return processes ? find_relation(**processes, own_pid, other_pid) : evidence::Peer();
  }
};

// SO_RCVTIMEO or SO_SNDTIMEO of a socket. For a terminal, the former stands for VTIME.
struct SocketOption {
  int descriptor = 0;
  std::string link;  // As in DescriptorTable.
  int name = 0;

  bool operator==(const SocketOption&) const = default;
};

struct MeasuredWait : evidence::Wait {
  uint64_t byte_count = 0;  // That the awaited TCP sockets have carried, and that the awaited files hold.
  bool has_unknown_count = false;             // The kernel does not report on one of those sockets.
  bool has_unknown_timeout = false;           // The wait may have a timeout other than `timeout_ms`.
  bool is_guessed = false;                    // The thread may be in another call.
  std::optional<SocketOption> socket_option;  // The timeout of the call, if it has not been read.
  uint64_t flushed_byte_count = 0;  // That the node has written back, if the call waits for a writeback.
  uint64_t queued_byte_count = 0;   // That the peers of the awaited Unix sockets have not read.
  bool has_outside_peer = false;    // As in evidence::Thread.
};

// A wait for more descriptors has an unknown timeout.
inline constexpr size_t kMaxDescriptorCount = 16384;

// Describes the descriptor that is most likely to be the reason for the wait. Expands epoll descriptors.
// Descriptors are read through `thread_id`, because a main thread that has exited has none.
MeasuredWait describe_descriptors(const Process& process, pid_t thread_id, std::vector<int> numbers,
                                  const EvidenceSources& sources);
// For a thread in `flock` or `fcntl`.
evidence::Wait describe_file_lock(const Process& process, pid_t thread_id, int number, bool is_ofd_lock,
                                  const EvidenceSources& sources);
// Returns the descriptor's link, as in DescriptorTable.
std::string read_descriptor_link(const Process& process, pid_t thread_id, int number);

}  // namespace tgfs::process
