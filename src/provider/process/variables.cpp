#include "provider/process/variables.h"

#include <dwarf.h>

#include <algorithm>

#include "base/common/text.h"
#include "provider/process/capture/python_capture.h"
#include "provider/python/variables.h"
#include "provider/symbols/frame_variables.h"
#include "provider/symbols/queried_rules.h"
#include "provider/symbols/variable_value.h"

namespace tgfs::process {
namespace {

constexpr int kMaxCaptureCount = 8;

// Keeps one capture while the answers arrive. A running thread would be at a new address in the next.
class FrameVariableRead {
 public:
  FrameVariableRead(VariableRead read, AddressSpace&& address_space,
                    symbols::InterpretedVariables interpreted)
      : read_(std::move(read)),
        interpreted_(std::move(interpreted)),
        address_space_(std::move(address_space)),
        copy_(address_space_.get_memory()) {}

  Result<Bytes> read_variables(QueryContext& queries) {
    for (bool needs_capture = !thread_ || symbols::have_rules_arrived(queries, missing_rules_);;
         needs_capture = true) {
      if (const Status status = needs_capture ? capture_thread(queries) : Status(); !status)
        return forward_error(status);
      std::string text = symbols::format_frame_variables(
          interpreted_, thread_->stack.frames, thread_->snapshot.vector_registers, copy_, address_space_,
          symbols::VariableBinder(address_space_.get_code_memory()), queries);
      // Variables of a large frame, static ones and the heap lie beyond the first copy. The next copy
      // includes them.
      if (!copy_.has_missed() || miss_count_ == kMaxCaptureCount)
        return select_range(make_bytes(std::move(text)), read_.range);
      ++miss_count_;
    }
  }

 private:
  Status capture_thread(QueryContext& queries) {
    symbols::QueriedRules rules(queries);
    address_space_.set_file_rule_source(&rules);
    const SnapshotHook hook = [this](const ThreadSnapshot& snapshot) {
      copy_.copy_stack(snapshot.registers[unwind::kStackPointer].value_or(0));
    };
    auto threads = capture_threads(
        address_space_, ThreadSelection::kMain, hook,
        {.thread_id = read_.thread.id, .keeps_registers = true, .deadline = queries.get_times().deadline});
    address_space_.set_file_rule_source(nullptr);
    missing_rules_ = rules.take_missing_addresses();
    if (miss_count_ == kMaxCaptureCount) copy_.freeze();
    if (Status status = check_thread(*read_.process, read_.thread); !status) return status;
    return threads.map(
        [this](std::vector<CapturedThread>& captured) { thread_ = std::move(captured.front()); });
  }

  VariableRead read_;
  symbols::InterpretedVariables interpreted_;
  AddressSpace address_space_;
  StackCopy copy_;
  std::optional<CapturedThread> thread_;
  symbols::CodeAddresses missing_rules_;
  int miss_count_ = 0;
};

// A value that takes several reads could combine a pointer with what was later stored at its address.
Result<std::string> format_stable_value(const symbols::Variable& variable, AddressSpace& address_space,
                                        TimePoint deadline) {
  using Kind = symbols::VariableType::Kind;
  const bool is_one_word =
      variable.type.kind < Kind::kStringPointer &&
      std::ranges::count(variable.location.expression.operations, DW_OP_deref, &Dwarf_Op::atom) == 0;
  CaptureTarget& target = address_space.get_target();
  const auto list_threads = [&] {
    return is_one_word ? std::vector<pid_t>() : target.process->list_threads().value_or(std::vector<pid_t>());
  };
  std::string value;
  const auto read_value = [&] {
    value = symbols::format_value(variable, {{{}, address_space.get_memory()}});
    return true;
  };
  const Status status = run_while_paused(target, list_threads, read_value, deadline);
  if (address_space.get_memory().is_released()) return make_exited_error();
  return status.map([&] { return value; });
}

// The value is empty if an answer is missing.
Result<std::string> format_native_global(const VariableRead& read, const std::string& name,
                                         QueryContext& queries) {
  auto address_space = open_address_space(*read.process, *read.modules);
  if (!address_space) return forward_error(address_space);
  std::vector<unwind::LoadedFilePointer> files =
      address_space->list_files([](std::string_view /*path*/) { return true; });
  const std::string program_path = get_file_path({.path = read.process->read_link("exe")});
  const auto variable = symbols::find_bound_global(queries, address_space->get_code_memory(),
                                                   std::move(files), program_path, name);
  if (!variable) return forward_error(variable);
  return *variable ? format_stable_value(**variable, *address_space, queries.get_times().deadline) : "";
}

Result<Bytes> read_native_variables(const VariableRead& read, symbols::InterpretedVariables interpreted,
                                    QueryContext& queries) {
  auto address_space = open_address_space(*read.process, *read.modules);
  if (!address_space) return forward_error(address_space);
  return read_until_answered(read.process, queries,
                             std::bind_front(&FrameVariableRead::read_variables,
                                             std::make_shared<FrameVariableRead>(
                                                 read, std::move(*address_space), std::move(interpreted))));
}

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
  return capture.read_objects(hook, queries.get_times().deadline, read.thread.id).map([&] {
    return PythonProcess{
        capture.get_installation(),
        !python::is_interpreter_path(get_file_path({.path = read.process->read_link("exe")}))};
  });
}

}  // namespace

Result<Bytes> read_until_answered(const ProcessPointer& process, QueryContext& queries,
                                  std::function<Result<Bytes>(QueryContext&)> read) {
  queries.set_continuation([process, read](QueryContext& later_queries, Blocking blocking) -> Result<Bytes> {
    if (blocking == Blocking::kForbidden) return make_would_block_error();
    return retry_after_exec(*process, [&] { return read(later_queries); });
  });
  return read(queries);
}

Result<Bytes> read_variables(const VariableRead& read, QueryContext& queries) {
  std::vector<python::Variable> variables;
  bool has_omissions = false;
  const auto process = examine_python_objects(
      read, queries,
      [&](python::ObjectReader& reader, const python::Stack& stack, uint64_t interpreter_state) {
        variables = python::read_variables(reader, stack, interpreter_state);
        has_omissions = reader.has_omitted_objects();
      });
  if (!process) return forward_error(process);
  if (!process->installation) return read_native_variables(read, {}, queries);
  if (const auto& interpreter = process->installation->interpreter; !interpreter) {
    if (!process->is_embedded) return forward_error(interpreter);
    variables.push_back({"[python]", fmt::format("<{}>", interpreter.error().message)});
  }
  symbols::InterpretedVariables interpreted{
      .hides_frame = std::bind_front(&python::Installation::is_runtime_frame, process->installation),
      .has_omissions = has_omissions};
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
