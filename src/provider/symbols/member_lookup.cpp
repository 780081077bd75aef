#include "provider/symbols/member_lookup.h"

#include <dwarf.h>

#include <algorithm>
#include <map>
#include <set>
#include <tuple>
#include <utility>

#include "provider/symbols/type_definitions.h"

namespace tgfs::symbols {
namespace {

// Ends the search in corrupt data, whose classes may inherit from themselves.
constexpr size_t kMaxVisitCount = 4096;

// A part of the object.
struct Subobject {
  Member location;
  // The innermost virtual base that contains it, or null, and its distance from that.
  const void* virtual_base = nullptr;
  uint64_t byte_offset = 0;
};

bool is_virtual_base(Dwarf_Die member) {
  return dwarf_tag(&member) == DW_TAG_inheritance && find_number(member, DW_AT_virtuality).value_or(0) != 0;
}

// An extended type of Fortran starts with a component that has the name of its parent type.
bool is_base(Dwarf_Die member, Dwarf_Die type, bool is_first) {
  return dwarf_tag(&member) == DW_TAG_inheritance ||
         (is_first && is_fortran(member) && has_name(member, find_string(type, DW_AT_name)));
}

Subobject enter_member(Subobject part, Dwarf_Die member) {
  part.location.entry = member;
  unwind::Expression& operations = part.location.address_operations;
  Dwarf_Attribute attribute;
  Dwarf_Op* expression = nullptr;
  size_t count = 0;
  // A virtual base has an expression, as does every member in DWARF 2. A member of a union has no such
  // attribute.
  if (dwarf_attr(&member, DW_AT_data_member_location, &attribute) != nullptr) {
    if (const auto offset = find_number(member, DW_AT_data_member_location)) {
      operations.push_back({.atom = DW_OP_plus_uconst, .number = *offset});
    } else if (dwarf_getlocation(&attribute, &expression, &count) == 0 && count > 0) {
      operations.insert(operations.end(), expression, expression + count);
    } else {
      operations.push_back({.atom = DW_OP_hi_user});  // Its evaluation fails.
    }
    part.byte_offset += operations.back().number;
  }
  if (const auto type = find_plain_type(member); type && is_virtual_base(member)) {
    part.virtual_base = type->addr;
    part.byte_offset = 0;
  }
  auto bit_offset = static_cast<int64_t>(find_number(member, DW_AT_data_bit_offset).value_or(0));
  // A bit field of DWARF 4 counts from the other end.
  if (const auto reversed_offset = find_number(member, DW_AT_bit_offset)) {
    bit_offset = static_cast<int64_t>(8 * find_number(member, DW_AT_byte_size).value_or(0) -
                                      *reversed_offset - find_number(member, DW_AT_bit_size).value_or(0));
  }
  if (bit_offset != 0)
    operations.push_back({.atom = DW_OP_plus_uconst, .number = static_cast<uint64_t>(bit_offset >> 3)});
  part.location.bit_offset = bit_offset & 7;
  return part;
}

class MemberSearch {
 public:
  explicit MemberSearch(std::string_view name) : name_(name) {}

  // `is_hidden` means that a derived class declares the name.
  void visit_class(Dwarf_Die type, const Subobject& object, bool is_hidden) {
    if (++visit_count_ > kMaxVisitCount) return;
    is_hidden = is_hidden || add_own_member(type, object);
    bool is_first = true;
    for (Dwarf_Die& member : list_children(type)) {
      const int tag = dwarf_tag(&member);
      const auto base =
          tag == DW_TAG_inheritance || tag == DW_TAG_member ? find_plain_type(member) : std::nullopt;
      if (!base || !is_base(member, *base, std::exchange(is_first, false))) continue;
      // A virtual base is one subobject, so its members are hidden on every path to it.
      if (is_hidden && is_virtual_base(member)) hidden_bases_.insert(base->addr);
      visit_class(find_type_definition(*base), enter_member(object, member), is_hidden);
    }
  }

