// What a thread waits for when it waits for descriptors.
#pragma once

#include <functional>
#include <span>
#include <utility>

#include "base/evidence/evidence.h"
#include "provider/process/evidence/channels.h"

namespace tgfs::process {

// Returns the relation of a process to the one that is examined.
using PeerResolver = std::function<evidence::Peer(pid_t)>;

class DescriptorInspector {
 public:
  // The arguments outlive it.
  DescriptorInspector(const Process& process, ChannelScanner& channels, const PeerResolver& resolve_peer)
      : process_(process), channels_(channels), resolve_peer_(resolve_peer) {}

  // Describes the descriptor that is most likely to be the reason for the wait. Expands epoll descriptors.
  evidence::Wait describe_descriptors(std::span<const int> descriptors);
  // For a thread in `flock` or `fcntl`.
  evidence::Wait describe_file_lock(int descriptor) const;

  // Returns the bytes that the TCP sockets have carried and that the files hold, of the descriptors that were
  // described since the last call.
  uint64_t take_byte_count() { return std::exchange(byte_count_, 0); }

 private:
  evidence::Wait describe_descriptor(int descriptor);
  evidence::Wait describe_socket(uint64_t inode);
  // Returns the closest relation among the holders of `target` with exactly `access`.
  evidence::Peer find_holder(const std::string& target, mode_t access) const;
  std::vector<int> list_epoll_targets(int descriptor) const;
  std::string get_link_path(int descriptor) const;

  const Process& process_;
  ChannelScanner& channels_;
  const PeerResolver& resolve_peer_;
  uint64_t byte_count_ = 0;
};

}  // namespace tgfs::process
