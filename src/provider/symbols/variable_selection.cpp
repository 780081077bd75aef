#include "provider/symbols/variable_selection.h"

#include <dwarf.h>

#include "provider/symbols/type_definitions.h"

namespace tgfs::symbols {
namespace {

using AccessorKind = Accessor::Kind;

// Ends the search for a member in a type that contains or points to itself.
constexpr int kMaxImplicitStepCount = 16;

std::optional<Dwarf_Die> find_defined_type(const LocatedEntry& object) {
  const auto type = find_plain_type(object.entry);
  return type ? std::optional(find_type_definition(*type)) : std::nullopt;
}

void add_step(LocatedEntry& object, const TypedEntry& result, Accessor accessor) {
  static_cast<TypedEntry&>(object) = result;
  object.accessors.push_back(std::move(accessor));
  object.open_dimension_count = 0;
}

void enter_member(LocatedEntry& object, Dwarf_Die type, const Member& member) {
  add_step(object, object.get_member(type, member),
           {AccessorKind::kMember, {.member_offset = {member.address_operations}}});
  object.is_static = is_static_member(member.entry);
}

// Each of these returns false, and changes nothing, if `object` has no such type.
bool follow_pointer(LocatedEntry& object, bool is_reference_only = false) {
  auto type = find_plain_type(object.entry);
  if (!type || !(is_reference(*type) || (!is_reference_only && dwarf_tag(&*type) == DW_TAG_pointer_type)))
    return false;
  TypedEntry target = object.get_target(*type);
  target.length_distance.reset();
  add_step(object, target, {AccessorKind::kDereference});
  return true;
}

bool unwrap_value(LocatedEntry& object) {
  const auto type = find_defined_type(object);
  const auto member = type ? find_wrapped_member(*type) : std::nullopt;
  if (type && member) enter_member(object, *type, *member);
  return member.has_value();
}

bool open_array(LocatedEntry& object) {
  const auto type = find_defined_type(object);
  auto array = type ? find_array_type(object, *type, /*needs_definitions=*/true) : std::nullopt;
  if (!array) return false;
  const size_t dimension_count = array->type.dimensions.size();
  add_step(object, array->element, {AccessorKind::kOpenArray, std::move(array->type)});
  object.open_dimension_count = dimension_count;
  return true;
}

}  // namespace

std::vector<LocatedEntry> select_part(const LocatedEntry& object, std::string_view name) {
  LocatedEntry part = object;
  if (name == kDereferenceName || name == kSubscriptName) {
    if (part.open_dimension_count == 0) {
      follow_pointer(part, /*is_reference_only=*/true);
      unwrap_value(part);
      if (name == kDereferenceName)
        return follow_pointer(part) ? std::vector{part} : std::vector<LocatedEntry>();
      if (!open_array(part)) return {};
    }
    if (name == kDereferenceName) return {};
    part.accessors.push_back({AccessorKind::kSubscript});
    --part.open_dimension_count;
    return {part};
  }
  std::vector<LocatedEntry> members;
  for (int count = 0; count < kMaxImplicitStepCount; ++count) {
    if (follow_pointer(part)) continue;
    const auto type = find_defined_type(part);
    if (!type) break;
    for (const Member& member : find_members(*type, name))
      enter_member(members.emplace_back(part), *type, member);
    if (!members.empty() || !(unwrap_value(part) || open_array(part))) break;
  }
  return members;
}

Variable describe_variable(LocatedEntry located, bool needs_parts) {
  follow_pointer(located, /*is_reference_only=*/true);
  return {.location = std::move(located.location),
          .accessors = std::move(located.accessors),
          .type = describe_type(located, needs_parts),
          .notation = located.is_fortran ? values::Notation::kFortran : values::Notation::kC};
}

}  // namespace tgfs::symbols
