#include "provider/symbols/variable_tables.h"

#include <dwarf.h>

#include <algorithm>

#include "provider/symbols/debug_units.h"
#include "provider/symbols/discarded_variables.h"
#include "provider/symbols/entries.h"
#include "provider/symbols/global_search.h"
#include "provider/symbols/variable_selection.h"

namespace tgfs::symbols {
namespace {

// With the variables of Fortran's COMMON blocks, in place of those blocks.
std::vector<Dwarf_Die> list_variables(Dwarf_Die scope) {
  std::vector<Dwarf_Die> variables;
  for (Dwarf_Die& child : list_children(scope)) {
    if (is_variable(child)) variables.push_back(child);
    if (dwarf_tag(&child) == DW_TAG_common_block)
      std::ranges::copy(list_children(child), std::back_inserter(variables));
  }
  // clang omits the variables that it has optimized out of a function's instance.
  const auto origin = find_reference(scope, DW_AT_abstract_origin);
  for (const Dwarf_Die& declared : origin ? list_children(*origin) : std::vector<Dwarf_Die>()) {
    const std::string_view name = find_string(declared, DW_AT_name);
    const auto is_same = [name](Dwarf_Die other) { return find_string(other, DW_AT_name) == name; };
    if (is_variable(declared) && std::ranges::none_of(variables, is_same)) variables.push_back(declared);
  }
  return variables;
}

// Returns the COMMON block of `scope` that has `variable`, or else `variable`.
Dwarf_Die find_storage(Dwarf_Die scope, Dwarf_Die variable) {
  if (!is_fortran(variable)) return variable;
  for (Dwarf_Die& child : list_children(scope)) {
    if (dwarf_tag(&child) == DW_TAG_common_block &&
        std::ranges::count(list_children(child), variable.addr, &Dwarf_Die::addr) != 0)
      return child;
  }
  return variable;
}

// Whether the declaration of `variable` is on a later line of the same file than the current line of the
// function or inlined call that has `inner_scopes` around `address`.
bool is_declared_later(Dwarf_Die variable, std::span<Dwarf_Die> inner_scopes, const LineRows& rows,
                       uint64_t address) {
  // With -flto, the declaration is in another unit, whose files have other indexes.
  const bool has_other_indexes = find_declaration(variable).cu != variable.cu;
  const auto is_later = [&](std::optional<uint64_t> file_index, uint64_t line_number) {
    return line_number != 0 && (has_other_indexes || find_number(variable, DW_AT_decl_file) == file_index) &&
           find_number(variable, DW_AT_decl_line) > line_number;
  };
  for (Dwarf_Die& scope : inner_scopes) {
    if (dwarf_tag(&scope) == DW_TAG_inlined_subroutine)
      return is_later(find_number(scope, DW_AT_call_file), find_number(scope, DW_AT_call_line).value_or(0));
  }
  const LineRow* row = rows.find_row(address);
  return row != nullptr && is_later(uint64_t{row->file_index}, row->line_number);
}

struct FrameQuestion {
  uint64_t address = 0;
  bool is_about_call = false;
  std::optional<uint64_t> variable_index;  // Selects only the part of this variable at `path`.
  VariablePath path;

