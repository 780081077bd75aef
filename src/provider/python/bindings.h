// The objects that dictionaries, instances and frames refer to by name. Each function omits what it cannot
// read, and leaves the reader's failure flag clear.
#pragma once

#include "provider/python/frames.h"

namespace tgfs::python {

struct Binding {
  uint64_t name = 0;  // An object; in a dictionary, the key of any type.
  uint64_t value = 0;
};

struct Attribute {
  std::string name;
  uint64_t value = 0;
};

inline constexpr size_t kMaxLocalCount = 1024;
inline constexpr size_t kMaxMemberCount = 65536;

// In insertion order.
std::vector<Binding> list_dict_items(ObjectReader& reader, uint64_t dict, size_t max_count);
// Keeps the bindings whose name is a string.
std::vector<Attribute> read_names(ObjectReader& reader, std::span<const Binding> bindings);

// Returns the attributes that an instance or a module stores itself, in its dictionary or its `__slots__`.
std::vector<Attribute> list_attributes(ObjectReader& reader, uint64_t object, size_t max_count);
std::vector<Attribute> list_slots(ObjectReader& reader, uint64_t object, size_t max_count);

struct Locals {
  std::vector<Attribute> variables;  // The arguments, and the bound local and closure variables.
  uint64_t value_stack = 0;          // The address of the bottom of the frame's evaluation stack.
};
Locals read_locals(ObjectReader& reader, const Frame& frame);

// Returns the globals of the module that defines the code of `frame`.
std::vector<Binding> list_globals(ObjectReader& reader, const Frame& frame);

// Each returns 0 if there is no such object.
uint64_t find_value(std::span<const Attribute> attributes, std::string_view name);
// Returns an attribute, or an item of a dictionary.
uint64_t find_member(ObjectReader& reader, uint64_t object, std::string_view name);
// `interpreter_state` is the PyInterpreterState that has imported the module, or 0.
uint64_t find_module(ObjectReader& reader, uint64_t interpreter_state, std::string_view name);

}  // namespace tgfs::python
