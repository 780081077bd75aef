#include "provider/arch/user_registers.h"

#include <elf.h>
#include <sys/ptrace.h>
#include <sys/uio.h>

#include <algorithm>
#include <bit>
#include <cerrno>
#include <cstring>
#include <string>
#include <tuple>

namespace tgfs::arch {
namespace {

constexpr auto kRegisterNames = std::to_array<std::pair<std::string_view, RegisterNumber>>({{"rip", kRip},
                                                                                            {"rsp", kRsp},
                                                                                            {"rbp", kRbp},
                                                                                            {"rax", kRax},
                                                                                            {"rbx", kRbx},
                                                                                            {"rcx", kRcx},
                                                                                            {"rdx", kRdx},
                                                                                            {"rsi", kRsi},
                                                                                            {"rdi", kRdi},
                                                                                            {"r8", kR8},
                                                                                            {"r9", kR9},
                                                                                            {"r10", kR10},
                                                                                            {"r11", kR11},
                                                                                            {"r12", kR12},
                                                                                            {"r13", kR13},
                                                                                            {"r14", kR14},
                                                                                            {"r15", kR15}});

constexpr uint64_t kLongModeCodeSegment = 0x33;
constexpr uint64_t k32BitCloseCall = 6;  // asm/unistd_32.h conflicts with sys/syscall.h.

}  // namespace

Registers convert_registers(const UserRegisters& user_registers) {
  const user_regs_struct& registers = user_registers.general;
  return {registers.rax, registers.rdx, registers.rcx, registers.rbx, registers.rsi, registers.rdi,
          registers.rbp, registers.rsp, registers.r8,  registers.r9,  registers.r10, registers.r11,
          registers.r12, registers.r13, registers.r14, registers.r15, registers.rip};
}

uint64_t get_sampled_register_mask() { return 0xff01ff; }  // Without the flags and the segment registers.

Registers convert_sampled_registers(const std::array<uint64_t, kRegisterCount>& values) {
  constexpr std::array kOrder = {kRax, kRbx, kRcx, kRdx, kRsi, kRdi, kRbp, kRsp, kRip,
                                 kR8,  kR9,  kR10, kR11, kR12, kR13, kR14, kR15};
  Registers registers;
  for (size_t index = 0; index < values.size(); ++index) registers[kOrder[index]] = values[index];
  return registers;
}

std::vector<NamedRegister> name_registers(const UserRegisters& registers) {
  std::vector<NamedRegister> named = name_registers(convert_registers(registers), std::nullopt);
  named.insert(named.end(), {{"eflags", registers.general.eflags},
                             {"orig_rax", registers.general.orig_rax},
                             {"fs_base", registers.general.fs_base},
                             {"gs_base", registers.general.gs_base}});
  return named;
}

std::vector<NamedRegister> name_registers(const Registers& registers, std::optional<uint64_t> system_call) {
  std::vector<NamedRegister> named;
  for (const auto& [name, number] : kRegisterNames) {
    if (const auto value = registers[number]) named.push_back({name, *value});
  }
  if (system_call) named.push_back({"orig_rax", *system_call});
  return named;
}

std::optional<UserRegisters> read_user_registers(pid_t thread_id) {
  // Unlike PTRACE_GETREGSET, this has one layout for 32-bit and 64-bit threads.
  user_regs_struct registers{};
  if (ptrace(PTRACE_GETREGS, thread_id, nullptr, &registers) != 0) return std::nullopt;
  return UserRegisters{registers, registers.fs_base};
}

std::optional<FloatingPointState> read_floating_point_state(pid_t thread_id) {
  user_fpregs_struct registers{};
  iovec buffer{&registers, sizeof(registers)};
  if (ptrace(PTRACE_GETREGSET, thread_id, NT_PRFPREG, &buffer) != 0) return std::nullopt;
  return registers;
}

VectorRegisters read_vector_registers(pid_t thread_id, const FloatingPointState& registers) {
  VectorRegisters words;
  static_assert(sizeof(words) == sizeof(registers.xmm_space) + sizeof(uint64_t));
  std::memcpy(words.data(), registers.xmm_space, sizeof(registers.xmm_space));
  // The state of AVX, AVX-512, AMX and APX follows the legacy area and the header of XSAVE.
  constexpr size_t kExtendedStateOffset = 576;
  std::array<char, 16384> state{};
  iovec buffer{state.data(), state.size()};
  const size_t size = ptrace(PTRACE_GETREGSET, thread_id, NT_X86_XSTATE, &buffer) == 0 ? buffer.iov_len : 0;
  char* const start = state.data() + kExtendedStateOffset - sizeof(registers.st_space);
  std::memcpy(start, registers.st_space, sizeof(registers.st_space));
  words.back() = std::hash<std::string_view>()({start, state.data() + std::max(size, kExtendedStateOffset)});
  return words;
}

std::optional<FinishedCall> find_finished_call(pid_t /*thread_id*/, const UserRegisters& registers) {
  const user_regs_struct& values = registers.general;
  const auto result = static_cast<int64_t>(values.rax);
  if (static_cast<int64_t>(values.orig_rax) < 0) return std::nullopt;
  if (values.cs != kLongModeCodeSegment) {
    if (result != -EINTR || values.orig_rax == k32BitCloseCall) return std::nullopt;
    return FinishedCall{{.number = UINT64_MAX}, result};
  }
  // `syscall` stores its return address in rcx. They differ once the kernel has prepared a restart or a
  // handler.
  if (values.rip != values.rcx) return std::nullopt;
  return FinishedCall{
      {values.orig_rax, {values.rdi, values.rsi, values.rdx, values.r10, values.r8, values.r9}}, result};
}

void restart_system_call(pid_t thread_id, const UserRegisters& registers, const SystemCall& /*call*/,
                         bool /*has_handled_signal*/) {
  constexpr int64_t kRestartUnlessHandled = -514;  // -ERESTARTNOHAND
  set_call_result(thread_id, registers, kRestartUnlessHandled);
}

void set_next_call(pid_t thread_id, const UserRegisters& registers, const SystemCall& call) {
  user_regs_struct values = registers.general;
  values.rip -= kSystemCallCode.size();
  values.rax = call.number;
  std::tie(values.rdi, values.rsi, values.rdx, values.r10, values.r8, values.r9) =
      std::tuple_cat(call.arguments);
  ptrace(PTRACE_SETREGS, thread_id, nullptr, &values);
}

void set_call_result(pid_t thread_id, const UserRegisters& registers, int64_t result) {
  user_regs_struct values = registers.general;
  values.rax = result;
  ptrace(PTRACE_SETREGS, thread_id, nullptr, &values);
}

void cancel_system_call(ucontext_t& context, int system_call) {
  greg_t* registers = context.uc_mcontext.gregs;
  // NOLINTNEXTLINE(performance-no-int-to-ptr): std::bit_cast is instrumented.
  const auto* code = reinterpret_cast<const uint8_t*>(registers[REG_RIP]);
  if (registers[REG_RAX] != system_call || code[0] != 0x0f || code[1] != 0x05) return;  // syscall
  registers[REG_RIP] += 2;
  registers[REG_RAX] = -EINTR;
}

}  // namespace tgfs::arch
