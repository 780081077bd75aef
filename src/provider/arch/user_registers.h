// A thread's registers as ptrace and /proc present them.
#pragma once

#include <sys/procfs.h>
#include <sys/types.h>
#include <sys/ucontext.h>
#include <sys/user.h>

#include <string_view>
#include <vector>

#include "provider/arch/abi.h"

// For a signal handler that can interrupt ThreadSanitizer's runtime, which is not reentrant.
#if __has_attribute(disable_sanitizer_instrumentation)
#define TGFS_UNINSTRUMENTED __attribute__((disable_sanitizer_instrumentation))
#else
#define TGFS_UNINSTRUMENTED
#endif

namespace tgfs::arch {

struct UserRegisters {
  user_regs_struct general;
  uint64_t thread_pointer;
};

// The content of NT_PRFPREG.
using FloatingPointState = elf_fpregset_t;

struct NamedRegister {
  std::string_view name;
  uint64_t value = 0;
};

Registers convert_registers(const UserRegisters& registers);

// `sample_regs_user` of perf_event_open, and the values of a sample in the order of its bits.
uint64_t get_sampled_register_mask();
Registers convert_sampled_registers(const std::array<uint64_t, kRegisterCount>& values);

// Both are in the order of the file `registers`. The second omits the unknown ones.
std::vector<NamedRegister> name_registers(const UserRegisters& registers);
std::vector<NamedRegister> name_registers(const Registers& registers, std::optional<uint64_t> system_call);

// The thread is in a ptrace stop of the calling thread.
std::optional<UserRegisters> read_user_registers(pid_t thread_id);
// Two words for each 128-bit register, and then one digest of all other data registers.
using VectorRegisters = std::array<uint64_t, 2 * kVectorRegisterCount + 1>;
std::optional<FloatingPointState> read_floating_point_state(pid_t thread_id);
VectorRegisters read_vector_registers(pid_t thread_id, const FloatingPointState& registers);

struct SystemCall {
  uint64_t number = 0;
  std::array<uint64_t, kArgumentRegisters.size()> arguments{};
};

struct FinishedCall : SystemCall {
  int64_t result = 0;
};

// The functions below are for the tracer of a stopped thread, and allocate no memory. `registers` are those
// of the stop, before any change.

// Returns the call whose result the thread is about to receive. A call of a 32-bit thread is returned only
// after EINTR, and only for restart_system_call.
std::optional<FinishedCall> find_finished_call(pid_t thread_id, const UserRegisters& registers);
// Makes the thread repeat `call`, which has had no effect, unless a signal handler runs first.
// `has_handled_signal` tells whether one is pending.
void restart_system_call(pid_t thread_id, const UserRegisters& registers, const SystemCall& call,
                         bool has_handled_signal);
// Makes the thread's next instruction the finished call's, with the number and arguments of `call`.
void set_next_call(pid_t thread_id, const UserRegisters& registers, const SystemCall& call);
// Restores `registers`, with `result` as the finished call's.
void set_call_result(pid_t thread_id, const UserRegisters& registers, int64_t result);

// For a signal handler. If its return would start or restart `system_call`, the call fails with EINTR
// instead.
TGFS_UNINSTRUMENTED void cancel_system_call(ucontext_t& context, int system_call);

}  // namespace tgfs::arch
