#include "provider/process/stop_lease.h"

#include <sys/prctl.h>

#include <csignal>

#include "provider/process/helper_process.h"
#include "provider/process/polling.h"

namespace tgfs::process {
namespace {

// After an expiry, the node server has this long to end the lease itself, and to log that.
constexpr Duration kExpiryDelay = std::chrono::milliseconds(250);
constexpr Duration kExternalStopPollInterval = std::chrono::milliseconds(200);
constexpr Duration kHelperStartTimeout = std::chrono::seconds(1);
// Sent at the exit of the helper's parent thread, so also if another thread hangs.
constexpr int kParentDeathSignal = SIGPWR;

}  // namespace

struct LeaseWatchdog::Lease {
  void disarm_pipe() const {
    for (const int descriptor : {pipe.first.get(), pipe.second.get()}) fcntl(descriptor, F_SETOWN, 0);
  }

  void enable_signal(bool is_enabled) const {
    if (std::exchange(is_signal_enabled, is_enabled) == is_enabled) return;
    for (const int descriptor : {pipe.first.get(), pipe.second.get()})
      fcntl(descriptor, F_SETFL, is_enabled ? O_ASYNC : 0);
  }

  bool poll_external_stop() const {
    if (Clock::now() < poll_time + kExternalStopPollInterval) return has_external_stop;
    poll_time = Clock::now();
    return has_external_stop = hold->has_external_stop();
  }

  std::shared_ptr<StopHold> hold;
  DescriptorPair pipe;
  // Only for the helper.
  mutable bool is_signal_enabled = true;
  mutable bool has_external_stop = false;
  mutable TimePoint poll_time = Clock::now();
};

struct LeaseWatchdog::Slot {
  Slot* next = nullptr;
  std::atomic<const Lease*> lease = nullptr;
};

LeaseWatchdog::~LeaseWatchdog() {
  thread_.request_stop();
  changes_.add_event();
  thread_ = {};
  for (Slot* slot = first_slot_; slot != nullptr;) delete std::exchange(slot, slot->next);
}

Result<StopLease> LeaseWatchdog::create_stop_lease(std::shared_ptr<StopHold> hold) {
  auto pipe = create_pipe();
  if (!pipe) return forward_error(pipe);
  if (!thread_.joinable()) thread_ = std::jthread(std::bind_front(&LeaseWatchdog::run_helpers, this));
  Slot* slot = first_slot_;
  while (slot != nullptr && slot->lease != nullptr) slot = slot->next;
  if (slot == nullptr) first_slot_ = slot = new Slot{first_slot_};
  const std::shared_ptr<const Lease> lease(new Lease{std::move(hold), std::move(*pipe)},
                                           [this, slot](const Lease* ended) {
                                             slot->lease = nullptr;
                                             while (examined_slot_ == slot)
                                               std::this_thread::sleep_for(std::chrono::milliseconds(1));
                                             ended->disarm_pipe();
                                             delete ended;
                                             if (--lease_count_ == 0) changes_.add_event();
                                           });
  slot->lease = lease.get();
  if (lease_count_++ == 0) changes_.add_event();
  // This process may be paused right after the caller's SIGSTOP.
  wait_until(kHelperStartTimeout, [this] { return helper_state_ != HelperState::kAbsent; });
  // Closing one end of a pipe signals the owner of the other, and the kernel may close either end first.
  const Process& process = lease->hold->get_process();
  for (const int descriptor : {lease->pipe.first.get(), lease->pipe.second.get()}) {
    if (!process.set_as_signal_owner(descriptor, SIGCONT))
      return errno == ESRCH ? make_exited_error() : make_system_error("cannot create a stop lease");
  }
  return lease;
}

void LeaseWatchdog::run_helpers(const std::stop_token& stop_token) {
  prctl(PR_SET_NAME, kLeaseWatchdogName);
  const pid_t server_pid = getpid();
  for (;;) {
    const uint32_t change_count = changes_.get_count();
    if (stop_token.stop_requested()) return;
    if (lease_count_ > 0) {
      const int error_code =
          run_in_helper_process([&] { end_overdue_leases(server_pid); }, kParentDeathSignal);
      helper_state_ = error_code == 0 ? HelperState::kAbsent : HelperState::kFailed;
    }
    examined_slot_ = nullptr;
    // With leases left, the helper has failed to start or was killed.
    changes_.wait_for_event(change_count, lease_count_ > 0 ? Clock::now() + kExpiryDelay : kNever);
  }
}

void LeaseWatchdog::end_overdue_leases(pid_t server_pid) {
  for (bool is_server_alive = true; is_server_alive;) {
    // In this order, a new lease either keeps this helper or waits for the next one.
    if (lease_count_ == 0) helper_state_ = HelperState::kAbsent;
    if (helper_state_ == HelperState::kAbsent && lease_count_ == 0) return;
    helper_state_ = HelperState::kRunning;
    sigset_t signals;
    sigemptyset(&signals);
    sigaddset(&signals, kParentDeathSignal);
    siginfo_t signal{};
    const timespec timeout{0, std::chrono::nanoseconds(kCheckInterval).count()};
    is_server_alive = sigtimedwait(&signals, &signal, &timeout) < 0 || signal.si_pid != server_pid;
    // The threads of a paused or dead server keep their locks.
    const TimePoint lock_deadline = Clock::now() + kStateLockTimeout;
    for (Slot* slot = first_slot_; slot != nullptr; slot = slot->next) {
      examined_slot_ = slot;
      const Lease* lease = slot->lease;
      if (lease == nullptr || lease->hold->has_ended()) continue;
      lease->enable_signal(!lease->hold->observe_other_holders() && !lease->poll_external_stop());
      if (is_server_alive && lease->hold->get_expiry() > Clock::now() - kExpiryDelay) continue;
      const auto state_lock = lock_stop_state(lease->hold->get_process(), lock_deadline);
      // The holder of that lock may have extended the lease.
      if (is_server_alive && !lease->hold->try_expire(Clock::now())) continue;
      lease->hold->end_hold();
      lease->disarm_pipe();
    }
    examined_slot_ = nullptr;
  }
}

}  // namespace tgfs::process
