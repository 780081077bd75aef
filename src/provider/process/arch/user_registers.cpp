#include "provider/process/arch/user_registers.h"

#include <elf.h>
#include <sys/ptrace.h>
#include <sys/uio.h>

#include <cstring>

namespace tgfs::process {
namespace {

constexpr auto kRegisterNames =
    std::to_array<std::pair<std::string_view, unwind::RegisterNumber>>({{"rip", unwind::kRip},
                                                                        {"rsp", unwind::kRsp},
                                                                        {"rbp", unwind::kRbp},
                                                                        {"rax", unwind::kRax},
                                                                        {"rbx", unwind::kRbx},
                                                                        {"rcx", unwind::kRcx},
                                                                        {"rdx", unwind::kRdx},
                                                                        {"rsi", unwind::kRsi},
                                                                        {"rdi", unwind::kRdi},
                                                                        {"r8", unwind::kR8},
                                                                        {"r9", unwind::kR9},
                                                                        {"r10", unwind::kR10},
                                                                        {"r11", unwind::kR11},
                                                                        {"r12", unwind::kR12},
                                                                        {"r13", unwind::kR13},
                                                                        {"r14", unwind::kR14},
                                                                        {"r15", unwind::kR15}});

}  // namespace

unwind::Registers convert_registers(const UserRegisters& registers) {
  return {registers.rax, registers.rdx, registers.rcx, registers.rbx, registers.rsi, registers.rdi,
          registers.rbp, registers.rsp, registers.r8,  registers.r9,  registers.r10, registers.r11,
          registers.r12, registers.r13, registers.r14, registers.r15, registers.rip};
}

uint64_t get_thread_pointer(const UserRegisters& registers) { return registers.fs_base; }

std::vector<NamedRegister> name_registers(const UserRegisters& registers) {
  std::vector<NamedRegister> named = name_registers(convert_registers(registers), std::nullopt);
  named.insert(named.end(), {{"eflags", registers.eflags},
                             {"orig_rax", registers.orig_rax},
                             {"fs_base", registers.fs_base},
                             {"gs_base", registers.gs_base}});
  return named;
}

std::vector<NamedRegister> name_registers(const unwind::Registers& registers,
                                          std::optional<uint64_t> system_call) {
  std::vector<NamedRegister> named;
  for (const auto& [name, number] : kRegisterNames) {
    if (const auto value = registers[number]) named.push_back({name, *value});
  }
  if (system_call) named.push_back({"orig_rax", *system_call});
  return named;
}

std::optional<UserRegisters> read_user_registers(pid_t thread_id) {
  // Unlike PTRACE_GETREGSET, this has one layout for 32-bit and 64-bit threads.
  UserRegisters registers{};
  if (ptrace(PTRACE_GETREGS, thread_id, nullptr, &registers) != 0) return std::nullopt;
  return registers;
}

std::vector<uint64_t> read_vector_registers(pid_t thread_id) {
  user_fpregs_struct registers{};
  iovec buffer{&registers, sizeof(registers)};
  if (ptrace(PTRACE_GETREGSET, thread_id, NT_PRFPREG, &buffer) != 0) return {};
  std::vector<uint64_t> words(sizeof(registers.xmm_space) / (sizeof(uint64_t)));
  std::memcpy(words.data(), registers.xmm_space, sizeof(registers.xmm_space));
  return words;
}

}  // namespace tgfs::process
