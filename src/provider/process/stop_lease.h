// Ends the leases that the node server fails to end.
#pragma once

#include <thread>

#include "base/common/event_count.h"
#include "provider/process/stop_hold.h"

namespace tgfs::process {

// While it exists, its hold ends shortly after its expiry, or once this process dies, even by SIGKILL.
// Destruction sends nothing.
using StopLease = std::shared_ptr<const void>;

// Runs a helper process while there are leases, because this process may be paused, or may hang in its exit.
// If both are killed, the kernel sends SIGCONT, unless another session holds the process for longer. Not
// thread-safe. Must outlive its leases.
class LeaseWatchdog {
 public:
  static constexpr Duration kCheckInterval = std::chrono::milliseconds(20);

  LeaseWatchdog() = default;
  LeaseWatchdog(const LeaseWatchdog&) = delete;
  ~LeaseWatchdog();

  // Throws std::system_error if it cannot start its thread.
  Result<StopLease> create_stop_lease(std::shared_ptr<StopHold> hold);

 private:
  struct Lease;
  struct Slot;
  enum class HelperState : uint8_t { kAbsent, kRunning, kFailed };

  void run_helpers(const std::stop_token& stop_token);
  // Runs in the helper, which must not wait for a mutex of this process, nor allocate memory.
  void end_overdue_leases(pid_t server_pid);

  std::atomic<Slot*> first_slot_ = nullptr;     // Of a list that only grows.
  std::atomic<Slot*> examined_slot_ = nullptr;  // The helper's hazard pointer.
  std::atomic<size_t> lease_count_ = 0;
  std::atomic<HelperState> helper_state_ = HelperState::kAbsent;
  EventCount changes_;  // Of whether there are leases.
  std::jthread thread_;
};

}  // namespace tgfs::process
