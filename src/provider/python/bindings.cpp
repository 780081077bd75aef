#include "provider/python/bindings.h"

#include <algorithm>

namespace tgfs::python {
namespace {

constexpr size_t kMaxNameLength = 256;
constexpr uint64_t kMaxDictEntryCount = 65536;
constexpr size_t kMaxBaseCount = 8;
constexpr uint64_t kWordBytes = sizeof(uint64_t);

// `values` is 0 if the entries of `keys` hold the values. Instances of one class share their keys instead.
std::vector<Binding> list_entries(ObjectReader& reader, uint64_t keys, uint64_t values, size_t max_count) {
  const Layout& layout = reader.get_layout();
  uint64_t index_bytes = 0;
  uint64_t hash_bytes = kWordBytes;
  if (reader.get_minor_version() < 11) {
    const uint64_t size = reader.read_word(keys + layout.keys_size);
    index_bytes = size * (size <= 0xff ? 1 : size <= 0xffff ? 2 : 4);
  } else {
    index_bytes = uint64_t{1} << reader.read_value<uint8_t>(keys + layout.keys_size) % 64;
    if (reader.read_value<uint8_t>(keys + layout.keys_kind) != 0) hash_bytes = 0;  // All keys are strings.
  }
  const uint64_t entry_count = std::min(reader.read_word(keys + layout.keys_entry_count), kMaxDictEntryCount);
  if (entry_count == kMaxDictEntryCount) reader.record_omission();
  std::vector<Binding> items;
  for (uint64_t index = 0; index < entry_count && items.size() < max_count; ++index) {
    const uint64_t entry = keys + layout.keys_indices + index_bytes + index * (hash_bytes + sizeof(Binding));
    auto item = reader.read_value<Binding>(entry + hash_bytes);
    if (values != 0) item.value = reader.read_word(values + layout.values_items + index * kWordBytes);
    if (reader.has_failed()) break;
    if (item.value != 0) items.push_back(item);
  }
  reader.take_failure();
  return items;
}

// From 3.11 on, an instance has a dictionary object only after something has asked for it.
std::vector<Binding> list_managed_attributes(ObjectReader& reader, uint64_t object, const TypeInfo& type,
                                             size_t max_count) {
  const Layout& layout = reader.get_layout();
  const uint64_t dict_pointer = object - layout.managed_dict_distance;
  const uint64_t dict = reader.read_word(dict_pointer);
  uint64_t values = 0;
  if (reader.get_minor_version() == 11) {
    values = reader.read_word(dict_pointer - kWordBytes);
  } else if (reader.get_minor_version() == 12) {
    if ((dict & 1) != 0) values = dict + 1;
  } else if (type.has_flag(kInlineValuesFlag)) {
    values = object + reader.read_word(type.address + layout.type_instance_size);
    if (reader.read_value<uint8_t>(values + layout.values_valid) == 0) values = 0;
  }
  if (values == 0) return list_dict_items(reader, dict, max_count);
  return list_entries(reader, reader.read_word(type.address + layout.type_shared_keys), values, max_count);
}

void append_slots(ObjectReader& reader, uint64_t object, size_t max_count,
                  std::vector<Attribute>& attributes) {
  // PyMemberDef and Py_T_OBJECT_EX of the stable ABI.
  struct Member {
    uint64_t name;
    int32_t kind;
    uint64_t offset;
    uint64_t flags;
    uint64_t documentation;
  };
  constexpr int32_t kObjectKind = 16;
  const Layout& layout = reader.get_layout();
  uint64_t type = reader.read_type(object).address;
  for (size_t depth = 0;
       depth < kMaxBaseCount && (reader.read_word(type + layout.type_flags) & kHeapTypeFlag) != 0;
       ++depth, type = reader.read_word(type + layout.type_base)) {
    const uint64_t members = reader.read_word(type + layout.type_members);
    for (size_t index = 0; members != 0 && index < max_count && attributes.size() < max_count; ++index) {
      const auto member = reader.read_value<Member>(members + index * sizeof(Member));
      if (member.name == 0) break;
      const uint64_t value = member.kind == kObjectKind ? reader.read_word(object + member.offset) : 0;
      if (value != 0) attributes.push_back({reader.read_c_string(member.name), value});
    }
  }
  reader.take_failure();
}

struct LocalSlot {
  uint64_t name = 0;
  bool is_cell = false;  // The slot holds a cell, which holds the value.
};

// Returns the slots in the order of the frame's `localsplus`.
std::vector<LocalSlot> list_local_slots(ObjectReader& reader, uint64_t code) {
  const Layout& layout = reader.get_layout();
  std::vector<LocalSlot> slots;
  const auto append_names = [&](uint64_t names_offset, bool is_cell) {
    const uint64_t names = reader.read_word(code + names_offset);
    for (const uint64_t name : reader.read_items(names, kMaxLocalCount - slots.size()))
      slots.push_back({name, is_cell});
  };
  append_names(layout.code_local_names, false);
  if (reader.get_minor_version() < 11) {
    append_names(layout.code_cell_names, true);
    append_names(layout.code_free_names, true);
    return slots;
  }
  const uint64_t kinds = reader.read_word(code + layout.code_local_kinds) + layout.bytes_data;
  for (size_t index = 0; index < slots.size(); ++index)
    slots[index].is_cell = (reader.read_value<uint8_t>(kinds + index) & layout.cell_kind_mask) != 0;
  return slots;
}

}  // namespace

std::vector<Binding> list_dict_items(ObjectReader& reader, uint64_t dict, size_t max_count) {
  const Layout& layout = reader.get_layout();
  const bool is_dict = dict != 0 && reader.read_type(dict).has_flag(kDictSubclassFlag);
  if (reader.take_failure() || !is_dict) return {};
  const uint64_t keys = reader.read_word(dict + layout.dict_keys);
  // A dictionary that grows publishes its new table before it has filled it.
  if (reader.read_word(keys + layout.keys_entry_count) < reader.read_word(dict + layout.dict_length))
    reader.record_partial_update();
  return list_entries(reader, keys, reader.read_word(dict + layout.dict_values), max_count);
}

std::vector<Attribute> read_names(ObjectReader& reader, std::span<const Binding> bindings) {
  std::vector<Attribute> attributes;
  for (const Binding& binding : bindings) {
    std::string name = reader.read_string(binding.name, kMaxNameLength);
    if (!reader.take_failure()) attributes.push_back({std::move(name), binding.value});
  }
  return attributes;
}

std::vector<Attribute> list_attributes(ObjectReader& reader, uint64_t object, size_t max_count) {
  const TypeInfo& type = reader.read_type(object);
  const auto dict_offset = reader.read_value<int64_t>(type.address + reader.get_layout().type_dict_offset);
  if (reader.take_failure()) return {};
  std::vector<Binding> bindings;
  if (reader.get_minor_version() >= 11 && type.has_flag(kManagedDictFlag)) {
    bindings = list_managed_attributes(reader, object, type, max_count);
  } else if (dict_offset > 0) {
    bindings = list_dict_items(reader, reader.read_word(object + dict_offset), max_count);
  }
  std::vector<Attribute> attributes = read_names(reader, bindings);
  append_slots(reader, object, max_count, attributes);
  return attributes;
}

std::vector<Attribute> list_slots(ObjectReader& reader, uint64_t object, size_t max_count) {
  std::vector<Attribute> attributes;
  append_slots(reader, object, max_count, attributes);
  return attributes;
}

Locals read_locals(ObjectReader& reader, const Frame& frame) {
  const Layout& layout = reader.get_layout();
  const std::vector<LocalSlot> slots = list_local_slots(reader, frame.code->address);
  if (reader.take_failure()) return {};
  if (slots.size() == kMaxLocalCount) reader.record_omission();
  std::vector<Binding> bindings;
  uint64_t address = frame.address + layout.frame_locals;
  for (const LocalSlot& slot : slots) {
    uint64_t value = remove_reference_tag(reader.read_word(address));
    // An inlined comprehension can put a plain value into the slot of a cell.
    if (value != 0 && slot.is_cell && reader.read_type(value).is_builtin("cell"))
      value = reader.read_word(value + layout.cell_value);
    if (!reader.take_failure() && value != 0) bindings.push_back({slot.name, value});
    address += kWordBytes;
  }
  return {read_names(reader, bindings), address};
}

std::vector<Binding> list_globals(ObjectReader& reader, const Frame& frame) {
  const uint64_t globals = reader.read_word(frame.address + reader.get_layout().frame_globals);
  return list_dict_items(reader, globals, kMaxDictEntryCount);
}

uint64_t find_value(std::span<const Attribute> attributes, std::string_view name) {
  const auto attribute = std::ranges::find(attributes, name, &Attribute::name);
  return attribute == attributes.end() ? 0 : attribute->value;
}

uint64_t find_member(ObjectReader& reader, uint64_t object, std::string_view name) {
  if (const uint64_t value = find_value(list_attributes(reader, object, kMaxMemberCount), name)) return value;
  return find_value(read_names(reader, list_dict_items(reader, object, kMaxMemberCount)), name);
}

uint64_t find_module(ObjectReader& reader, uint64_t interpreter_state, std::string_view name) {
  if (interpreter_state == 0) return 0;
  return find_member(reader, reader.read_word(interpreter_state + reader.get_layout().interpreter_modules),
                     name);
}

}  // namespace tgfs::python
