// The pipes and sockets of a node's processes, and who holds their ends.
#pragma once

#include <map>
#include <memory>
#include <mutex>

#include "base/evidence/evidence.h"
#include "provider/process/evidence/sockets.h"
#include "provider/process/identity/scanner.h"

namespace tgfs::process {

struct Descriptor {
  pid_t pid = 0;
  int number = 0;

  // `directory` is `fd` or `fdinfo`.
  std::string get_path(std::string_view directory) const {
    return fmt::format("/proc/{}/{}/{}", pid, directory, number);
  }
};

// By the link in /proc: a path, `pipe:[INODE]`, `socket:[INODE]` or `anon_inode:TYPE`.
using DescriptorTable = std::multimap<std::string, Descriptor>;

// Does not wait for the file system of a descriptor.
DescriptorTable list_descriptors(pid_t pid);
// Of all processes of the current user.
DescriptorTable list_all_descriptors();

// Returns what the process `other_pid` is to the process `own_pid`.
evidence::Peer find_relation(const ProcessSnapshot& processes, pid_t own_pid, pid_t other_pid);

// Shares one scan among the members of a group read. Thread-safe.
template <typename Value>
class SharedScan {
 public:
  // Calls `scan` unless the previous call started at or after `start_time`.
  std::shared_ptr<const Value> get_result(TimePoint start_time, absl::FunctionRef<Value()> scan) {
    const std::lock_guard lock(mutex_);
    if (scan_time_ < start_time) {
      scan_time_ = Clock::now();
      result_ = std::make_shared<const Value>(scan());
    }
    return result_;
  }

 private:
  std::mutex mutex_;
  std::shared_ptr<const Value> result_;
  TimePoint scan_time_;
};

// Each scan runs only if a member needs it.
struct ChannelScanner {
  SharedScan<SocketTable> sockets;
  SharedScan<DescriptorTable> descriptors;
  SharedScan<Result<SnapshotPointer>> processes;
};

}  // namespace tgfs::process
