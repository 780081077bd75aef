// Whether the stop of a thread is that of its hit of a breakpoint, as a pure function.
//
// The kernel sends the SIGSTOP of a hit before tgfs learns of it. Until then, a tracer can delay the signal,
// and a SIGCONT and another SIGSTOP can replace the stop. See journal/breakpoint-hits.md.
#pragma once

#include <cstdint>

#include "base/common/time.h"

namespace tgfs::process {

// Of a thread whose hit has not been recorded.
struct HitObservation {
  char state = 0;  // As in ThreadStatus, or 0 after its exit.
  bool has_pending_stop = false;
  bool is_in_system_call = false;
  bool is_at_address = false;  // False while it runs.
  Duration cpu_time{};         // Since the hit.
};

enum class HitState : uint8_t {
  kPending,  // The thread may yet stop for it.
  kStopped,
  kResumed,  // Any later stop has another cause.
};

inline HitState classify_hit(const HitObservation& thread) {
  // Linux can enter the handler of another signal before it takes the SIGSTOP.
  constexpr Duration kMaxDeliveryCpuTime = std::chrono::milliseconds(1);
  // A virtual machine charges a thread for the time in which its CPU was descheduled.
  constexpr Duration kMaxPendingCpuTime = std::chrono::milliseconds(200);
  if (thread.state == 0 || thread.is_in_system_call) return HitState::kResumed;
  if (thread.state == 'T')
    return thread.is_at_address || thread.cpu_time < kMaxDeliveryCpuTime ? HitState::kStopped
                                                                         : HitState::kResumed;
  // The marker would merge with a pending signal.
  if (thread.state == 't' && thread.is_at_address && !thread.has_pending_stop) return HitState::kStopped;
  return thread.is_at_address || thread.cpu_time < kMaxPendingCpuTime ? HitState::kPending
                                                                      : HitState::kResumed;
}

}  // namespace tgfs::process
