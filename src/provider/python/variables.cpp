#include "provider/python/variables.h"

#include <algorithm>
#include <unordered_set>

#include "base/common/lines.h"
#include "provider/python/bindings.h"
#include "provider/python/values.h"

namespace tgfs::python {
namespace {

constexpr size_t kMaxMemberCount = 65536;

uint64_t find_value(std::span<const Attribute> attributes, std::string_view name) {
  const auto attribute = std::ranges::find(attributes, name, &Attribute::name);
  return attribute == attributes.end() ? 0 : attribute->value;
}

// `sys.modules` does not do: in a worker of `multiprocessing`, its `__main__` is a copy made at the start.
std::vector<Attribute> list_script_globals(ObjectReader& reader, const Stack& stack) {
  std::unordered_set<std::string_view> visited_files;
  // `python -c` and `python -m` put another `__main__` below the script, so the innermost one counts.
  for (size_t index = stack.frames.size(); index-- > 0;) {
    const Frame& frame = stack.frames[index];
    if (!visited_files.insert(frame.code->file).second) continue;
    const std::vector<Binding> globals = list_globals(reader, frame);
    // `__name__` is the first global of a module.
    const auto first = read_names(reader, std::span(globals).first(std::min<size_t>(1, globals.size())));
    const std::string name = read_value(reader, find_value(first, "__name__")).text;
    if (name == "__main__" || name == "__mp_main__") return read_names(reader, globals);
  }
  return {};
}

uint64_t find_member(ObjectReader& reader, uint64_t object, std::string_view name) {
  if (const uint64_t value = find_value(list_attributes(reader, object, kMaxMemberCount), name)) return value;
  return find_value(read_names(reader, list_dict_items(reader, object, kMaxMemberCount)), name);
}

}  // namespace

std::vector<Variable> read_variables(ObjectReader& reader, const Stack& stack) {
  std::vector<Variable> variables;
  for (const Attribute& global : list_script_globals(reader, stack)) {
    if (variables.size() == kMaxVariableCount / 2) break;
    if (global.name.starts_with("__")) continue;
    const Value value = read_value(reader, global.value);
    if (value.kind != Value::Kind::kDefinition) variables.push_back({global.name, format_value(value)});
  }
  for (const Frame& frame : stack.frames) {
    for (const Attribute& local : read_locals(reader, frame).variables) {
      if (variables.size() == kMaxVariableCount) return variables;
      if (local.name.starts_with('.')) continue;  // The compiler's own.
      variables.push_back({fmt::format("{}.{}", frame.code->name, local.name),
                           format_value(read_value(reader, local.value))});
    }
  }
  return variables;
}

std::optional<std::string> find_global_variable(ObjectReader& reader, const Stack& stack,
                                                uint64_t interpreter_state, std::string_view path) {
  const std::vector<std::string_view> names = split_fields(path, '.');
  if (names.empty()) return std::nullopt;
  uint64_t object = find_value(list_script_globals(reader, stack), names.front());
  if (object == 0) {
    // A package has each imported submodule as an attribute.
    const uint64_t modules = reader.read_word(interpreter_state + reader.get_layout().interpreter_modules);
    object = find_member(reader, modules, names.front());
  }
  for (size_t index = 1; index < names.size() && object != 0; ++index)
    object = find_member(reader, object, names[index]);
  if (object == 0) return std::nullopt;
  return format_value(read_value(reader, object));
}

}  // namespace tgfs::python
