#include "provider/symbols/variable_entries.h"

#include <dwarf.h>

#include <algorithm>

#include "provider/symbols/member_lookup.h"

namespace tgfs::symbols {
namespace {

using LocationKind = VariableLocation::Kind;
using TypeKind = VariableType::Kind;

constexpr size_t kMaxEnumeratorCount = 256;
constexpr size_t kMaxConstantBytes = 256;

std::optional<uint64_t> find_register(const Dwarf_Op& operation) {
  if (operation.atom == DW_OP_regx) return operation.number;
  if (operation.atom >= DW_OP_reg0 && operation.atom <= DW_OP_reg31) return operation.atom - DW_OP_reg0;
  return std::nullopt;
}

VariableLocation make_constant(const Dwarf_Block& block) {
  return {.kind = LocationKind::kConstant,
          .bytes = {reinterpret_cast<const char*>(block.data),
                    std::min<size_t>(block.length, kMaxConstantBytes)}};
}

VariableLocation read_constant(Dwarf_Attribute& attribute) {
  if (Dwarf_Block block; dwarf_formblock(&attribute, &block) == 0) return make_constant(block);
  // A negative constant has a signed form.
  Dwarf_Word value = 0;
  if (dwarf_formudata(&attribute, &value) != 0) return {.kind = LocationKind::kUnsupported};
  return make_constant({sizeof value, reinterpret_cast<unsigned char*>(&value)});
}

VariableLocation read_expression(Dwarf_Attribute& attribute, Dwarf_Die* function, uint64_t address) {
  Dwarf_Op* operations = nullptr;
  size_t count = 0;
  const int list_count = dwarf_getlocation_addr(&attribute, address, &operations, &count, 1);
  if (list_count < 0) return {.kind = LocationKind::kUnsupported};
  if (list_count == 0 || count == 0) return {};

  if (const auto number = find_register(*operations); number && count == 1) {
    if (*number >= arch::kFirstVectorRegister)
      return {.kind = LocationKind::kVectorRegister, .number = *number - arch::kFirstVectorRegister};
    return {LocationKind::kValue, {{{.atom = DW_OP_bregx, .number = *number}}}};
  }
  if (Dwarf_Block block;
      count == 1 && dwarf_getlocation_implicit_value(&attribute, operations, &block) == 0) {
    return make_constant(block);
  }
  VariableLocation location{operations[count - 1].atom == DW_OP_stack_value ? LocationKind::kValue
                                                                            : LocationKind::kAddress};
  unwind::Expression& output = location.expression.operations;
  for (Dwarf_Op& operation :
       std::span(operations, location.kind == LocationKind::kValue ? count - 1 : count)) {
    Dwarf_Attribute other;
    switch (operation.atom) {
      case DW_OP_entry_value:  // Only the caller may still know the value.
      case DW_OP_GNU_entry_value:
      case DW_OP_implicit_pointer:
      case DW_OP_GNU_implicit_pointer:
      case DW_OP_GNU_parameter_ref:
        return {};
      case DW_OP_addrx:
      case DW_OP_GNU_addr_index:
        output.push_back({.atom = DW_OP_addr});
        if (dwarf_getlocation_attr(&attribute, &operation, &other) == 0)
          dwarf_formaddr(&other, &output.back().number);
        break;
      case DW_OP_fbreg: {
        const bool has_base =
            function != nullptr && dwarf_attr(function, DW_AT_frame_base, &other) != nullptr;
        const VariableLocation base =
            has_base ? read_expression(other, nullptr, address) : VariableLocation();
        if (base.expression.operations.empty()) return {.kind = LocationKind::kUnsupported};
        if (base.kind == LocationKind::kValue)
          location.frame_base_register = base.expression.operations[0].number;
        output.insert(output.end(), base.expression.operations.begin(), base.expression.operations.end());
        output.push_back({.atom = DW_OP_plus_uconst, .number = operation.number});
        break;
      }
      default:
        output.push_back(operation);
    }
    // The linker has discarded the variable.
    if (output.back().atom == DW_OP_addr && output.back().number == 0) return {};
  }
  return location;
}

// Changes the location of a pointer to that of its target.
void dereference_location(VariableLocation& location) {
  if (location.kind == LocationKind::kAddress) {
    location.expression.operations.push_back({.atom = DW_OP_deref});
  } else if (location.kind == LocationKind::kValue) {
    location.kind = LocationKind::kAddress;
  } else if (location.kind != LocationKind::kOptimizedOut) {
    location.kind = LocationKind::kUnsupported;
  }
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
    if (tag == DW_TAG_structure_type || tag == DW_TAG_union_type || tag == DW_TAG_class_type)
      return "struct" + suffix;
    if (tag == DW_TAG_pointer_type) suffix.insert(suffix.begin(), '*');
    if (tag == DW_TAG_array_type) suffix.insert(suffix.begin(), {'[', ']'});
  }
  return "void" + suffix;
}

TypeKind get_base_kind(Dwarf_Die type, uint64_t size) {
  if (size == 0 || size > sizeof(uint64_t)) return TypeKind::kOpaque;
  switch (find_number(type, DW_AT_encoding).value_or(0)) {
    case DW_ATE_signed:
    case DW_ATE_signed_char:
      return TypeKind::kSigned;
    case DW_ATE_unsigned:
    case DW_ATE_unsigned_char:
    case DW_ATE_UTF:
      return TypeKind::kUnsigned;
    case DW_ATE_boolean:
      return TypeKind::kBoolean;
    case DW_ATE_float:
      return size == sizeof(float) || size == sizeof(double) ? TypeKind::kFloat : TypeKind::kOpaque;
    default:
      return TypeKind::kOpaque;
  }
}

// Returns the type of `entry`.
VariableType describe_type(Dwarf_Die entry) {
  VariableType result{.name = format_type_name(entry)};
  auto type = find_plain_type(entry);
  if (!type) return result;
  const bool has_size = dwarf_aggregate_size(&*type, &result.size) == 0;
  switch (dwarf_tag(&*type)) {
    case DW_TAG_base_type:
      result.kind = get_base_kind(*type, result.size);
      break;
    case DW_TAG_enumeration_type:
      result.kind = get_base_kind(find_plain_type(*type).value_or(*type), result.size);
      for (const Dwarf_Die& enumerator : list_children(*type)) {
        const auto value = find_number(enumerator, DW_AT_const_value);
        if (value && result.enumerators.size() < kMaxEnumeratorCount) {
          result.enumerators.emplace_back(*value, find_string(enumerator, DW_AT_name));
        }
      }
      // DWARF 2 has no underlying type.
      if (!find_plain_type(*type) && !find_number(*type, DW_AT_encoding) &&
          result.size - 1 < sizeof(uint64_t)) {
        const auto is_negative = [](const auto& enumerator) { return enumerator.first > INT64_MAX; };
        result.kind =
            std::ranges::any_of(result.enumerators, is_negative) ? TypeKind::kSigned : TypeKind::kUnsigned;
      }
      break;
    case DW_TAG_pointer_type:
      result.kind = has_character_type(*type) ? TypeKind::kStringPointer : TypeKind::kPointer;
      result.size = sizeof(uint64_t);
      break;
    case DW_TAG_string_type:
      // With DW_AT_string_length, the size is that of the length.
      if (has_size && dwarf_hasattr(&*type, DW_AT_string_length) == 0) result.kind = TypeKind::kPaddedString;
      break;
    case DW_TAG_array_type: {
      auto element = find_plain_type(*type);
      Dwarf_Word element_size = 0;
      if (!has_size || !element || dwarf_aggregate_size(&*element, &element_size) != 0 || element_size == 0)
        break;
      if (has_character_type(*type) && list_children(*type).size() == 1) result.kind = TypeKind::kString;
      result.name += fmt::format(", length {}", result.size / element_size);
      break;
    }
    default:
      break;
  }
  return result;
}

bool is_call_site(Dwarf_Die entry, uint64_t return_address) {
  const int tag = dwarf_tag(&entry);
  Dwarf_Attribute attribute;
  Dwarf_Addr address = 0;
  return (tag == DW_TAG_call_site || tag == DW_TAG_GNU_call_site) &&
         dwarf_formaddr(
             dwarf_attr(&entry, tag == DW_TAG_call_site ? DW_AT_call_return_pc : DW_AT_low_pc, &attribute),
             &address) == 0 &&
         address == return_address;
}

// Returns the index of the argument that is passed in the register that `attribute` names.
std::optional<uint8_t> find_argument_index(Dwarf_Attribute* attribute) {
  Dwarf_Op* operation = nullptr;
  size_t count = 0;
  if (attribute == nullptr || dwarf_getlocation(attribute, &operation, &count) != 0 || count != 1)
    return std::nullopt;
  const auto& registers = arch::kCallArgumentRegisters;
  const auto* match = std::ranges::find(registers, find_register(*operation).value_or(UINT64_MAX));
  return match == registers.end() ? std::nullopt : std::optional<uint8_t>(match - registers.begin());
}

CallArgument read_call_argument(Dwarf_Attribute& attribute, Dwarf_Die* function, uint64_t address) {
  CallArgument argument{read_expression(attribute, function, address)};
  if (argument.value.kind == LocationKind::kAddress) argument.value.kind = LocationKind::kValue;
  Dwarf_Op* operation = nullptr;
  size_t count = 0;
  Dwarf_Attribute operand;
  if (dwarf_getlocation(&attribute, &operation, &count) == 0 && count == 1 &&
      (operation->atom == DW_OP_entry_value || operation->atom == DW_OP_GNU_entry_value) &&
      dwarf_getlocation_attr(&attribute, operation, &operand) == 0) {
    argument.parameter_index = find_argument_index(&operand);
  }
  return argument;
}

std::vector<CallArgument> read_register_arguments(Dwarf_Die call_site, Dwarf_Die* function,
                                                  uint64_t address) {
  std::vector<CallArgument> arguments(arch::kCallArgumentRegisters.size());
  for (Dwarf_Die& parameter : list_children(call_site)) {
    Dwarf_Attribute attribute;
    const auto index = find_argument_index(dwarf_attr(&parameter, DW_AT_location, &attribute));
    if (index && (dwarf_attr(&parameter, DW_AT_call_value, &attribute) != nullptr ||
                  dwarf_attr(&parameter, DW_AT_GNU_call_site_value, &attribute) != nullptr))
      arguments[*index] = read_call_argument(attribute, function, address);
  }
  return arguments;
}

}  // namespace