  std::vector<Member> take_members() {
    std::vector<Member> members;
    std::set<std::tuple<const void*, const void*, uint64_t>> keys;
    for (auto& [member, virtual_base, byte_offset] : matches_) {
      const int tag = dwarf_tag(&member.entry);
      if ((tag != DW_TAG_member && tag != DW_TAG_variable) || hidden_bases_.contains(virtual_base)) continue;
      const bool is_static = is_static_member(member.entry);
      if (keys.emplace(member.entry.addr, is_static ? nullptr : virtual_base, is_static ? 0 : byte_offset)
              .second)
        members.push_back(std::move(member));
    }
    return members;
  }

 private:
  // Returns whether `type` or one of its anonymous members declares the name.
  bool add_own_member(Dwarf_Die type, const Subobject& object) {
    for (Dwarf_Die& member : list_children(type)) {
      const int tag = dwarf_tag(&member);
      if (tag == DW_TAG_enumeration_type && dwarf_hasattr(&member, DW_AT_enum_class) == 0 &&
          std::ranges::any_of(list_children(member), [&](Dwarf_Die value) { return has_name(value, name_); }))
        return true;
      if (tag != DW_TAG_member && tag != DW_TAG_variable && tag != DW_TAG_subprogram) continue;
      if (has_name(member, name_)) {
        matches_.push_back(enter_member(object, member));
        return true;
      }
      const bool is_anonymous = tag == DW_TAG_member && find_string(member, DW_AT_name).empty();
      const auto inner_type = is_anonymous ? find_plain_type(member) : std::nullopt;
      if (inner_type && ++visit_count_ <= kMaxVisitCount &&
          add_own_member(*inner_type, enter_member(object, member)))
        return true;
    }
    return false;
  }

  std::string_view name_;
  size_t visit_count_ = 0;
  std::vector<Subobject> matches_;
  std::set<const void*> hidden_bases_;
};

class MemberListing {
 public:
  void visit_class(Dwarf_Die type, const Subobject& object) {
    if (++visit_count_ > kMaxVisitCount) return;
    bool is_first = true;
    for (Dwarf_Die& member : list_children(type)) {
      const int tag = dwarf_tag(&member);
      if ((tag != DW_TAG_inheritance && tag != DW_TAG_member) || is_static_member(member)) continue;
      const auto inner_type = find_plain_type(member);
      if (!inner_type) continue;
      if (!is_base(member, *inner_type, std::exchange(is_first, false)) &&
          !find_string(member, DW_AT_name).empty()) {
        members.push_back({enter_member(object, member).location});
      } else if (!is_virtual_base(member) || virtual_bases_.insert(inner_type->addr).second) {
        Dwarf_Die base = find_type_definition(*inner_type);
        if (dwarf_hasattr(&base, DW_AT_declaration) != 0)
          members.push_back({enter_member(object, member).location});
        visit_class(base, enter_member(object, member));
      }
    }
  }

  std::vector<NamedMember> members;

 private:
  size_t visit_count_ = 0;
  std::set<const void*> virtual_bases_;
};

}  // namespace

std::vector<NamedMember> list_data_members(Dwarf_Die type) {
  MemberListing listing;
  listing.visit_class(type, {});
  std::map<std::string_view, size_t> counts;
  for (const Member& member : listing.members) ++counts[find_string(member.entry, DW_AT_name)];
  for (NamedMember& member : listing.members) {
    const std::string_view name = find_string(member.entry, DW_AT_name);
    if (counts[name] == 1) continue;
    const std::vector<Member> visible = find_members(type, name);
    member.is_hidden = visible.size() != 1 || visible.front().entry.addr != member.entry.addr;
  }
  return std::move(listing.members);
}

bool is_static_member(Dwarf_Die member) {
  return dwarf_tag(&member) == DW_TAG_variable || dwarf_hasattr(&member, DW_AT_declaration) != 0;
}

std::vector<Member> find_members(Dwarf_Die type, std::string_view name) {
  MemberSearch search(name);
  search.visit_class(type, {}, /*is_hidden=*/false);
  return search.take_members();
}

}  // namespace tgfs::symbols
