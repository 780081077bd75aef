#include "provider/symbols/source_lines.h"

#include <dwarf.h>
#include <fmt/format.h>

#include <filesystem>

#include "provider/symbols/demangle.h"

namespace tgfs::symbols {
namespace {

constexpr int kMaxScopeDepth = 256;

std::string format_frame(const std::string& function_name, const char* file_path, uint64_t line_number) {
  if (file_path == nullptr || line_number == 0) return function_name;
  return fmt::format("{} at {}:{}", function_name, std::filesystem::path(file_path).filename().string(),
                     line_number);
}

// Appends the inlined calls below `scope` that contain `address`, outermost first. Returns whether any scope
// contains it. With `is_exhaustive`, and unlike dwarf_getscopes, also finds functions nested in other
// functions and in types: OpenMP regions, lambdas and Fortran's internal procedures.
bool collect_inlined_calls(Dwarf_Die scope, uint64_t address, bool is_exhaustive, int depth,
                           std::vector<Dwarf_Die>& calls) {
  Dwarf_Die child;
  if (depth > kMaxScopeDepth) return false;
  for (int result = dwarf_child(&scope, &child); result == 0; result = dwarf_siblingof(&child, &child)) {
    const int tag = dwarf_tag(&child);
    const bool contains_address = dwarf_haspc(&child, address) == 1;
    const bool is_inlined = tag == DW_TAG_inlined_subroutine;
    const bool may_have_function =
        is_exhaustive ? !is_inlined : tag == DW_TAG_namespace || tag == DW_TAG_module;
    if (!contains_address && !may_have_function) continue;
    if (is_inlined) calls.push_back(child);
    if (collect_inlined_calls(child, address, is_exhaustive || contains_address, depth + 1, calls) ||
        contains_address) {
      return true;
    }
  }
  return false;
}

std::string get_function_name(Dwarf_Die& function) {
  for (const unsigned name : {DW_AT_linkage_name, DW_AT_name}) {
    Dwarf_Attribute attribute;
    if (const char* text = dwarf_formstring(dwarf_attr_integrate(&function, name, &attribute))) {
      return demangle_symbol(text);
    }
  }
  return "[inlined]";
}

Dwarf_Word get_number(Dwarf_Die& entry, unsigned attribute_name) {
  Dwarf_Attribute attribute;
  Dwarf_Word value = 0;
  dwarf_formudata(dwarf_attr(&entry, attribute_name, &attribute), &value);
  return value;
}

}  // namespace

std::vector<std::string> format_source_frames(Dwarf_Die unit, uint64_t address) {
  // A skeleton unit has the line table, and its split unit in a `.dwo` file has the scopes.
  Dwarf_Die scopes = unit;
  uint8_t unit_type = 0;
  Dwarf_Die split_unit{};
  if (dwarf_cu_info(unit.cu, nullptr, &unit_type, nullptr, &split_unit, nullptr, nullptr, nullptr) == 0 &&
      unit_type == DW_UT_skeleton && split_unit.addr != nullptr) {
    scopes = split_unit;
  }
  std::vector<Dwarf_Die> calls;
  if (!collect_inlined_calls(scopes, address, /*is_exhaustive=*/false, 0, calls)) {
    collect_inlined_calls(scopes, address, /*is_exhaustive=*/true, 0, calls);
  }
  Dwarf_Files* files = nullptr;
  dwarf_getsrcfiles(&unit, &files, nullptr);

  std::string function_name;
  std::vector<std::string> frames;
  for (Dwarf_Die& call : calls) {
    const char* file_path = dwarf_filesrc(files, get_number(call, DW_AT_call_file), nullptr, nullptr);
    frames.push_back(format_frame(function_name, file_path, get_number(call, DW_AT_call_line)));
    function_name = get_function_name(call);
  }
  Dwarf_Line* line = dwarf_getsrc_die(&unit, address);
  int line_number = 0;
  dwarf_lineno(line, &line_number);
  frames.push_back(format_frame(function_name, dwarf_linesrc(line, nullptr, nullptr), line_number));
  return frames;
}

}  // namespace tgfs::symbols
