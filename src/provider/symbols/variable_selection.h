// The part of a variable that a path selects.
#pragma once

#include "provider/symbols/type_description.h"

namespace tgfs::symbols {

struct LocatedEntry : TypedEntry {
  VariableLocation location;  // Of the variable. Meaningless for a static member.
  std::vector<Accessor> accessors;
  size_t open_dimension_count = 0;  // Of the last array. `entry` already has the type of its elements.
  bool is_static = false;           // `entry` is a static member.
};

// `name` is that of a member, also behind pointers and of each element of an array, kDereferenceName or
// kSubscriptName. Returns several members if it is ambiguous.
std::vector<LocatedEntry> select_part(const LocatedEntry& object, std::string_view name);

// Leaves the name empty.
Variable describe_variable(LocatedEntry located, bool needs_parts);

}  // namespace tgfs::symbols
