// A pinned process.
#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <atomic>
#include <memory>
#include <mutex>
#include <set>

#include "provider/entry/basic_entries.h"
#include "provider/process/polled_file.h"
#include "provider/process/procfs.h"

namespace tgfs::process {

class Process;
using ProcessPointer = std::shared_ptr<const Process>;

// The files of a thread that each read of its stack needs.
enum class ThreadFile : uint8_t { kStatus, kSystemCall, kSchedulerCounters };

// Holds a descriptor of /proc/PID, which is also a pidfd. Files read and signals sent through it never reach
// a later process with the same PID: they fail with ESRCH.
class Process : public std::enable_shared_from_this<Process> {
 public:
  // Returns ESRCH for a missing process or a kernel thread.
  static Result<ProcessPointer> open(pid_t pid);
  // Returns ESRCH unless the PID still belongs to the process with `key`. While /proc/PID has the number
  // `inode`, reads no file of the process, and so cannot block.
  static Result<ProcessPointer> reopen(uint64_t key, uint64_t inode = 0);
  // Cannot block. The result has no key.
  static Result<std::shared_ptr<Process>> open_directory(pid_t pid);

  ~Process();

  pid_t get_pid() const { return pid_; }
  uint64_t get_key() const { return key_; }
  int get_directory() const { return directory_.get(); }
  // Returns a path that resolves to the file `name` of this process.
  std::string get_pinned_path(std::string_view name) const;

  Result<FileDescriptor> open_file(const std::string& name) const;
  Result<std::string> read_file(const std::string& name) const;
  Result<std::string> read_thread_file(pid_t thread_id, std::string_view name) const;
  // Keeps the files of the main thread open, and that of another thread in `polled_file` unless it is null.
  Result<std::string> read_thread_file(pid_t thread_id, ThreadFile file,
                                       PolledFile* polled_file = nullptr) const;
  // The same for as much as fits in `buffer`, without a mutex or an allocation. Empty after an error.
  std::string_view read_thread_file(pid_t thread_id, ThreadFile file, std::span<char> buffer) const;
  // Returns the target of the symbolic link `name`, or an empty string.
  std::string read_link(const std::string& name) const;
  std::string_view read_link(const char* name, std::span<char> buffer) const;
  // Keeps the file open.
  Result<ProcessStat> read_stat() const;
  // Of all threads. Returns 0 after the exit.
  uint64_t read_page_fault_count() const { return read_stat().value_or(ProcessStat()).page_fault_count; }
  // The main thread comes first.
  Result<std::vector<pid_t>> list_threads() const;
  // Allocates no memory.
  bool has_thread(pid_t thread_id) const;
  // False for a zombie.
  bool has_exited() const { return !has_thread(pid_); }
  Status send_signal(int signal_number) const;
  // These two allocate no memory, and set errno if they return false.
  bool try_send_signal(int signal_number) const;
  // Makes the kernel send `signal_number` to the process at each event of `descriptor`.
  bool set_as_signal_owner(int descriptor, int signal_number) const;
  // Whether this is the calling process, or a tgfs daemon of any session.
  bool is_tgfs_daemon() const;
  // The same for a caller that has read ProcessStat::command.
  bool is_tgfs_daemon(std::string_view command) const;
  // Whether the process may see other thread IDs than the calling process does.
  bool is_in_other_pid_namespace() const;
  // A mark tells the node servers of other sessions that reads wake the thread. Async-signal-safe.
  void lock_wakeup_mark(pid_t thread_id, bool is_marked) const;
  // Makes the thread's mark end with this object.
  void adopt_wakeup_mark(pid_t thread_id) const;
  // Ignores the caller's own marks.
  bool has_wakeup_mark(pid_t thread_id) const;

 private:
  const pid_t server_pid_ = getpid();  // A tracer has another PID.
  pid_t pid_ = 0;
  uint64_t key_ = 0;
  FileDescriptor directory_;
  mutable std::mutex mark_mutex_;
  mutable std::set<pid_t> marked_thread_ids_;
  mutable PolledFile stat_file_;
  mutable std::array<PolledFile, 3> main_thread_files_;        // By ThreadFile.
  mutable std::atomic<bool> is_in_own_pid_namespace_ = false;  // Once it is known; it never changes.
};

// Calls `read`, and again while it returns ESRCH although `process` is alive: an execve has then replaced the
// memory or the threads that it was reading.
Result<Bytes> retry_after_exec(const Process& process, absl::FunctionRef<Result<Bytes>()> read);

inline constexpr std::string_view kDaemonCommand = "tgfsd";
// The names of a node server's helper processes. The stops of a tracer end within moments.
inline constexpr const char* kTracerThreadName = "tgfs-tracer";
inline constexpr const char* kLeaseWatchdogName = "tgfs-leases";

// Whether a node server shows `pid`: it belongs to the user, and is no helper process.
bool is_presented_process(pid_t pid);

inline constexpr unsigned kPidBitCount = 22;

// Distinguishes processes that had one PID at different times.
inline uint64_t make_process_key(pid_t pid, const ProcessStat& stat) {
  return stat.start_ticks << kPidBitCount | static_cast<uint64_t>(pid);
}
inline pid_t extract_pid(uint64_t process_key) {
  return static_cast<pid_t>(process_key % (1U << kPidBitCount));
}

}  // namespace tgfs::process