std::string_view get_linkage_name(Dwarf_Die entry) {
  const std::string_view name = find_string(entry, DW_AT_linkage_name);
  return name.empty() ? find_string(entry, DW_AT_name) : name;
}

CallSite describe_call_site(std::span<Dwarf_Die> scopes, uint64_t address) {
  Dwarf_Die* function = nullptr;
  for (Dwarf_Die& scope : scopes) {
    if (dwarf_tag(&scope) == DW_TAG_subprogram) function = &scope;
    for (const Dwarf_Die& entry : list_children(scope)) {
      if (!is_call_site(entry, address + 1)) continue;
      auto callee = find_reference(entry, DW_AT_call_origin);
      if (!callee) callee = find_reference(entry, DW_AT_abstract_origin);
      if (!callee || function == nullptr) return {};
      return {std::string(get_linkage_name(*function)), std::string(get_linkage_name(*callee)),
              read_register_arguments(entry, function, address)};
    }
  }
  return {};
}

VariableLocation read_frame_location(Dwarf_Die variable, Dwarf_Die* function, const FunctionParts& parts,
                                     uint64_t address) {
  VariableLocation location = read_location(variable, function, address);
  Dwarf_Attribute attribute;
  Dwarf_Op* first = nullptr;
  size_t count = 0;
  // This fails for a location list, which describes each instruction.
  const bool is_fixed =
      dwarf_getlocation(dwarf_attr_integrate(&variable, DW_AT_location, &attribute), &first, &count) == 0 &&
      count > 0;
  const bool is_saved_register =
      is_fixed &&
      std::ranges::count(arch::kCalleeSavedRegisters, find_register(*first).value_or(UINT64_MAX)) != 0;
  const bool is_register_relative = is_fixed && first->atom >= DW_OP_breg0 && first->atom <= DW_OP_breg31;
  const auto is_in = [address](Range range) { return range.begin <= address && address < range.end; };
  if (((is_saved_register || is_register_relative || (is_fixed && first->atom == DW_OP_fbreg)) &&
       is_in(parts.prologue)) ||
      (is_saved_register && is_in(parts.last_row)))
    return {.kind = LocationKind::kUnsupported};
  // A compiler whose frame base is a register also uses that directly, and with the same offsets.
  const unwind::Expression& operations = location.expression.operations;
  if (!operations.empty() && function != nullptr &&
      dwarf_attr(function, DW_AT_frame_base, &attribute) != nullptr) {
    const VariableLocation base = read_expression(attribute, nullptr, address);
    const uint64_t number = operations.front().atom - DW_OP_breg0;
    if (base.kind == LocationKind::kValue && !base.expression.operations.empty() &&
        (number == base.expression.operations.front().number || number == unwind::kStackPointer))
      location.frame_base_register = number;
  }
  // The canonical frame address holds everywhere.
  if (location.frame_base_register || is_register_relative) location.body_address = parts.prologue.end;
  return location;
}

