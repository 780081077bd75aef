// The member of a structure or class that a name selects, by the rules of the source language.
#pragma once

#include "provider/symbols/entries.h"
#include "provider/unwind/expression.h"

namespace tgfs::symbols {

struct Member {
  Dwarf_Die entry;
  // Changes the address of the object into that of the member's first byte.
  unwind::Expression address_operations;
  uint64_t bit_offset = 0;  // Of a bit field, within that byte.
};

// Whether `member` has no storage in the objects of its class.
bool is_static_member(Dwarf_Die member);

// Searches anonymous members, base classes and Fortran's parent types too. Returns several data members if
// `name` is ambiguous.
std::vector<Member> find_members(Dwarf_Die type, std::string_view name);

struct NamedMember : Member {
  bool is_hidden = false;  // Its name selects another member, or several.
};

// Returns the members that an object of `type` stores, also those of its anonymous members and base classes.
// A base class without a definition counts as one member without a name.
std::vector<NamedMember> list_data_members(Dwarf_Die type);

}  // namespace tgfs::symbols