  TGFS_FIELDS(address, is_about_call, variable_index, path)
};

struct NamedEntry : LocatedEntry {
  std::string name;
};

std::vector<NamedEntry> list_frame_variables(DebugUnits& units, std::span<Dwarf_Die> scopes,
                                             const LineRows& rows, uint64_t address) {
  std::vector<NamedEntry> variables;
  FrameScope frame{.address = address};
  std::string prefix;
  size_t first_index = 0;  // Of the variables of the current function or inlined call.
  for (Dwarf_Die& scope : scopes) {
    const int tag = dwarf_tag(&scope);
    if (tag == DW_TAG_subprogram) {
      frame.function = scope;
      frame.parts = rows.find_parts(scope);
    }
    if (tag == DW_TAG_subprogram || tag == DW_TAG_inlined_subroutine) {
      first_index = variables.size();
      prefix.clear();
      for (const Dwarf_Die& outer : list_named_scopes(scope))
        prefix.append(find_string(outer, DW_AT_name)) += '.';
      prefix.append(find_string(scope, DW_AT_name)) += '.';
    }
    const size_t outer_count = variables.size();
    for (const Dwarf_Die& entry : list_variables(scope)) {
      const std::string_view name = find_string(entry, DW_AT_name);
      // Such names are the compiler's: `__func__`, `__for_range`, and the bounds of Fortran's arrays.
      if (name.empty() || name.starts_with("__") || name.find('.') != std::string_view::npos) continue;
      if (variables.size() == kMaxFrameVariableCount) continue;
      NamedEntry variable{{{entry, is_fortran(entry), frame}, read_location(entry, frame)}};
      if (!variable.location.expression.operations.empty() &&
          is_discarded_variable(*units.get_file(), entry, find_storage(scope, entry)))
        variable.location = {};
      variable.name = prefix + std::string(name);
      const std::span outer_variables = std::span(variables).subspan(first_index, outer_count - first_index);
      if (const auto outer = std::ranges::find(outer_variables, variable.name, &NamedEntry::name);
          outer != outer_variables.end()) {
        // A block starts before its declarations.
        const bool is_declared =
            !is_declared_later(entry, {&scope + 1, scopes.data() + scopes.size()}, rows, address);
        (is_declared ? outer->name : variable.name) += " [shadowed]";
      }
      variables.push_back(std::move(variable));
    }
  }
  return variables;
}

std::vector<Variable> describe_parts(const LocatedEntry& variable, const VariablePath& path) {
  std::vector<LocatedEntry> parts{variable};
  for (const std::string& name : path.names) {
    if (parts.size() == 1) parts = select_part(parts.front(), name);
    std::erase_if(parts, [](const LocatedEntry& part) { return part.is_static; });
  }
  std::vector<Variable> variables;
  for (LocatedEntry& part : std::span(parts).first(std::min<size_t>(parts.size(), 2)))
    variables.push_back(describe_variable(std::move(part), path.needs_parts));
  return variables;
}

std::string describe_frame(DebugUnits& units, std::string_view encoded_question) {
  const auto question = decode_value<FrameQuestion>(encoded_question).value_or(FrameQuestion());
  const auto unit = units.find_unit(question.address);
  if (!unit) return question.is_about_call ? encode_value(CallSite()) : encode_value(std::vector<Variable>());
  const LineRows& rows = units.get_line_rows(*unit);
  std::vector<Dwarf_Die> scopes = find_scopes(*unit, rows, question.address);
  if (question.is_about_call) return encode_value(describe_call_site(scopes, question.address));
  std::vector<NamedEntry> entries = list_frame_variables(units, scopes, rows, question.address);
  if (question.variable_index && *question.variable_index < entries.size())
    return encode_value(describe_parts(entries[*question.variable_index], question.path));
  std::vector<Variable> variables;
  for (NamedEntry& entry : question.variable_index ? std::span<NamedEntry>() : entries) {
    variables.push_back(describe_variable(entry, /*needs_parts=*/false));
    variables.back().name = std::move(entry.name);
  }
  return encode_value(variables);
}

template <typename Element>
std::optional<std::vector<Element>> find_list(QueryContext& queries, const unwind::LoadedFilePointer& file,
                                              Topic topic, std::string_view question) {
  const auto answer = find_answer(queries, file, topic, question);
  if (!answer) return std::nullopt;
  return decode_value<std::vector<Element>>(answer->view).value_or(std::vector<Element>());
}

}  // namespace

LoadedTable load_frame_variable_table(DebugFileSearch& search) {
  return DebugUnits::load_table(search, describe_frame);
}

LoadedTable load_global_variable_table(DebugFileSearch& search) {
  return DebugUnits::load_table(search, [index = std::optional<GlobalIndex>()](
                                            DebugUnits& units, std::string_view path) mutable {
    if (!index) index.emplace(units.get_file());
    return encode_value(find_definitions(*index, decode_value<VariablePath>(path).value_or(VariablePath())));
  });
}

std::optional<std::vector<Variable>> find_frame_variables(QueryContext& queries, const unwind::Frame& frame) {
  return find_list<Variable>(queries, frame.file, Topic::kFrameVariables,
                             encode_value(FrameQuestion{frame.address}));
}

std::optional<std::vector<Variable>> find_variable_parts(QueryContext& queries, const unwind::Frame& frame,
                                                         size_t variable_index, const VariablePath& path) {
  return find_list<Variable>(queries, frame.file, Topic::kFrameVariables,
                             encode_value(FrameQuestion{frame.address, false, variable_index, path}));
}

CallSite find_call_site(QueryContext& queries, const unwind::Frame& frame) {
  const auto answer =
      find_answer(queries, frame.file, Topic::kFrameVariables,
                  encode_value(FrameQuestion{.address = frame.address, .is_about_call = true}));
  return answer ? decode_value<CallSite>(answer->view).value_or(CallSite()) : CallSite();
}

std::optional<std::vector<GlobalVariable>> find_global_variables(QueryContext& queries,
                                                                 const unwind::LoadedFilePointer& file,
                                                                 const VariablePath& path) {
  return find_list<GlobalVariable>(queries, file, Topic::kGlobalVariable, encode_value(path));
}

}  // namespace tgfs::symbols
