#include "provider/symbols/type_description.h"

#include <dwarf.h>

#include <algorithm>
#include <cfloat>

#include "base/common/lines.h"
#include "provider/symbols/type_definitions.h"

namespace tgfs::symbols {
namespace {

using Extent = ArrayDimension::Extent;
using NumberKind = values::NumberType::Kind;
using TypeKind = VariableType::Kind;

constexpr size_t kMaxEnumeratorCount = 256;
constexpr int kMaxTypeDepth = 32;
// Keeps an answer below kMaxAnswerBytes. The parts beyond it are opaque.
constexpr size_t kMaxDescriptionBytes = size_t{512} << 10;

// The paths of members in libstdc++ and libc++. Their reserved names identify the library.
struct WrapperLayout {
  std::string_view type_prefix;
  std::string_view value;
};
constexpr auto kWrappers = std::to_array<WrapperLayout>({
    {"array<", "_M_elems"},
    {"array<", "__elems_"},
    {"atomic<", "_M_i"},
    {"atomic<", "_M_base._M_i"},
    {"complex<", "_M_value"},
    {"shared_ptr<", "_M_ptr"},
    {"shared_ptr<", "__ptr_"},
    {"unique_ptr<", "_M_t._M_t._M_head_impl"},
    {"__class_", "_data"},  // gfortran's.
});

struct SequenceLayout {
  std::string_view type_prefix;
  std::string_view begin;
  std::string_view extent;  // The count, or a pointer to the end.
  bool is_text = false;
};
constexpr auto kSequences = std::to_array<SequenceLayout>({
    {"vector<", "_M_impl._M_start", "_M_impl._M_finish"},
    {"vector<", "__begin_", "__end_"},
    {"valarray<", "_M_data", "_M_size"},
    {"span<", "_M_ptr", "_M_extent._M_extent_value"},
    {"basic_string<char,", "_M_dataplus._M_p", "_M_string_length", true},
    {"basic_string_view<char,", "_M_str", "_M_len", true},
});

int get_tag(std::optional<Dwarf_Die> entry) { return entry ? dwarf_tag(&*entry) : 0; }

bool has_pointer_type(const Member& member) {
  return get_tag(find_plain_type(member.entry)) == DW_TAG_pointer_type;
}

// Of the two members with one name in a `std::unique_ptr`, the pointer counts.
std::optional<Member> find_nested_member(Dwarf_Die type, std::string_view path) {
  Member result{};
  std::optional<Dwarf_Die> current_type = type;
  for (const std::string_view name : split_fields(path, '.')) {
    std::vector<Member> members = current_type ? find_members(*current_type, name) : std::vector<Member>();
    if (members.size() > 1) std::erase_if(members, std::not_fn(has_pointer_type));
    if (members.size() != 1 || is_static_member(members.front().entry)) return std::nullopt;
    result.entry = members.front().entry;
    std::ranges::copy(members.front().address_operations, std::back_inserter(result.address_operations));
    current_type = find_plain_type(result.entry);
  }
  return result;
}

// Appends the operations that load the word of `member` of the object.
Quantity& append_load(Quantity& quantity, const unwind::Expression& member) {
  quantity.location.kind = VariableLocation::Kind::kValue;
  unwind::Expression& operations = quantity.location.expression.operations;
  operations.push_back({.atom = DW_OP_push_object_address});
  operations.insert(operations.end(), member.begin(), member.end());
  operations.push_back({.atom = DW_OP_deref});
  return quantity;
}

Quantity make_load(const unwind::Expression& member = {}) {
  Quantity quantity;
  return append_load(quantity, member);
}

ArrayDimension make_counted_dimension(std::optional<Quantity> count) {
  return {.extent = std::move(count), .extent_kind = Extent::kElementCount};
}

bool has_character_type(Dwarf_Die entry) {
  const auto type = find_plain_type(entry);
  return type && find_string(*type, DW_AT_name) == "char";
}

std::string format_type_name(Dwarf_Die entry) {
  std::string suffix;
  auto type = find_reference(entry, DW_AT_type);
  for (int depth = 0; type && depth < kMaxEntryDepth; type = find_reference(*type, DW_AT_type), ++depth) {
    type = find_reference(*type, DW_AT_signature).value_or(*type);
    if (const std::string_view name = find_string(*type, DW_AT_name); !name.empty())
      return std::string(name) + suffix;
    const int tag = dwarf_tag(&*type);
    if (tag == DW_TAG_subroutine_type) return "function" + suffix;
    if (tag == DW_TAG_string_type) return "character" + suffix;
    if (is_structure(tag)) return "struct" + suffix;
    if (tag == DW_TAG_pointer_type) suffix.insert(suffix.begin(), '*');
    if (tag == DW_TAG_array_type) suffix.insert(suffix.begin(), {'[', ']'});
  }
  return "void" + suffix;
}

// Returns 0 if the size of the type of `entry` is not a constant.
uint64_t get_static_size(Dwarf_Die entry) {
  auto type = find_plain_type(entry);
  Dwarf_Word size = 0;
  // With DW_AT_string_length, the size is that of the length.
  if (!type || dwarf_hasattr(&*type, DW_AT_string_length) != 0) return 0;
  return dwarf_aggregate_size(&*type, &size) == 0 ? size : 0;
}

std::optional<NumberKind> find_number_kind(Dwarf_Die type, uint64_t size) {
  const auto accept_if = [](bool condition, NumberKind kind) {
    return condition ? std::optional(kind) : std::nullopt;
  };
  const bool is_integer_size = size > 0 && size <= sizeof(__int128_t);
  const std::string_view name = find_string(type, DW_AT_name);
  // On x86-64, a float with 113 bits of precision has the same size and encoding.
  const bool is_long_double = size == sizeof(long double) &&
                              (LDBL_MANT_DIG == 113 || name == "long double" || name == "real(kind=10)");
  switch (find_number(type, DW_AT_encoding).value_or(0)) {
    case DW_ATE_signed:
    case DW_ATE_signed_char:
      return accept_if(is_integer_size, NumberKind::kSigned);
    case DW_ATE_unsigned:
    case DW_ATE_unsigned_char:
    case DW_ATE_UTF:
      return accept_if(is_integer_size, NumberKind::kUnsigned);
    case DW_ATE_boolean:
      return accept_if(is_integer_size, NumberKind::kBoolean);
    case DW_ATE_float:
      return accept_if(
          size == sizeof(float) || size == sizeof(double) || is_long_double || name == "_Float16",
          NumberKind::kFloat);
    case DW_ATE_complex_float:
      return accept_if(size == 2 * sizeof(float) || size == 2 * sizeof(double), NumberKind::kComplex);
    default:
      return std::nullopt;
  }
}

void set_number_kind(VariableType& result, std::optional<NumberKind> kind) {
  if (!kind) return;
  result.kind = TypeKind::kNumber;
  result.number_kind = *kind;
}

void describe_enumeration(Dwarf_Die type, VariableType& result) {
  if (result.size - 1 >= sizeof(uint64_t)) return;
  set_number_kind(result, find_number_kind(find_plain_type(type).value_or(type), result.size));
  for (const Dwarf_Die& enumerator : list_children(type)) {
    const auto value = find_number(enumerator, DW_AT_const_value);
    if (value && result.enumerators.size() < kMaxEnumeratorCount)
      result.enumerators.emplace_back(*value, find_string(enumerator, DW_AT_name));
  }
  // DWARF 2 has no underlying type.
  if (find_plain_type(type) || find_number(type, DW_AT_encoding)) return;
  const auto is_negative = [](const auto& enumerator) { return enumerator.first > INT64_MAX; };
  set_number_kind(result, std::ranges::any_of(result.enumerators, is_negative) ? NumberKind::kSigned
                                                                               : NumberKind::kUnsigned);
}

// Also appends those of the arrays that a typedef nests in `array`. Returns false for an assumed rank.
bool append_dimensions(ArrayType& result, Dwarf_Die array) {
  const FrameScope scope = result.element.scope;
  for (Dwarf_Die& range : list_children(array)) {
    if (dwarf_tag(&range) != DW_TAG_subrange_type) return false;
    ArrayDimension dimension = make_counted_dimension(read_quantity(range, DW_AT_count, scope));
    if (!dimension.extent) dimension = {.extent = read_quantity(range, DW_AT_upper_bound, scope)};
    // GNU C ends a structure with such an array to give it any length.
    if (!result.element.is_fortran &&
        (find_number(range, DW_AT_count) == 0 || find_number(range, DW_AT_upper_bound) == UINT64_MAX))
      dimension.extent.reset();
    dimension.lower_bound = read_quantity(range, DW_AT_lower_bound, scope);
    dimension.byte_stride = read_quantity(range, DW_AT_byte_stride, scope);
    result.type.dimensions.push_back(std::move(dimension));
  }
  result.element = result.element.get_target(array);
  result.element.length_distance.reset();
  const auto inner = find_plain_type(array);
  if (result.element.is_fortran || get_tag(inner) != DW_TAG_array_type) return true;
  return result.type.dimensions.size() < kMaxTypeDepth && inner && append_dimensions(result, *inner);
}

bool describe_container(Dwarf_Die type, ArrayType& result) {
  for (const SequenceLayout& layout : kSequences) {
    if (!find_string(type, DW_AT_name).starts_with(layout.type_prefix)) continue;
    const auto begin = find_nested_member(type, layout.begin);
    const auto extent = find_nested_member(type, layout.extent);
    const auto pointer = begin && extent ? find_plain_type(begin->entry) : std::nullopt;
    // That of `vector<bool>` in libc++ has no end.
    if (!begin || !extent || !pointer || !has_pointer_type(*begin)) continue;
    ArrayDimension dimension = make_counted_dimension(make_load(extent->address_operations));
    if (dimension.extent && has_pointer_type(*extent)) {
      append_load(*dimension.extent, begin->address_operations)
          .location.expression.operations.push_back({.atom = DW_OP_minus});
      dimension.extent_kind = Extent::kByteCount;
    }
    result.type.kind = layout.is_text ? TypeKind::kCountedString : TypeKind::kArray;
    result.type.data_address = make_load(begin->address_operations);
    result.type.dimensions = {std::move(dimension)};
    result.element = result.element.get_target(*pointer);
    return true;
  }
  return false;
}

class TypeDescriber {
 public:
  explicit TypeDescriber(bool needs_parts) : needs_parts_(needs_parts) {}

