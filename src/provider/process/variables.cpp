#include "provider/process/variables.h"

#include "base/common/text.h"
#include "provider/process/capture/python_capture.h"
#include "provider/python/variables.h"

namespace tgfs::process {
namespace {

struct PythonProcess {
  std::shared_ptr<const python::Installation> installation;
  bool is_embedded = false;  // The executable is not the interpreter.
};

// Calls `hook` if the process has a supported interpreter.
Result<PythonProcess> examine_python_objects(const VariableRead& read, const QueryContext& queries,
                                             const PythonCapture::ObjectHook& hook) {
  auto address_space = open_address_space(*read.process, *read.modules);
  if (!address_space) return forward_error(address_space);
  address_space->get_complete_layout();
  PythonCapture capture(*address_space);
  return capture.read_objects(hook, queries.get_times().deadline).map([&] {
    return PythonProcess{
        capture.get_installation(),
        !python::is_interpreter_path(get_file_path({.path = read.process->read_link("exe")}))};
  });
}

}  // namespace

Result<Bytes> read_variables(const VariableRead& read, QueryContext& queries) {
  std::vector<python::Variable> variables;
  const auto process = examine_python_objects(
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
  symbols::InterpretedVariables interpreted{
      .hides_frame = std::bind_front(&python::Installation::is_runtime_frame, process->installation)};
  for (const auto& [name, value] : variables) interpreted.text += symbols::format_variable_line(name, value);
  return read_native_variables(read, std::move(interpreted), queries);
}

Result<Bytes> read_global_variable(const VariableRead& read, const std::string& name, QueryContext& queries) {
  std::optional<python::Global> global;
  const auto process = examine_python_objects(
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
  const bool may_be_native = !python_value || (process->is_embedded && (!global || global->is_in_module));
  queries.require_all_answers();
  return read_until_answered(read.process, queries, [=](QueryContext& context) {
    Result<std::string> value = may_be_native ? format_native_global(read, name, context) : *python_value;
    if (python_value && !value && value.error().code == ENOENT) value = *python_value;
    return value.map([&](const std::string& text) {
      return select_range(make_bytes(escape_control_characters(text) + '\n'), read.range);
    });
  });
}

}  // namespace tgfs::process
