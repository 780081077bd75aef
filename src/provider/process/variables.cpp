#include "provider/process/variables.h"

#include "base/common/text.h"
#include "provider/process/capture/python_capture.h"
#include "provider/python/variables.h"

namespace tgfs::process {
namespace {

using PythonHook =
    std::function<void(python::ObjectReader&, const python::Stack&, uint64_t interpreter_state)>;

// Calls `hook` while the main thread does not run, unless the process has no Python interpreter. Returns
// whether it has one.
Result<bool> examine_python_frames(const VariableRead& read, const PythonHook& hook) {
  const Process& process = *read.process;
  ModuleCache& modules = *read.modules;
  auto address_space = open_address_space(process, modules);
  if (!address_space) return forward_error(address_space);
  PythonCapture capture(process, *address_space, modules.python_installations);
  const auto threads = capture.capture_threads(
      ThreadSelection::kMain,
      [&](pid_t /*thread_id*/, python::ObjectReader& reader, const python::Stack& stack) {
        hook(reader, stack,
             python::find_main_interpreter(*capture.find_interpreter(), address_space->get_memory()));
      });
  if (!threads) return forward_error(threads);
  const auto& installation = capture.get_installation();
  if (installation && !installation->interpreter) return forward_error(installation->interpreter);
  if (capture.is_inconsistent(threads->front()))
    return make_error(EAGAIN, "the Python frames of the main thread are not consistent");
  return installation.has_value();
}

}  // namespace

Result<Bytes> read_variables(const VariableRead& read, QueryContext& queries) {
  std::vector<python::Variable> variables;
  const Result<bool> is_python = examine_python_frames(
      read, [&](python::ObjectReader& reader, const python::Stack& stack, uint64_t /*interpreter_state*/) {
        variables = python::read_variables(reader, stack);
      });
  if (!is_python) return forward_error(is_python);
  if (!*is_python) return read_native_variables(read, queries);
  std::string text;
  for (const auto& [name, value] : variables)
    text += escape_control_characters(fmt::format("{}: {}", name, value)) + '\n';
  return select_range(make_bytes(std::move(text)), read.range);
}

Result<Bytes> read_global_variable(const VariableRead& read, const std::string& name, QueryContext& queries) {
  std::optional<std::string> value;
  const Result<bool> examined = examine_python_frames(
      read, [&](python::ObjectReader& reader, const python::Stack& stack, uint64_t interpreter_state) {
        value = python::find_global_variable(reader, stack, interpreter_state, name);
      });
  if (!examined) return forward_error(examined);
  if (!value) return read_native_global(read, name, queries);
  return select_range(make_bytes(escape_control_characters(*value) + '\n'), read.range);
}

}  // namespace tgfs::process
