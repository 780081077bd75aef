// The debug registers of all threads of one process, and their hits. Takes no mutex.
#pragma once

#include <map>
#include <set>

#include "provider/process/breakpoints/hardware_breakpoint.h"
#include "provider/process/breakpoints/hit_state.h"
#include "provider/process/process.h"

namespace tgfs::process {

// A killed process closes its descriptors in ascending or descending order, and a breakpoint that outlasted
// the last SIGCONT would stop its process for good. So the breakpoints lie between two sets of pipes.
std::pair<int, int> get_breakpoint_descriptors();

struct Hit {
  pid_t thread_id = 0;
  uint64_t address = 0;
  TimePoint time;
  uint64_t first_argument = 0;
  Duration cpu_time{};  // That the thread had used.
};

HitState read_hit_state(const Process& process, const Hit& hit);

class RegisterSet {
 public:
  // `epoll_descriptor` gets an event with `key` at each hit, and at the exit or execve of a thread.
  RegisterSet(const Process& process, int epoll_descriptor, uint64_t key)
      : process_(process), epoll_descriptor_(epoll_descriptor), key_(key) {}

  // Gives each thread a register for each of `addresses`, and no other. `prepare_hit` precedes the enabling
  // of new ones. Returns ENOEXEC, and enables none, if the process has called execve since it had no
  // addresses.
  Status update_registers(const std::set<uint64_t>& addresses, absl::FunctionRef<void()> prepare_hit);
  bool is_empty() const { return registers_.empty(); }
  // Returns each thread's last hit, also of a removed register, until the caller erases it.
  std::map<pid_t, Hit>& collect_hits();
  // Whether a thread has a hit, or the process may have called execve.
  bool needs_update();
  bool has_hits() const { return !hits_.empty(); }

 private:
  using Site = std::pair<pid_t, uint64_t>;  // A thread and an address.

  void collect_hit(const Site& site, HardwareBreakpoint& hardware);
  void remove_registers(absl::FunctionRef<bool(const Site&)> should_remove);
  bool has_main_register_ended() const;
  bool has_executed();

  const Process& process_;
  const int epoll_descriptor_;
  const uint64_t key_;
  std::map<Site, HardwareBreakpoint> registers_;
  std::map<pid_t, Hit> hits_;
  bool has_main_thread_ended_ = false;  // By its exit or any thread's execve.
};

}  // namespace tgfs::process
