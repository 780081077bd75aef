// Descriptions of types from their DWARF entries.
#pragma once

#include "provider/symbols/member_lookup.h"
#include "provider/symbols/variable_entries.h"

namespace tgfs::symbols {

// An entry whose DW_AT_type is the type of an object: a variable, a member, a pointer or an array.
struct TypedEntry {
  Dwarf_Die entry;
  bool is_fortran = false;
  FrameScope scope;
  uint64_t bit_offset = 0;
  // From a component of Fortran with a deferred length to the hidden component that holds it.
  std::optional<uint64_t> length_distance;

  // The object of the type that `type` refers to.
  TypedEntry get_target(Dwarf_Die type) const { return {type, is_fortran, scope, 0, length_distance}; }
  // `type` is that of this object.
  TypedEntry get_member(Dwarf_Die type, const Member& member) const;
};

// With `needs_parts`, also describes the members and elements, but nothing that a pointer leads to.
VariableType describe_type(const TypedEntry& object, bool needs_parts);

// An array, a pointer or a container of C++, as a sequence of elements.
struct ArrayType {
  VariableType type;  // Its only child has the size of an element.
  TypedEntry element;
};
// `type` is that of `object`. A pointer has a first dimension without an extent. With `needs_definitions`,
// the size of an element may come from another unit.
std::optional<ArrayType> find_array_type(const TypedEntry& object, Dwarf_Die type, bool needs_definitions);

// Returns the member that holds the value of a type such as `std::array`, `std::unique_ptr` or Fortran's
// `class`.
std::optional<Member> find_wrapped_member(Dwarf_Die type);

}  // namespace tgfs::symbols
