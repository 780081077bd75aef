#include "provider/arch/user_registers.h"

#include <elf.h>
#include <fcntl.h>
#include <sys/ptrace.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <cerrno>
#include <cstdio>
#include <cstring>
#include <span>
#include <string>
#include <tuple>

namespace tgfs::arch {
namespace {

constexpr std::array<std::string_view, kRegisterCount> kRegisterNames = {
    "x0",  "x1",  "x2",  "x3",  "x4",  "x5",  "x6",  "x7",  "x8",  "x9",  "x10",
    "x11", "x12", "x13", "x14", "x15", "x16", "x17", "x18", "x19", "x20", "x21",
    "x22", "x23", "x24", "x25", "x26", "x27", "x28", "x29", "x30", "sp",  "pc"};

template <typename Value>
bool read_register_set(pid_t thread_id, uintptr_t type, Value& value) {
  iovec buffer{&value, sizeof(value)};
  return ptrace(PTRACE_GETREGSET, thread_id, type, &buffer) == 0;
}

template <typename Value>
bool write_register_set(pid_t thread_id, uintptr_t type, Value value) {
  iovec buffer{&value, sizeof(value)};
  return ptrace(PTRACE_SETREGSET, thread_id, type, &buffer) == 0;
}

// Returns the count of bytes that were read.
size_t read_memory(pid_t thread_id, uint64_t address, std::span<std::byte> buffer) {
  const iovec local{buffer.data(), buffer.size()};
  const iovec remote{std::bit_cast<void*>(address), buffer.size()};
  return std::max<ssize_t>(0, process_vm_readv(thread_id, &local, 1, &remote, 1, 0));
}

// Whether a signal frame below the stack pointer holds `values`, so that rt_sigreturn may have restored them.
bool has_signal_frame(pid_t thread_id, const user_regs_struct& values) {
  constexpr size_t kSize = offsetof(user_regs_struct, pstate);
  constexpr uint64_t kPageBytes = 4096;
  std::array<std::byte, 4 * kPageBytes> stack;  // Exceeds a frame with the registers of SVE.
  // The lowest pages may be unmapped.
  for (size_t size = stack.size(); size > 0; size -= kPageBytes) {
    if (read_memory(thread_id, values.sp - size, std::span(stack).first(size)) == size)
      return memmem(stack.data(), size, &values, kSize) != nullptr;
  }
  return false;
}

// The result of a call replaces its first argument in x0. ptrace does not show the kernel's copy, and /proc
// only while the thread has a call number, which the kernel clears before a stop.
std::optional<uint64_t> read_first_argument(pid_t thread_id, int call_number) {
  std::array<char, 256> text{};
  std::snprintf(text.data(), text.size(), "/proc/%d/syscall", thread_id);
  const int descriptor = open(text.data(), O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) return std::nullopt;
  text = {};
  if (write_register_set(thread_id, NT_ARM_SYSTEM_CALL, call_number))
    std::ignore = read(descriptor, text.data(), text.size() - 1);
  write_register_set(thread_id, NT_ARM_SYSTEM_CALL, -1);
  close(descriptor);
  char* arguments = nullptr;
  if (std::strtol(text.data(), &arguments, 10) != call_number || arguments == text.data())
    return std::nullopt;
  return std::strtoull(arguments, nullptr, 16);
}

}  // namespace

Registers convert_registers(const UserRegisters& registers) {
  Registers converted;
  std::ranges::copy(registers.general.regs, converted.begin());
  converted[kSp] = registers.general.sp;
  converted[kPc] = registers.general.pc;
  return converted;
}

uint64_t get_sampled_register_mask() { return (uint64_t{1} << kRegisterCount) - 1; }

Registers convert_sampled_registers(const std::array<uint64_t, kRegisterCount>& values) {
  Registers registers;
  std::ranges::copy(values, registers.begin());
  return registers;
}

std::vector<NamedRegister> name_registers(const UserRegisters& registers) {
  std::vector<NamedRegister> named = name_registers(convert_registers(registers), std::nullopt);
  named.insert(named.end(), {{"pstate", registers.general.pstate}, {"tpidr", registers.thread_pointer}});
  return named;
}

std::vector<NamedRegister> name_registers(const Registers& registers, std::optional<uint64_t> system_call) {
  std::vector<NamedRegister> named;
  const auto add_register = [&](size_t number) {
    const auto value = number == kX8 && system_call ? system_call : registers[number];
    if (value) named.push_back({kRegisterNames[number], *value});
  };
  add_register(kPc);
  add_register(kSp);
  for (size_t number = kX0; number <= kX30; ++number) add_register(number);
  return named;
}

std::optional<UserRegisters> read_user_registers(pid_t thread_id) {
  UserRegisters registers{};
  if (!read_register_set(thread_id, NT_PRSTATUS, registers.general)) return std::nullopt;
  read_register_set(thread_id, NT_ARM_TLS, registers.thread_pointer);
  return registers;
}

std::optional<FloatingPointState> read_floating_point_state(pid_t thread_id) {
  user_fpsimd_struct registers{};
  if (!read_register_set(thread_id, NT_PRFPREG, registers)) return std::nullopt;
  return registers;
}

VectorRegisters read_vector_registers(pid_t thread_id, const FloatingPointState& registers) {
  VectorRegisters words;
  static_assert(sizeof(words) == sizeof(registers.vregs) + sizeof(uint64_t));
  std::memcpy(words.data(), registers.vregs, sizeof(registers.vregs));
  std::array<char, 16384> state{};
  iovec buffer{state.data(), state.size()};
  size_t size = ptrace(PTRACE_GETREGSET, thread_id, uintptr_t{NT_ARM_SVE}, &buffer) == 0 ? buffer.iov_len : 0;
  // Without live SVE state, the register set is a header and a copy of `registers`.
  constexpr size_t kFlagsOffset = 12;
  if (size > kFlagsOffset && (state[kFlagsOffset] & 1) == 0) size = 0;
  words.back() = std::hash<std::string_view>()({state.data(), size});
  return words;
}

std::optional<FinishedCall> find_finished_call(pid_t thread_id, const UserRegisters& registers) {
  const user_regs_struct& values = registers.general;
  std::remove_const_t<decltype(kSystemCallCode)> code{};
  read_memory(thread_id, values.pc - code.size(), std::as_writable_bytes(std::span(code)));
  if (code != kSystemCallCode || has_signal_frame(thread_id, values)) return std::nullopt;
  const auto first_argument = read_first_argument(thread_id, static_cast<int>(values.regs[kX8]));
  // Newer kernels overwrite their copy with x0 when the call number is set.
  if (first_argument.value_or(values.regs[kX0]) == values.regs[kX0]) return std::nullopt;
  FinishedCall call{{.number = values.regs[kX8]}, static_cast<int64_t>(values.regs[kX0])};
  std::copy_n(values.regs, call.arguments.size(), call.arguments.begin());
  call.arguments[0] = *first_argument;
  return call;
}

// The kernel has decided against its own restart before the stop.
void restart_system_call(pid_t thread_id, const UserRegisters& registers, const SystemCall& call,
                         bool has_handled_signal) {
  if (!has_handled_signal) set_next_call(thread_id, registers, call);
}

void set_next_call(pid_t thread_id, const UserRegisters& registers, const SystemCall& call) {
  user_regs_struct values = registers.general;
  values.pc -= kSystemCallCode.size();
  values.regs[kX8] = call.number;
  std::ranges::copy(call.arguments, values.regs);
  write_register_set(thread_id, NT_PRSTATUS, values);
}

void set_call_result(pid_t thread_id, const UserRegisters& registers, int64_t result) {
  user_regs_struct values = registers.general;
  values.regs[kX0] = result;
  write_register_set(thread_id, NT_PRSTATUS, values);
}

void cancel_system_call(ucontext_t& context, int system_call) {
  mcontext_t& machine = context.uc_mcontext;
  if (static_cast<int>(machine.regs[8]) != system_call ||
      *std::bit_cast<const uint32_t*>(machine.pc) != 0xd4000001)
    return;  // svc #0
  machine.pc += sizeof(uint32_t);
  machine.regs[0] = static_cast<uint64_t>(-EINTR);
}

}  // namespace tgfs::arch