VariableLocation read_location(Dwarf_Die variable, Dwarf_Die* function, uint64_t address) {
  Dwarf_Attribute attribute;
  if (dwarf_attr_integrate(&variable, DW_AT_location, &attribute) != nullptr)
    return read_expression(attribute, function, address);
  if (dwarf_attr_integrate(&variable, DW_AT_const_value, &attribute) != nullptr)
    return read_constant(attribute);
  return {};
}

std::vector<LocatedEntry> select_member(const LocatedEntry& object, std::string_view name) {
  VariableLocation location = object.location;
  auto type = find_plain_type(object.entry);
  for (int depth = 0;
       type && depth < kMaxEntryDepth && (is_reference(*type) || dwarf_tag(&*type) == DW_TAG_pointer_type);
       ++depth) {
    dereference_location(location);
    type = find_plain_type(*type);
  }
  if (location.kind > LocationKind::kAddress) location.kind = LocationKind::kUnsupported;
  std::vector<LocatedEntry> members;
  for (const Member& member : type ? find_members(*type, name) : std::vector<Member>()) {
    members.push_back({member.entry, location, member.bit_offset});
    std::ranges::copy(member.address_operations,
                      std::back_inserter(members.back().location.expression.operations));
  }
  return members;
}

Variable describe_variable(LocatedEntry located) {
  auto& [variable, location, bit_offset] = located;
  const auto bit_size = find_number(variable, DW_AT_bit_size);
  if (const auto type = find_plain_type(variable); type && is_reference(*type)) {
    dereference_location(location);
    variable = *type;
  }
  VariableType type = describe_type(variable);
  if (bit_size) {
    type.bit_offset = bit_offset;
    type.bit_size = *bit_size;
    type.size = (type.bit_offset + type.bit_size + 7) / 8;
  }
  return Variable{.location = std::move(location), .type = std::move(type)};
}

}  // namespace tgfs::symbols