  VariableType describe(const TypedEntry& object, int depth) {
    VariableType result{.name = format_type_name(object.entry), .size = get_static_size(object.entry)};
    const auto type = find_plain_type(object.entry);
    if (type && depth < kMaxTypeDepth && byte_count_ < kMaxDescriptionBytes)
      describe_kind(object, *type, depth, result);
    if (const auto bit_size = find_number(object.entry, DW_AT_bit_size);
        bit_size && get_tag(object.entry) == DW_TAG_member) {
      result.bit_offset = object.bit_offset;
      result.bit_size = *bit_size;
      result.size = (result.bit_offset + result.bit_size + 7) / 8;
    }
    std::vector<VariableType> children = std::exchange(result.children, {});
    byte_count_ += encode_value(result).size();
    result.children = std::move(children);
    return result;
  }

 private:
  void describe_kind(const TypedEntry& object, Dwarf_Die type, int depth, VariableType& result) {
    if (needs_parts_) type = find_type_definition(type);
    const int tag = dwarf_tag(&type);
    if (tag == DW_TAG_base_type) return set_number_kind(result, find_number_kind(type, result.size));
    if (tag == DW_TAG_enumeration_type) return describe_enumeration(type, result);
    if (tag == DW_TAG_string_type) return describe_fortran_string(object, type, result);
    if (tag == DW_TAG_pointer_type || is_reference(type))
      return describe_pointer(object, type, depth, result);
    if (const auto array = find_array_type(object, type, needs_parts_))
      return describe_array(*array, depth, result);
    if (is_structure(tag)) describe_structure(object, type, depth, result);
  }

