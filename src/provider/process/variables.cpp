#include "provider/process/variables.h"

#include "base/common/text.h"
#include "provider/process/capture/python_capture.h"
#include "provider/python/variables.h"

namespace tgfs::process {
namespace {

using PythonHook =
    std::function<void(python::ObjectReader&, const python::Stack&, uint64_t interpreter_state)>;

// Calls `hook` while the main thread does not run, unless the process has no Python interpreter.
Status examine_python_frames(const Process& process, ModuleCache& modules, const PythonHook& hook) {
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
  return {};
}

}  // namespace

Result<std::string> read_variables(const Process& process, ModuleCache& modules) {
  std::vector<python::Variable> variables;
  const Status examined = examine_python_frames(
      process, modules,
      [&](python::ObjectReader& reader, const python::Stack& stack, uint64_t /*interpreter_state*/) {
        variables = python::read_variables(reader, stack);
      });
  if (!examined) return forward_error(examined);
  std::string text;
  for (const auto& [name, value] : variables)
    text += escape_control_characters(fmt::format("{}: {}", name, value)) + '\n';
  return text;
}

Result<std::string> read_global_variable(const Process& process, ModuleCache& modules,
                                         std::string_view name) {
  std::optional<std::string> value;
  const Status examined = examine_python_frames(
      process, modules,
      [&](python::ObjectReader& reader, const python::Stack& stack, uint64_t interpreter_state) {
        value = python::find_global_variable(reader, stack, interpreter_state, name);
      });
  if (!examined) return forward_error(examined);
  if (!value) return make_error(ENOENT, "the process has no global variable {}", quote_json(name));
  return escape_control_characters(*value) + '\n';
}

}  // namespace tgfs::process
