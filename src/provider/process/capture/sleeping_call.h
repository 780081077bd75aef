// Decides what an interrupt would do to the system call in which a thread sleeps.
//
// Everything here takes no mutex and allocates no memory, so that a tracer can call it.
#pragma once

#include "provider/arch/user_registers.h"
#include "provider/process/capture/thread_state.h"

namespace tgfs::process {

struct SleepingCall {
  enum class Kind : uint8_t {
    kRestartable,  // It is proven to continue with the same arguments, files and remaining time.
    kWait,         // It has no partial result, so the thread leaves it when it runs.
    kTransfer,     // It may have a partial result, and the thread also runs within it.
  };

  // Undoes the only effect of the interrupt of a kRestartable call, at the stop with `registers`: Linux has
  // stored the remaining time of a sleep, which the program expects only after a signal.
  void restore_remainder(pid_t thread_id, const arch::UserRegisters& registers) const;

  Kind kind = Kind::kWait;
  uint64_t remainder_address = 0;
  timespec remainder{};  // The value at that address before the interrupt.
};

SleepingCall examine_sleeping_call(const Process& process, pid_t thread_id, const BlockedContext& context);

}  // namespace tgfs::process