  static void describe_fortran_string(const TypedEntry& object, Dwarf_Die type, VariableType& result) {
    auto length = read_quantity(type, DW_AT_string_length, object.scope);
    if (!length && object.length_distance)
      length = make_load({{.atom = DW_OP_plus_uconst, .number = *object.length_distance}});
    if (length) result.dimensions = {make_counted_dimension(std::move(length))};
    if (result.size != 0 || !result.dimensions.empty()) result.kind = TypeKind::kPaddedString;
  }

  // In Fortran, an allocatable or pointer scalar means its target. A chain of derived types need not end.
  void describe_pointer(const TypedEntry& object, Dwarf_Die type, int depth, VariableType& result) {
    const int target_tag = get_tag(find_plain_type(type));
    if (object.is_fortran && (target_tag == DW_TAG_base_type || target_tag == DW_TAG_string_type ||
                              (is_structure(target_tag) && needs_parts_ && depth == 0))) {
      VariableType target = describe(object.get_target(type), depth + 1);
      if (!target.data_address) {
        result = std::move(target);
        result.data_address = result.is_allocated = make_load();
        return;
      }
    }
    result.kind =
        has_character_type(type) && !is_reference(type) ? TypeKind::kStringPointer : TypeKind::kPointer;
    result.size = sizeof(uint64_t);
  }

  void describe_array(const ArrayType& array, int depth, VariableType& result) {
    const uint64_t element_size = array.type.children.front().size;
    const bool is_static = !array.type.data_address && result.size != 0 && element_size != 0;
    const bool is_text =
        array.type.kind == TypeKind::kCountedString ||
        (is_static && has_character_type(array.element.entry) && array.type.dimensions.size() == 1);
    if (is_static) result.name += fmt::format(", length {}", result.size / element_size);
    if (!needs_parts_ && !is_text) return;
    result.kind = is_text && is_static ? TypeKind::kString : array.type.kind;
    result.data_address = array.type.data_address;
    result.is_allocated = array.type.is_allocated;
    result.dimensions = array.type.dimensions;
    result.children = {describe(array.element, depth + 1)};
    if (result.children.front().kind == TypeKind::kStructure) result.children.front().size = element_size;
  }

