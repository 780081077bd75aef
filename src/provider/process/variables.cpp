#include "provider/process/variables.h"

#include <algorithm>

#include "base/common/text.h"
#include "provider/process/capture/python_capture.h"
#include "provider/python/variables.h"

namespace tgfs::process {
namespace {

using PythonHook =
    std::function<void(python::ObjectReader&, const python::Stack&, uint64_t interpreter_state)>;

struct PythonProcess {
  std::shared_ptr<const python::Installation> installation;
  bool is_embedded = false;  // The executable is not the interpreter.
  unwind::Stack native_stack;
};

// The frames that every Python process has.
bool is_runtime_frame(const python::Installation& installation, const unwind::Frame& frame) {
  return !frame.file || (installation.contains_frame(frame) && !installation.is_embedded) ||
         frame.file->path.find("/lib-dynload/") != std::string::npos ||
         frame.file->get_name().starts_with("libc.") || frame.file->get_name().starts_with("libc-") ||
         python::is_interpreter_path(frame.file->path);
}

// Calls `hook` while the main thread does not run, if the process has a supported interpreter.
Result<PythonProcess> examine_python_frames(const VariableRead& read, const QueryContext& queries,
                                            const PythonHook& hook) {
  const Process& process = *read.process;
  ModuleCache& modules = *read.modules;
  auto address_space = open_address_space(process, modules);
  if (!address_space) return forward_error(address_space);
  address_space->get_complete_layout();  // A new interpreter need not be on the stack.
  PythonCapture capture(*address_space);
  const auto threads = capture.capture_threads(
      ThreadSelection::kMain,
      [&](pid_t /*thread_id*/, python::ObjectReader& reader, const python::Stack& stack) {
        hook(reader, stack,
             python::find_main_interpreter(*capture.find_interpreter(), address_space->get_memory()));
      },
      {}, {.deadline = queries.get_times().deadline});
  if (!threads) return forward_error(threads);
  if (capture.is_inconsistent(threads->front()))
    return make_error(EAGAIN, "the Python frames of the main thread are not consistent");
  return PythonProcess{capture.get_installation(),
                       !python::is_interpreter_path(get_file_path({.path = process.read_link("exe")})),
                       threads->front().stack};
}

}  // namespace

Result<Bytes> read_variables(const VariableRead& read, QueryContext& queries) {
  std::vector<python::Variable> variables;
  const auto process = examine_python_frames(
      read, queries,
      [&](python::ObjectReader& reader, const python::Stack& stack, uint64_t interpreter_state) {
        variables = python::read_variables(reader, stack, interpreter_state);
      });
  if (!process) return forward_error(process);
  if (!process->installation) return read_native_variables(read, {}, queries);
  if (const auto& interpreter = process->installation->interpreter; !interpreter) {
    if (!process->is_embedded) return forward_error(interpreter);
    variables.push_back({"[python]", fmt::format("<{}>", interpreter.error().message)});
  }
  InterpretedVariables interpreted{.hides_frame = std::bind_front(is_runtime_frame, *process->installation)};
  for (const auto& [name, value] : variables)
    interpreted.text += escape_control_characters(fmt::format("{}: {}", name, value)) + '\n';
  if (std::ranges::all_of(process->native_stack.frames, interpreted.hides_frame))
    return select_range(make_bytes(std::move(interpreted.text)), read.range);
  return read_native_variables(read, std::move(interpreted), queries);
}

Result<Bytes> read_global_variable(const VariableRead& read, const std::string& name, QueryContext& queries) {
  std::optional<python::Global> global;
  const auto process = examine_python_frames(
      read, queries,
      [&](python::ObjectReader& reader, const python::Stack& stack, uint64_t interpreter_state) {
        global = python::find_global_variable(reader, stack, interpreter_state, name);
      });
  if (!process) return forward_error(process);
  std::optional<Result<std::string>> python_value;
  if (global) python_value = global->value;
  if (process->installation && !process->installation->interpreter)
    python_value = forward_error(process->installation->interpreter);
  // A module such as `time` or `site` does not hide a variable of the program that embeds the interpreter.
  if (!python_value || (process->is_embedded && (!global || global->is_in_module)))
    return read_native_global(read, name, std::move(python_value), queries);
  return python_value->map([&](const std::string& value) {
    return select_range(make_bytes(escape_control_characters(value) + '\n'), read.range);
  });
}

}  // namespace tgfs::process
