#include "provider/process/capture/inspection.h"

#include "provider/process/capture/thread_capture.h"

namespace tgfs::process {
namespace {

std::string format_registers(const user_regs_struct& source) {
  const std::initializer_list<std::pair<std::string_view, uint64_t>> registers = {
      {"rip", source.rip},
      {"rsp", source.rsp},
      {"rbp", source.rbp},
      {"rax", source.rax},
      {"rbx", source.rbx},
      {"rcx", source.rcx},
      {"rdx", source.rdx},
      {"rsi", source.rsi},
      {"rdi", source.rdi},
      {"r8", source.r8},
      {"r9", source.r9},
      {"r10", source.r10},
      {"r11", source.r11},
      {"r12", source.r12},
      {"r13", source.r13},
      {"r14", source.r14},
      {"r15", source.r15},
      {"eflags", source.eflags},
      {"orig_rax", source.orig_rax},
      {"fs_base", source.fs_base},
      {"gs_base", source.gs_base}};
  std::string text;
  for (const auto& [name, value] : registers) text += fmt::format("{}: {:#018x}\n", name, value);
  return text;
}

}  // namespace

Result<std::string> read_stack(const Process& process, ModuleCache& modules, unwind::FrameStyle style) {
  std::optional<AddressSpace> address_space;
  const auto stack = capture_stack(process, process.get_pid(), modules, address_space);
  if (!stack) return forward_error(stack);
  return unwind::format_stack(*stack, style);
}

Result<std::string> read_registers(const Process& process) {
  return capture_registers(process, process.get_pid()).map(format_registers);
}

Result<std::string> read_thread_stacks(const Process& process, ModuleCache& modules,
                                       unwind::FrameStyle style) {
  const auto thread_ids = process.list_threads();
  if (!thread_ids) return forward_error(thread_ids);
  std::optional<AddressSpace> address_space;
  std::string text;
  for (size_t index = 0; index < thread_ids->size(); ++index) {
    const auto stack = capture_stack(process, (*thread_ids)[index], modules, address_space);
    if (!stack && stack.error().code == ESRCH) continue;
    if (!stack) return forward_error(stack);
    // An index instead of the thread's ID lets equal processes merge.
    text += fmt::format("thread {}\n{}", index, unwind::format_stack(*stack, style, "  "));
  }
  if (text.empty()) return make_exited_error();
  return text;
}

}  // namespace tgfs::process
