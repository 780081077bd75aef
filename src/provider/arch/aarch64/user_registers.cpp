#include "provider/arch/user_registers.h"

#include <elf.h>
#include <sys/ptrace.h>
#include <sys/uio.h>

#include <algorithm>
#include <bit>
#include <cerrno>
#include <cstring>
#include <string>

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

std::optional<VectorRegisters> read_vector_registers(pid_t thread_id) {
  user_fpsimd_struct registers{};
  if (!read_register_set(thread_id, NT_PRFPREG, registers)) return {};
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

// Before the stop, the kernel overwrites the call's first argument with its result, and ptrace does not show
// the kernel's copy.
void restart_system_call(pid_t /*thread_id*/, const UserRegisters& /*registers*/) {}
std::optional<FinishedCall> find_finished_call(const UserRegisters& /*registers*/) { return std::nullopt; }
void repeat_system_call(pid_t /*thread_id*/) {}

void cancel_system_call(ucontext_t& context, int system_call) {
  mcontext_t& machine = context.uc_mcontext;
  if (static_cast<int>(machine.regs[8]) != system_call ||
      *std::bit_cast<const uint32_t*>(machine.pc) != 0xd4000001)
    return;  // svc #0
  machine.pc += sizeof(uint32_t);
  machine.regs[0] = static_cast<uint64_t>(-EINTR);
}

}  // namespace tgfs::arch
