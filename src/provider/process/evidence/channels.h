// The pipes and sockets of a node's processes, and who holds their ends.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "base/common/time.h"
#include "provider/process/evidence/sockets.h"
#include "provider/process/process.h"

namespace tgfs::process {

// An open descriptor.
struct OpenFile {
  std::string target;  // Its link in /proc: a path, `pipe:[INODE]`, `socket:[INODE]` or `anon_inode:TYPE`.
  mode_t access = 0;   // S_IRUSR, S_IWUSR or both.

  std::optional<uint64_t> get_socket_inode() const;
};

// `link_path` is that of a descriptor under /proc. Does not wait for the descriptor's file system.
std::optional<OpenFile> read_open_file(const std::string& link_path);

struct ChannelTable {
  struct Holder {
    pid_t pid = 0;
    int descriptor = 0;
    mode_t access = 0;
  };

  SocketTable sockets;
  std::multimap<std::string, Holder> holders;  // By OpenFile::target, for the current user's processes.
  std::map<pid_t, uint64_t> byte_counts;       // Through TCP, by process.
};

// Shares one scan among the members of a group read. Thread-safe.
class ChannelScanner {
 public:
  std::shared_ptr<const ChannelTable> get_recent_table();

 private:
  std::mutex mutex_;
  std::shared_ptr<const ChannelTable> table_;
  TimePoint expiry_time_;
};

}  // namespace tgfs::process
