#include "provider/python/variables.h"

#include <algorithm>
#include <unordered_set>

#include "provider/python/bindings.h"
#include "provider/python/expression_value.h"
#include "provider/python/values.h"

namespace tgfs::python {
namespace {

bool is_script_name(std::string_view name) { return name == "__main__" || name == "__mp_main__"; }

std::vector<Attribute> list_script_globals(ObjectReader& reader, const Stack& stack,
                                           uint64_t interpreter_state) {
  std::unordered_set<std::string_view> visited_files;
  // `python -c` and `python -m` put another `__main__` below the script, so the innermost one counts.
  for (size_t index = stack.frames.size(); index-- > 0;) {
    const Frame& frame = stack.frames[index];
    if (frame.interpreter_state != interpreter_state ||
        (!visited_files.insert(frame.code->file).second && frame.code->name != "<module>"))
      continue;
    const std::vector<Binding> globals = list_globals(reader, frame);
    // `__name__` is the first global of a module, but not of the dictionary in which a profiler runs a
    // script.
    uint64_t name = find_value(
        read_names(reader, std::span(globals).first(std::min<size_t>(1, globals.size()))), "__name__");
    if (name == 0 && frame.code->name == "<module>") {
      // Any other dictionary may be a stale copy of the script's.
      const std::vector<Attribute> attributes = read_names(reader, globals);
      const std::string file =
          reader.read_string(find_value(attributes, "__file__"), frame.code->file.size());
      if (!reader.take_failure() && file == frame.code->file) name = find_value(attributes, "__name__");
    }
    if (is_script_name(read_value(reader, name).text)) return read_names(reader, globals);
  }
  // The script has no frame while another greenlet runs, and after its end. In a worker of `multiprocessing`,
  // this module has another `__name__`, and is a copy made at the start.
  auto globals = list_attributes(reader, find_module(reader, interpreter_state, "__main__"), kMaxMemberCount);
  if (read_value(reader, find_value(globals, "__name__")).text != "__main__") globals.clear();
  return globals;
}

}  // namespace

std::vector<Variable> read_variables(ObjectReader& reader, const Stack& stack, uint64_t interpreter_state) {
  std::vector<Variable> variables;
  const auto is_full = [&](size_t max_count) {
    if (variables.size() == max_count) reader.record_omission();
    return variables.size() == max_count;
  };
  for (const Attribute& global : list_script_globals(reader, stack, interpreter_state)) {
    if (is_full(kMaxVariableCount / 2)) break;
    if (global.name.starts_with("__")) continue;
    const Value value = read_value(reader, global.value);
    if (value.kind != Value::Kind::kDefinition) variables.push_back({global.name, format_value(value)});
  }
  for (const Frame& frame : stack.frames) {
    for (const Attribute& local : read_locals(reader, frame).variables) {
      if (is_full(kMaxVariableCount)) return variables;
      if (local.name.starts_with('.')) continue;  // The compiler's own.
      variables.push_back({fmt::format("{}.{}", frame.code->name, local.name),
                           format_value(read_value(reader, local.value))});
    }
  }
  return variables;
}

std::optional<Lookup> evaluate_expression(ObjectReader& reader, const Stack& stack,
                                          uint64_t interpreter_state, const values::Expression& expression,
                                          values::Form form) {
  std::span<const values::Step> steps = expression.steps;
  const std::span<const Frame> frames = expression.is_global ? std::span<const Frame>() : stack.frames;
  for (size_t index = frames.size(); index-- > 0;) {
    const Frame& frame = frames[index];
    for (const Attribute& local : read_locals(reader, frame).variables) {
      const std::string name = fmt::format("{}.{}", frame.code->name, local.name);
      if (const size_t count = match_local_name(expression, name, /*ignores_case=*/false))
        return Lookup{evaluate_steps(reader, local.value, steps.subspan(count), form)};
    }
  }
  const bool has_script_name = expression.count_leading_names() > 1 && is_script_name(steps.front().text);
  if (has_script_name) steps = steps.subspan(1);
  const std::string& name = steps.front().text;
  uint64_t object = find_value(list_script_globals(reader, stack, interpreter_state), name);
  std::unordered_set<std::string_view> visited_files;
  for (size_t index = frames.size(); index-- > 0 && object == 0 && !has_script_name;) {
    if (visited_files.insert(frames[index].code->file).second)
      object = find_value(read_names(reader, list_globals(reader, frames[index])), name);
  }
  const bool is_in_module = object == 0;
  // A package has each imported submodule as an attribute.
  if (is_in_module) object = find_module(reader, interpreter_state, name);
  if (object == 0 && reader.has_omitted_objects())
    return Lookup{
        make_error(E2BIG, "{} is not among the first {} entries of its dictionary", name, kMaxMemberCount)};
  if (object == 0) return std::nullopt;
  Lookup lookup{evaluate_steps(reader, object, steps.subspan(1), form), is_in_module};
  // The native code may have the whole path.
  if (form == values::Form::kLine && !lookup.value && lookup.value.error().code == ENOENT)
    return std::nullopt;
  return lookup;
}

}  // namespace tgfs::python
