#include "provider/process/capture/inspection.h"

#include "provider/process/capture/python_capture.h"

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

Result<std::vector<CapturedThread>> capture_with_python_frames(const Process& process,
                                                               AddressSpace& address_space,
                                                               ModuleCache& modules,
                                                               ThreadSelection selection) {
  PythonCapture python_capture(process, address_space, modules.python_installations);
  auto threads = python_capture.capture_threads(selection);
  if (!threads) return threads;
  for (CapturedThread& thread : *threads) python_capture.insert_frames(thread);
  return threads;
}

}  // namespace

Result<std::string> read_stacks(const Process& process, ModuleCache& modules, ThreadSelection selection,
                                unwind::FrameStyle style, InterpreterView view) {
  auto address_space = open_address_space(process, modules);
  if (!address_space) return forward_error(address_space);
  const auto threads = view == InterpreterView::kNativeFrames
                           ? capture_threads(process, *address_space, selection)
                           : capture_with_python_frames(process, *address_space, modules, selection);
  if (!threads) return forward_error(threads);
  if (selection == ThreadSelection::kMain)
    return modules.symbolizer.format_stack(threads->front().stack, style);
  std::string text;
  for (const CapturedThread& thread : *threads) {
    // An index instead of the thread's ID lets equal processes merge.
    text += fmt::format("thread {}\n{}", thread.index,
                        modules.symbolizer.format_stack(thread.stack, style, "  "));
  }
  return text;
}

Result<std::string> read_registers(const Process& process) {
  return capture_registers(process, process.get_pid()).map(format_registers);
}

}  // namespace tgfs::process
