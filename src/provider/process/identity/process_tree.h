// What is known about each process. The choice of ranks is a function of this and of its previous result.
#pragma once

#include <map>
#include <memory>

#include "provider/process/identity/launchers.h"
#include "provider/process/process.h"

namespace tgfs::process {

// Whether the process's memory, which holds its variables, could be read.
enum class Access : uint8_t {
  kReadable,
  kNotDumpable,
  kHidden,  // It is not dumpable, and the mount option `hidepid` of /proc denies all of its files.
  kBlocked,
  kExiting,
  kOtherUser,
};

enum class ProgramKind : uint8_t {
  kOther,
  kWrapper,  // Runs another program as its child, like a shell or `time`.
  kUtility,  // Runs beside a program, like `tee`.
};

enum class CommunicationLibrary : uint8_t { kNone, kMpi, kOther };

struct ProcessInfo {
  pid_t pid = 0;
  uint64_t inode = 0;  // Of /proc/PID. A later process with this PID has another.
  ProcessStat stat;
  Access access = Access::kBlocked;
  std::vector<std::string> arguments;
  uint64_t signature = 0;  // Equal for command lines that differ only in numbers.
  ProgramKind kind = ProgramKind::kOther;
  std::optional<LauncherProgram> launcher;
  bool is_started_by_bootloader = false;  // Its initial variables are from the bootloader of PyInstaller.
  // These stay when the process overwrites its variables or becomes unreadable.
  std::vector<RankClaim> initial_claims;  // From the variables that the program started with.
  std::vector<RankClaim> added_claims;    // From those that it has set since.
  std::string slurm_job;
  std::map<Launcher, RangeSet> local_ranks;  // See EnvironmentClaims.
  CommunicationLibrary library = CommunicationLibrary::kNone;
  // False only if its code imports no function that awaits a child, so that it cannot be a wrapper.
  bool can_await_child = true;
  uint64_t imports_virtual_bytes = 0;  // `stat.virtual_bytes` at the last search for such a function.
  uint64_t network_namespace = 0;
  // /proc/PID/pagemap of a launcher or a process with claims, if readable. It stays bound to one address
  // space.
  std::shared_ptr<const FileDescriptor> address_space;
  uint64_t environ_address = 0;              // Of libc's `environ`; 0 if unknown.
  std::vector<uint64_t> variable_addresses;  // The array that `environ` pointed to.
  uint64_t searched_virtual_bytes = 0;       // `stat.virtual_bytes` at the last search for `library`.
  // A rank that only a framework states is searched for twice after each change of this digest of `stat`.
  uint64_t framework_search_key = 0;
  uint32_t framework_search_count = 0;
  uint32_t spawned_group_number = 0;  // 0 if unknown.

  uint64_t get_key() const { return make_process_key(pid, stat); }
  bool has_claims() const { return !initial_claims.empty() || !added_claims.empty(); }
  bool lacks_spawned_group_number() const {
    return spawned_group_number == 0 && !initial_claims.empty() &&
           !initial_claims.front().spawn_node_name.empty();
  }
  // Whether it runs its parent's code, after a fork or in Python's `multiprocessing` or joblib.
  bool is_worker() const;
  bool is_not_dumpable() const { return access == Access::kNotDumpable || access == Access::kHidden; }
  // Whether an exec or an exit has released `address_space`. Takes no lock of the process.
  bool is_address_space_released() const;
};

using ProcessInfoPointer = std::shared_ptr<const ProcessInfo>;

// The current user's processes and their ancestors.
class ProcessTree {
 public:
  using Processes = std::vector<const ProcessInfo*>;

  explicit ProcessTree(std::vector<ProcessInfoPointer> processes);

  // In the order of their start, as are all lists of processes.
  const std::vector<ProcessInfoPointer>& get_processes() const { return processes_; }
  // Each returns null if the tree has no such process.
  const ProcessInfo* find_process(pid_t pid) const;
  const ProcessInfo* find_by_key(uint64_t process_key) const;
  const ProcessInfo* find_parent(const ProcessInfo& process) const { return nodes_.at(process.pid).parent; }
  bool is_ancestor(const ProcessInfo& ancestor, const ProcessInfo& process) const;
  const Processes& get_children(pid_t pid) const;
  Processes list_descendants(pid_t pid) const;

 private:
  struct Node {
    const ProcessInfo* process = nullptr;
    const ProcessInfo* parent = nullptr;
    Processes children;
  };

  std::vector<ProcessInfoPointer> processes_;
  std::map<pid_t, Node> nodes_;
};

}  // namespace tgfs::process