  void describe_structure(const TypedEntry& object, Dwarf_Die type, int depth, VariableType& result) {
    if (const auto member = find_wrapped_member(type); member && is_at_start(*member)) {
      VariableType wrapped = describe(object.get_member(type, *member), depth);
      if (wrapped.kind != TypeKind::kOpaque) result = std::move(wrapped);
      return;
    }
    if (!needs_parts_ || dwarf_hasattr(&type, DW_AT_declaration) != 0) return;
    result.kind = TypeKind::kStructure;
    for (const NamedMember& member : list_data_members(type)) {
      std::string_view name = find_string(member.entry, DW_AT_name);
      if (name.empty()) name = "[base class]";
      if (name.starts_with(object.is_fortran ? "_" : "_vptr")) continue;  // The compiler's own.
      if (byte_count_ >= kMaxDescriptionBytes) {
        result.children.push_back({.name = "too many", .member_name = "[omitted members]"});
        break;
      }
      VariableType& child =
          result.children.emplace_back(describe(object.get_member(type, member), depth + 1));
      child.member_name = fmt::format("{}{}", name, member.is_hidden ? " [shadowed]" : "");
      child.member_offset.operations = member.address_operations;
      byte_count_ += child.member_name.size() + encode_value(child.member_offset).size();
    }
  }

  static bool is_at_start(const Member& member) {
    return std::ranges::all_of(member.address_operations, [](const Dwarf_Op& operation) {
      return operation.atom == DW_OP_plus_uconst && operation.number == 0;
    });
  }

  const bool needs_parts_;
  size_t byte_count_ = 0;
};

uint64_t sum_offsets(const Member& member) {
  uint64_t offset = 0;
  for (const Dwarf_Op& operation : member.address_operations) offset += operation.number;
  return offset;
}

}  // namespace

TypedEntry TypedEntry::get_member(Dwarf_Die type, const Member& member) const {
  TypedEntry result{member.entry, is_fortran, scope, member.bit_offset};
  const auto length =
      is_fortran && has_pointer_type(member)
          ? find_nested_member(type, fmt::format("_{}_length", find_string(member.entry, DW_AT_name)))
          : std::nullopt;
  if (length) result.length_distance = sum_offsets(*length) - sum_offsets(member);
  return result;
}

VariableType describe_type(const TypedEntry& object, bool needs_parts) {
  return TypeDescriber(needs_parts).describe(object, 0);
}

std::optional<ArrayType> find_array_type(const TypedEntry& object, Dwarf_Die type, bool needs_definitions) {
  ArrayType result{{.kind = TypeKind::kArray}, object};
  if (get_tag(type) == DW_TAG_array_type) {
    result.type.data_address = read_quantity(type, DW_AT_data_location, object.scope);
    result.type.is_allocated = read_quantity(type, DW_AT_allocated, object.scope);
    if (!result.type.is_allocated)
      result.type.is_allocated = read_quantity(type, DW_AT_associated, object.scope);
    if (!append_dimensions(result, type) || result.type.dimensions.empty()) return std::nullopt;
  } else if (get_tag(type) == DW_TAG_pointer_type) {
    const auto target = find_plain_type(type);
    if (!target || object.is_fortran) return std::nullopt;
    result.type.data_address = make_load();
    result.type.dimensions.emplace_back();
    result.element = object.get_target(type);
    if (get_tag(target) == DW_TAG_array_type && !append_dimensions(result, *target)) return std::nullopt;
  } else if (!describe_container(type, result)) {
    return std::nullopt;
  }
  uint64_t element_size = get_static_size(result.element.entry);
  if (const auto element = find_plain_type(result.element.entry);
      element && element_size == 0 && needs_definitions && is_structure(get_tag(element)))
    element_size = find_number(find_type_definition(*element), DW_AT_byte_size).value_or(0);
  result.type.children.push_back({.size = element_size});
  return result;
}

std::optional<Member> find_wrapped_member(Dwarf_Die type) {
  for (const WrapperLayout& layout : kWrappers) {
    if (!find_string(type, DW_AT_name).starts_with(layout.type_prefix)) continue;
    // Corrupt data could wrap a type in itself.
    if (auto member = find_nested_member(type, layout.value);
        member && !is_structure(get_tag(find_plain_type(member->entry))))
      return member;
  }
  return std::nullopt;
}

}  // namespace tgfs::symbols
