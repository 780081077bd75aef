#include "provider/python/attribute_lookup.h"

#include <algorithm>
#include <array>

#include "provider/python/runtime.h"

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

// From 3.12 on, a built-in class has its dictionary in a table of the interpreter's state, whose offset no
// version publishes. An entry has the class, one or two words of flags, and the dictionary. Every
// interpreter's dictionary has the same names.
uint64_t find_built_in_dictionary(ObjectReader& reader, uint64_t type) {
  constexpr uint64_t kMaxStateBytes = 512 << 10;
  const uint64_t distance = reader.get_minor_version() == 12 ? 16 : 24;
  const uint64_t state = find_main_interpreter(reader.get_interpreter(), reader.get_memory());
  std::array<uint64_t, 512> words{};
  for (uint64_t start = state; start < state + kMaxStateBytes; start += sizeof words) {
    const size_t count =
        reader.get_memory().read_bytes(start, std::as_writable_bytes(std::span(words))) / sizeof type;
    for (size_t index = 0; index < count; ++index) {
      const uint64_t entry = start + index * sizeof type;
      if (words[index] != type || (reader.read_word(entry + sizeof type) & ~0x1'0000'0001UL) != 0) continue;
      const uint64_t dictionary = reader.read_word(entry + distance);
      if (dictionary != 0 && reader.read_type(dictionary).is_builtin("dict")) return dictionary;
    }
    if (count < words.size()) break;
  }
  return 0;
}

// Searches the classes of the program, unless an earlier built-in one has the name.
uint64_t find_class_attribute(ObjectReader& reader, uint64_t type, std::string_view name) {
  std::vector<uint64_t> bases =
      reader.read_items(read_type_field(reader, type, kClassOrderDistance), kMaxClassCount);
  while (!bases.empty() && is_built_in(reader, bases.back())) bases.pop_back();
  for (const uint64_t base : bases) {
    uint64_t dictionary = read_type_field(reader, base, kDictDistance);
    if (dictionary == 0) dictionary = find_built_in_dictionary(reader, base);
    if (dictionary == 0) break;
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
