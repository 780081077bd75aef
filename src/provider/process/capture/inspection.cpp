#include "provider/process/capture/inspection.h"

#include "provider/process/capture/python_capture.h"
#include "provider/symbols/queried_rules.h"

namespace tgfs::process {
namespace {

std::string format_registers(const std::vector<NamedRegister>& registers) {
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

Bytes format_threads(const StackRead& read, const std::vector<CapturedThread>& threads,
                     QueryContext& queries) {
  const bool has_all_threads = read.selection == ThreadSelection::kAll;
  std::string text;
  for (const CapturedThread& thread : threads) {
    // An index instead of the thread's ID lets equal processes merge.
    if (has_all_threads) text += fmt::format("thread {}\n", thread.index);
    symbols::append_stack(text, thread.stack, read.style, has_all_threads ? "  " : "", queries);
  }
  return select_range(make_bytes(std::move(text)), read.range);
}

}  // namespace

Result<Bytes> read_stacks(const StackRead& read, QueryContext& queries) {
  auto address_space = open_address_space(*read.process, *read.modules);
  if (!address_space) return forward_error(address_space);
  symbols::QueriedRules rules(queries);
  address_space->set_file_rule_source(&rules);
  auto threads =
      read.view == InterpreterView::kNativeFrames
          ? capture_threads(*read.process, *address_space, read.selection)
          : capture_with_python_frames(*read.process, *address_space, *read.modules, read.selection);
  if (!threads) return forward_error(threads);
  Bytes content = format_threads(read, *threads, queries);
  if (!queries.has_missing_answers()) return content;
  queries.set_continuation([read, addresses = rules.take_missing_addresses(),
                            captured = std::make_shared<const std::vector<CapturedThread>>(std::move(
                                *threads))](QueryContext& later_queries, Blocking blocking) -> Result<Bytes> {
    if (later_queries.has_expired() || !symbols::have_rules_arrived(later_queries, addresses)) {
      return format_threads(read, *captured, later_queries);
    }
    if (blocking == Blocking::kForbidden) return make_would_block_error();
    return read_stacks(read, later_queries);
  });
  return content;
}

Result<std::string> read_registers(const Process& process) {
  return capture_registers(process, process.get_pid()).map(format_registers);
}

}  // namespace tgfs::process
