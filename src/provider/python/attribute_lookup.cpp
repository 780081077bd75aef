#include "provider/python/attribute_lookup.h"

#include <algorithm>
#include <array>

namespace tgfs::python {
namespace {

constexpr size_t kMaxClassCount = 64;
constexpr uint64_t kLookupDistance = 24;  // From `tp_getattro` to `tp_flags`.
// The distances from `tp_base`, which are equal in every version.
constexpr uint64_t kDictDistance = 8;
constexpr uint64_t kGetterDistance = 16;      // `tp_descr_get`.
constexpr uint64_t kSetterDistance = 24;      // `tp_descr_set`.
constexpr uint64_t kClassOrderDistance = 88;  // `tp_mro`.

uint64_t read_type_field(ObjectReader& reader, uint64_t type, uint64_t distance) {
  return reader.read_word(type + reader.get_layout().type_base + distance);
}

bool is_built_in(ObjectReader& reader, uint64_t type) {
  return (reader.read_word(type + reader.get_layout().type_flags) & kHeapTypeFlag) == 0;
}

// From 3.12 on, a built-in class has its dictionary in the interpreter's state. For a class of the module
// `builtins`, that holds only special names and those of `tp_methods`, `tp_members` and `tp_getset`.
bool may_have_built_in_name(ObjectReader& reader, uint64_t type, std::string_view name) {
  constexpr uint64_t kMaxEntryCount = 256;
  // The distance of each table's pointer before `tp_base`, and the size of an entry, which starts with its
  // name.
  constexpr std::array<std::pair<uint64_t, uint64_t>, 3> kTables{{{24, 32}, {16, 40}, {8, 40}}};
  const std::string type_name = reader.read_c_string(reader.read_word(type + reader.get_layout().type_name));
  if (name.starts_with("__") ||
      (type_name.find('.') != std::string::npos && type_name != "collections.OrderedDict"))
    return true;
  for (const auto& [distance, entry_bytes] : kTables) {
    const uint64_t table = read_type_field(reader, type - distance, 0);
    for (uint64_t index = 0; table != 0; ++index) {
      const uint64_t entry_name = reader.read_word(table + index * entry_bytes);
      if (entry_name == 0) break;
      if (index == kMaxEntryCount || reader.read_c_string(entry_name) == name) return true;
    }
  }
  return reader.has_failed();
}

// Searches the classes of the program, unless an earlier built-in one may have the name.
uint64_t find_class_attribute(ObjectReader& reader, uint64_t type, std::string_view name) {
  for (const uint64_t base :
       reader.read_items(read_type_field(reader, type, kClassOrderDistance), kMaxClassCount)) {
    const uint64_t dictionary = read_type_field(reader, base, kDictDistance);
    if (dictionary == 0 && may_have_built_in_name(reader, base, name)) break;
    if (dictionary == 0) continue;
    const auto items = list_dict_items(reader, dictionary, kMaxMemberCount);
    if (const uint64_t value = find_value(read_names(reader, items), name))
      return is_built_in(reader, base) ? 0 : value;
  }
  return 0;
}

// Returns what a slot or a field of a named tuple holds, and 0 for another descriptor.
uint64_t read_data_descriptor(ObjectReader& reader, uint64_t descriptor, uint64_t object,
                              std::string_view name) {
  const std::string& type_name = reader.read_type(descriptor).name;
  if (type_name == "member_descriptor") return find_value(list_slots(reader, object, kMaxMemberCount), name);
  if (!type_name.ends_with("collections._tuplegetter")) return 0;
  // The index follows the object header, as the value of a `float` does.
  const uint64_t index = reader.read_word(descriptor + reader.get_layout().float_value);
  const std::vector<uint64_t> items = reader.read_items(object, std::min(index + 1, kMaxMemberCount));
  return index < items.size() ? items[index] : 0;
}

// Whether `list_attributes` sees all that the instances of `type` store, and `type` has Python's usual
// lookup.
bool has_visible_storage(ObjectReader& reader, const TypeInfo& type) {
  const Layout& layout = reader.get_layout();
  const auto classes =
      reader.read_items(read_type_field(reader, type.address, kClassOrderDistance), kMaxClassCount);
  const auto read_lookup = [&](uint64_t base) {
    return reader.read_word(base + layout.type_flags - kLookupDistance);
  };
  const auto is_usual = [&](uint64_t base) { return read_lookup(base) == read_lookup(classes.back()); };
  // `__getattr__` replaces the slot too, but is called only after the usual lookup has failed.
  const auto has_only_fallback = [&] {
    return std::ranges::all_of(classes, [&](uint64_t base) {
      return is_built_in(reader, base) ? is_usual(base)
                                       : find_class_attribute(reader, base, "__getattribute__") == 0;
    });
  };
  return !classes.empty() && (is_usual(type.address) || has_only_fallback()) &&
         (reader.read_value<int64_t>(type.address + layout.type_dict_offset) >= 0 ||
          (reader.get_minor_version() >= 11 && type.has_flag(kManagedDictFlag)));
}

uint64_t find_unchecked_attribute(ObjectReader& reader, uint64_t object, std::string_view name) {
  const TypeInfo& type = reader.read_type(object);
  const uint64_t class_attribute = find_class_attribute(reader, type.address, name);
  const auto has_type_field = [&](uint64_t distance) {
    return class_attribute != 0 &&
           read_type_field(reader, reader.read_type(class_attribute).address, distance) != 0;
  };
  if (has_type_field(kSetterDistance)) {
    const uint64_t value = read_data_descriptor(reader, class_attribute, object, name);
    return value != 0
               ? value
               : find_value(read_names(reader, list_dict_items(reader, object, kMaxMemberCount)), name);
  }
  if (const uint64_t value = find_member(reader, object, name)) return value;
  // The object may have the name beyond the limit.
  if (reader.has_omitted_objects()) return 0;
  const uint64_t inherited =
      type.has_flag(kTypeSubclassFlag) ? find_class_attribute(reader, object, name) : 0;
  return inherited != 0 || has_type_field(kGetterDistance) || !has_visible_storage(reader, type)
             ? inherited
             : class_attribute;
}

}  // namespace

uint64_t find_attribute(ObjectReader& reader, uint64_t object, std::string_view name) {
  const uint64_t value = find_unchecked_attribute(reader, object, name);
  reader.take_failure();
  return value;
}

}  // namespace tgfs::python
