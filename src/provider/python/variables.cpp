#include "provider/python/variables.h"

#include <algorithm>
#include <functional>

#include "provider/python/values.h"

namespace tgfs::python {
namespace {

constexpr size_t kMaxNameLength = 256;
constexpr uint64_t kMaxDictEntryCount = 65536;

struct Slot {
  uint64_t name = 0;
  bool is_cell = false;  // The slot holds a cell, which holds the value.
};

// Returns the slots in the order of the frame's `localsplus`.
std::vector<Slot> read_slots(ObjectReader& reader, uint64_t code) {
  const Layout& layout = reader.get_layout();
  std::vector<Slot> slots;
  const auto append_slots = [&](uint64_t names_offset, bool is_cell) {
    const uint64_t names = reader.read_word(code + names_offset);
    for (const uint64_t name : reader.read_tuple(names, kMaxVariableCount - slots.size()))
      slots.push_back({name, is_cell});
  };
  append_slots(layout.code_local_names, false);
  if (reader.get_minor_version() < 11) {
    append_slots(layout.code_cell_names, true);
    append_slots(layout.code_free_names, true);
    return slots;
  }
  const uint64_t kinds = reader.read_word(code + layout.code_local_kinds) + layout.bytes_data;
  for (size_t index = 0; index < slots.size(); ++index)
    slots[index].is_cell = (reader.read_value<uint8_t>(kinds + index) & layout.cell_kind_mask) != 0;
  return slots;
}

// Calls `visit` with each item of `dict` whose key is a string, until it returns false.
void visit_dict_items(ObjectReader& reader, uint64_t dict,
                      const std::function<bool(std::string name, uint64_t value)>& visit) {
  const Layout& layout = reader.get_layout();
  const uint64_t keys = reader.read_word(dict + layout.dict_keys);
  // Only the dictionaries of instances keep their values apart from their keys.
  const bool is_combined = reader.read_word(dict + layout.dict_values) == 0;
  uint64_t index_bytes = 0;
  bool has_hashes = true;
  if (reader.get_minor_version() < 11) {
    const uint64_t size = reader.read_word(keys + layout.keys_size);
    index_bytes = size * (size <= 0xff ? 1 : size <= 0xffff ? 2 : 4);
  } else {
    index_bytes = uint64_t{1} << reader.read_value<uint8_t>(keys + layout.keys_size) % 64;
    has_hashes = reader.read_value<uint8_t>(keys + layout.keys_kind) == 0;
  }
  const uint64_t entry_count = std::min(reader.read_word(keys + layout.keys_entry_count), kMaxDictEntryCount);
  const bool is_dict = reader.read_type(dict).is_builtin("dict");
  if (reader.take_failure() || !is_dict || !is_combined) return;

  const uint64_t hash_bytes = has_hashes ? sizeof(uint64_t) : 0;
  uint64_t entry = keys + layout.keys_indices + index_bytes;
  for (uint64_t index = 0; index < entry_count; ++index, entry += hash_bytes + 2 * sizeof(uint64_t)) {
    const auto [key, value] = reader.read_value<std::array<uint64_t, 2>>(entry + hash_bytes);
    if (reader.take_failure()) return;
    if (value == 0) continue;
    std::string name = reader.read_string(key, kMaxNameLength);
    if (!reader.take_failure() && !visit(std::move(name), value)) return;
  }
}

uint64_t find_dict_value(ObjectReader& reader, uint64_t dict, std::string_view key) {
  uint64_t result = 0;
  visit_dict_items(reader, dict, [&](const std::string& name, uint64_t value) {
    if (name == key) result = value;
    return result == 0;
  });
  return result;
}

}  // namespace

std::vector<Variable> read_local_variables(ObjectReader& reader, const Frame& frame) {
  const Layout& layout = reader.get_layout();
  const std::vector<Slot> slots = read_slots(reader, frame.code->address);
  std::vector<Variable> variables;
  if (reader.take_failure()) return variables;
  for (size_t index = 0; index < slots.size(); ++index) {
    uint64_t value = remove_reference_tag(
        reader.read_word(frame.address + layout.frame_locals + index * sizeof(uint64_t)));
    // An inlined comprehension can put a plain value into the slot of a cell.
    if (value != 0 && slots[index].is_cell && reader.read_type(value).is_builtin("cell"))
      value = reader.read_word(value + layout.cell_value);
    std::string name = reader.read_string(slots[index].name, kMaxNameLength);
    // The compiler's own variables start with a period.
    if (reader.take_failure() || value == 0 || name.starts_with('.')) continue;
    variables.push_back({std::move(name), format_value(reader, value)});
  }
  return variables;
}

std::vector<Variable> read_global_variables(ObjectReader& reader, const Frame& frame) {
  std::vector<Variable> variables;
  const uint64_t globals = reader.read_word(frame.address + reader.get_layout().frame_globals);
  visit_dict_items(reader, globals, [&](std::string name, uint64_t value) {
    variables.push_back({std::move(name), format_value(reader, value)});
    return variables.size() < kMaxVariableCount;
  });
  return variables;
}

std::optional<std::string> find_global_variable(ObjectReader& reader, uint64_t interpreter_state,
                                                std::string_view module_name, std::string_view name) {
  const Layout& layout = reader.get_layout();
  const uint64_t module =
      find_dict_value(reader, reader.read_word(interpreter_state + layout.interpreter_modules), module_name);
  if (module == 0) return std::nullopt;
  const uint64_t value = find_dict_value(reader, reader.read_word(module + layout.module_dict), name);
  if (value == 0) return std::nullopt;
  return format_value(reader, value);
}

Digest compute_variables_digest(std::span<const Variable> variables) {
  std::string text;
  for (const Variable& variable : variables) text += fmt::format("{}={}\n", variable.name, variable.value);
  return compute_digest(text);
}

}  // namespace tgfs::python
