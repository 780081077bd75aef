#include "provider/symbols/variable_entries.h"

#include <dwarf.h>

#include <algorithm>

#include "provider/symbols/entries.h"

namespace tgfs::symbols {
namespace {

using LocationKind = VariableLocation::Kind;

constexpr size_t kMaxConstantBytes = 256;

std::optional<uint64_t> find_register(const Dwarf_Op& operation) {
  if (operation.atom == DW_OP_regx) return operation.number;
  if (operation.atom >= DW_OP_reg0 && operation.atom <= DW_OP_reg31) return operation.atom - DW_OP_reg0;
  return std::nullopt;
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

VariableLocation read_expression(Dwarf_Attribute& attribute, Dwarf_Die* function, uint64_t address);

VariableLocation read_frame_base(Dwarf_Die* function, uint64_t address) {
  Dwarf_Attribute attribute;
  const bool has_base = function != nullptr && dwarf_attr(function, DW_AT_frame_base, &attribute) != nullptr;
  return has_base ? read_expression(attribute, nullptr, address) : VariableLocation();
}

// `operations` belong to `attribute`, and describe the whole value or one piece.
VariableLocation translate_operations(Dwarf_Attribute& attribute, Dwarf_Op* operations, size_t count,
                                      Dwarf_Die* function, uint64_t address) {
  if (count == 0) return {};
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
      case DW_OP_entry_value:
      case DW_OP_GNU_entry_value: {
        const auto index = find_argument_index(
            dwarf_getlocation_attr(&attribute, &operation, &other) == 0 ? &other : nullptr);
        if (!index) return {};
        output.push_back({.atom = DW_OP_entry_value, .number = *index});
        break;
      }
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
      case DW_OP_constx:
      case DW_OP_GNU_const_index:
        output.push_back({.atom = DW_OP_const8u});
        if (dwarf_getlocation_attr(&attribute, &operation, &other) != 0 ||
            dwarf_formudata(&other, &output.back().number) != 0)
          return {.kind = LocationKind::kUnsupported};
        break;
      case DW_OP_form_tls_address:
      case DW_OP_GNU_push_tls_address:
        if (output.size() != 1) return {.kind = LocationKind::kUnsupported};
        output.back().atom = DW_OP_form_tls_address;
        break;
      case DW_OP_fbreg: {
        const VariableLocation base = read_frame_base(function, address);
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
  }
  // The linker has discarded the variable.
  const auto is_discarded = [](const Dwarf_Op& step) { return step.atom == DW_OP_addr && step.number == 0; };
  return std::ranges::any_of(output, is_discarded) ? VariableLocation() : location;
}

VariableLocation read_expression(Dwarf_Attribute& attribute, Dwarf_Die* function, uint64_t address) {
  Dwarf_Op* operations = nullptr;
  size_t count = 0;
  const int list_count = dwarf_getlocation_addr(&attribute, address, &operations, &count, 1);
  if (list_count < 0) return {.kind = LocationKind::kUnsupported};
  if (list_count == 0 || count == 0) return {};
  if (operations[count - 1].atom != DW_OP_piece)
    return translate_operations(attribute, operations, count, function, address);
  VariableLocation location{LocationKind::kPieces};
  for (size_t begin = 0, end = 0; end < count; ++end) {
    // The offsets of all later pieces would be wrong.
    if (operations[end].atom == DW_OP_bit_piece) return {.kind = LocationKind::kUnsupported};
    if (operations[end].atom != DW_OP_piece) continue;
    location.pieces.push_back(
        translate_operations(attribute, operations + begin, end - begin, function, address));
    location.pieces.back().piece_size = operations[end].number;
    begin = end + 1;
  }
  return location;
}

// The location of `attribute` may not hold in all parts of the function.
void restrict_to_frame(VariableLocation& location, Dwarf_Attribute& attribute, const FrameScope& scope) {
  if (!scope.function) return;
  Dwarf_Op* first = nullptr;
  size_t count = 0;
  // This fails for a location list, which describes each instruction.
  const bool is_fixed = dwarf_getlocation(&attribute, &first, &count) == 0 && count > 0;
  const bool is_saved_register =
      is_fixed &&
      std::ranges::count(arch::kCalleeSavedRegisters, find_register(*first).value_or(UINT64_MAX)) != 0;
  const bool is_register_relative = is_fixed && first->atom >= DW_OP_breg0 && first->atom <= DW_OP_breg31;
  const bool is_in_frame = is_fixed && (first->atom == DW_OP_fbreg || location.kind == LocationKind::kPieces);
  const auto is_in = [&](Range range) { return range.begin <= scope.address && scope.address < range.end; };
  if (((is_saved_register || is_register_relative || is_in_frame) && is_in(scope.parts.prologue)) ||
      (is_saved_register && is_in(scope.parts.last_row))) {
    location = {.kind = LocationKind::kUnsupported};
    return;
  }
  Dwarf_Die function = *scope.function;
  const VariableLocation base = read_frame_base(&function, scope.address);
  for (VariableLocation& part : location.pieces.empty() ? std::span(&location, 1) : location.pieces) {
    const unwind::Expression& operations = part.expression.operations;
    if (operations.empty()) continue;
    // A compiler whose frame base is a register also uses that directly, and with the same offsets.
    const uint64_t number = operations.front().atom - DW_OP_breg0;
    if (base.kind == LocationKind::kValue && !base.expression.operations.empty() &&
        (number == base.expression.operations.front().number || number == unwind::kStackPointer))
      part.frame_base_register = number;
    // The canonical frame address holds everywhere.
    if (part.frame_base_register || is_register_relative) part.body_address = scope.parts.prologue.end;
  }
}

VariableLocation read_scoped_expression(Dwarf_Attribute& attribute, const FrameScope& scope) {
  std::optional<Dwarf_Die> function = scope.function;
  VariableLocation location = read_expression(attribute, function ? &*function : nullptr, scope.address);
  restrict_to_frame(location, attribute, scope);
  return location;
}

bool has_constant_form(Dwarf_Attribute& attribute) {
  constexpr std::array<unsigned, 7> kForms = {DW_FORM_data1,         DW_FORM_data2, DW_FORM_data4,
                                              DW_FORM_data8,         DW_FORM_sdata, DW_FORM_udata,
                                              DW_FORM_implicit_const};
  return std::ranges::count(kForms, dwarf_whatform(&attribute)) != 0;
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

CallArgument read_call_argument(Dwarf_Attribute& attribute, Dwarf_Die* function, uint64_t address) {
  CallArgument argument{read_expression(attribute, function, address)};
  if (argument.value.kind == LocationKind::kAddress) argument.value.kind = LocationKind::kValue;
  const unwind::Expression& operations = argument.value.expression.operations;
  if (operations.size() == 1 && operations.front().atom == DW_OP_entry_value)
    argument.parameter_index = operations.front().number;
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

bool has_any_attribute(Dwarf_Die entry, std::initializer_list<unsigned> names) {
  return std::ranges::any_of(names, [&](unsigned name) { return dwarf_hasattr(&entry, name) != 0; });
}

bool has_tail_call(Dwarf_Die scope, int depth = 0) {
  return depth > kMaxEntryDepth || has_any_attribute(scope, {DW_AT_call_tail_call, DW_AT_GNU_tail_call}) ||
         std::ranges::any_of(list_children(scope),
                             [&](Dwarf_Die child) { return has_tail_call(child, depth + 1); });
}

bool may_make_tail_call(Dwarf_Die function) {
  return !has_any_attribute(function, {DW_AT_call_all_calls, DW_AT_call_all_tail_calls,
                                       DW_AT_GNU_all_call_sites, DW_AT_GNU_all_tail_call_sites}) ||
         has_tail_call(function);
}

}  // namespace

std::string_view get_linkage_name(Dwarf_Die entry) {
  const std::string_view name = find_string(entry, DW_AT_linkage_name);
  return name.empty() ? find_string(entry, DW_AT_name) : name;
}

CallSite describe_call_site(std::span<Dwarf_Die> scopes, uint64_t address) {
  CallSite site;
  Dwarf_Die* function = nullptr;
  for (Dwarf_Die& scope : scopes) {
    if (dwarf_tag(&scope) == DW_TAG_subprogram) {
      function = &scope;
      site = {.caller = std::string(get_linkage_name(scope)),
              .may_caller_make_tail_call = may_make_tail_call(scope)};
    }
    for (const Dwarf_Die& entry : list_children(scope)) {
      if (!is_call_site(entry, address + 1)) continue;
      auto callee = find_reference(entry, DW_AT_call_origin);
      if (!callee) callee = find_reference(entry, DW_AT_abstract_origin);
      if (!callee || function == nullptr) return site;
      site.callee = get_linkage_name(*callee);
      site.register_arguments = read_register_arguments(entry, function, address);
      return site;
    }
  }
  return site;
}

VariableLocation read_location(Dwarf_Die variable, const FrameScope& scope) {
  Dwarf_Attribute attribute;
  if (dwarf_attr_integrate(&variable, DW_AT_location, &attribute) != nullptr)
    return read_scoped_expression(attribute, scope);
  if (dwarf_attr_integrate(&variable, DW_AT_const_value, &attribute) != nullptr)
    return read_constant(attribute);
  return {};
}

std::optional<Quantity> read_quantity(Dwarf_Die entry, unsigned attribute_name, const FrameScope& scope) {
  Dwarf_Attribute attribute;
  if (dwarf_attr_integrate(&entry, attribute_name, &attribute) == nullptr) return std::nullopt;
  if (has_constant_form(attribute)) return Quantity{read_constant(attribute)};
  if (const auto variable = find_reference(entry, attribute_name)) {
    const auto type = find_plain_type(*variable);
    const auto size = type ? find_number(*type, DW_AT_byte_size) : std::nullopt;
    if (!type || !size) return Quantity{{.kind = LocationKind::kUnsupported}};
    return Quantity{read_location(*variable, scope), *size,
                    find_number(*type, DW_AT_encoding) == DW_ATE_signed};
  }
  Quantity quantity{read_scoped_expression(attribute, scope)};
  // Only the expression of a string's length gives a location, and not a value.
  if (attribute_name == DW_AT_string_length) {
    quantity.size = find_number(entry, DW_AT_string_length_byte_size)
                        .value_or(find_number(entry, DW_AT_byte_size).value_or(sizeof(uint64_t)));
  } else if (quantity.location.kind == LocationKind::kAddress) {
    quantity.location.kind = LocationKind::kValue;
  }
  return quantity;
}

}  // namespace tgfs::symbols
