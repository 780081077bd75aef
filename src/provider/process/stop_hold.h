// How the node servers of one user and host agree on who keeps a process stopped.
//
// They use locks on the process's directory in /proc, which need no file and end with a crash.
#pragma once

#include "provider/process/process.h"

namespace tgfs::process {

// The holder of lock_stop_state may be paused, so others proceed without the lock after this time.
inline constexpr Duration kStateLockTimeout = std::chrono::milliseconds(200);

// Excludes other sessions from stopping or resuming the process. Returns nothing if another descriptor has
// the lock until `deadline`. Does not allocate memory.
std::optional<FileDescriptor> lock_stop_state(const Process& process,
                                              TimePoint deadline = Clock::now() + kStateLockTimeout);

// One session's share in the stop of a process.
class StopHold {
 public:
  enum class Origin : uint8_t {
    kNewStop,       // The process is running, so all other holds are obsolete.
    kExistingStop,  // The process is stopped already.
    kRepeatedStop,  // As kExistingStop, but the caller sends a signal, which may stay pending.
  };

  // Whether any session has a hold, even an expired one.
  static bool has_holder(const Process& process);
  static Result<std::shared_ptr<StopHold>> create(ProcessPointer process, Origin origin, TimePoint expiry);

  const Process& get_process() const { return *process_; }
  // Every thread has stopped, so a pending stop signal is another program's.
  void confirm_stop() { is_confirmed_ = true; }
  // The same for a stop whose signal is no longer pending, even if it is a kRepeatedStop.
  void confirm_delivery() {
    confirm_stop();
    has_own_pending_signal_ = false;
  }
  bool has_ended() const { return has_ended_; }
  // Whether the hold has ended, or another session has found the process running.
  bool is_obsolete() const;

  // These neither allocate memory nor take a mutex.
  TimePoint get_expiry() const { return expiry_; }
  // Returns false, without an effect, after a successful try_expire.
  bool set_expiry(TimePoint expiry);
  // Returns whether the hold has expired by `time`. If so, nothing can extend it.
  bool try_expire(TimePoint time);
  // Whether another session has an unexpired hold on the same stop.
  bool has_other_holder() const;
  // Whether another program has sent SIGSTOP during the stop.
  bool has_external_stop() const;
  // Returns whether another session holds the same stop for longer.
  bool observe_other_holders();
  // Whether such a call has found another session's `stop`.
  bool has_seen_permanent_holder() const { return has_seen_permanent_holder_; }
  void record_permanent_holder() { has_seen_permanent_holder_ = true; }
  // Resumes the process, unless another session or program holds it. Returns whether it did. The caller has
  // called lock_stop_state.
  bool end_hold();

 private:
  ProcessPointer process_;
  FileDescriptor lock_file_;
  off_t start_offset_ = 0;
  std::atomic<bool> has_own_pending_signal_ = false;
  std::atomic<TimePoint> expiry_ = kNever;
  std::atomic<bool> is_confirmed_ = false;
  std::atomic<bool> has_seen_permanent_holder_ = false;
  std::atomic<bool> has_ended_ = false;
};

}  // namespace tgfs::process
