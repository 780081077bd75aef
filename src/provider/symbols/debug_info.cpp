#include "provider/symbols/debug_info.h"

#include <dwarf.h>
#include <fmt/format.h>

#include <algorithm>
#include <filesystem>

#include "provider/symbols/demangle.h"

namespace tgfs::unwind {
namespace {

constexpr int kMaxScopeDepth = 256;

std::string format_frame(const std::string& function_name, const char* file_path, uint64_t line_number) {
  if (file_path == nullptr || line_number == 0) return function_name;
  return fmt::format("{} at {}:{}", function_name, std::filesystem::path(file_path).filename().string(),
                     line_number);
}

// Appends the inlined calls below `scope` that contain `address`, outermost first. Returns whether any scope
// contains it. Unlike dwarf_getscopes, also finds functions nested in other functions: OpenMP regions,
// lambdas and Fortran's internal procedures.
bool collect_inlined_calls(Dwarf_Die scope, uint64_t address, int depth, std::vector<Dwarf_Die>& calls) {
  Dwarf_Die child;
  if (depth > kMaxScopeDepth) return false;
  for (int result = dwarf_child(&scope, &child); result == 0; result = dwarf_siblingof(&child, &child)) {
    const bool contains_address = dwarf_haspc(&child, address) == 1;
    const bool is_inlined = dwarf_tag(&child) == DW_TAG_inlined_subroutine;
    if (is_inlined && !contains_address) continue;
    if (is_inlined) calls.push_back(child);
    if (collect_inlined_calls(child, address, depth + 1, calls) || contains_address) return true;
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

DebugInfo::DebugInfo(const ElfFile& file)
    : dwarf_(dwarf_begin_elf(file.get_handle(), DWARF_C_READ, nullptr), dwarf_end) {
  UnitRange range{};
  for (Dwarf_CU* unit = nullptr;
       dwarf_get_units(dwarf_.get(), unit, &unit, nullptr, nullptr, &range.unit, nullptr) == 0;) {
    Dwarf_Addr base = 0;
    for (ptrdiff_t offset = 0;
         (offset = dwarf_ranges(&range.unit, offset, &base, &range.start, &range.end)) > 0;) {
      if (range.start != 0) unit_ranges_.push_back(range);  // The linker moves discarded code to address 0.
    }
  }
}

std::vector<std::string> DebugInfo::format_source_frames(uint64_t address, std::string function_name) {
  const auto range = std::find_if(unit_ranges_.begin(), unit_ranges_.end(), [&](const UnitRange& candidate) {
    return candidate.start <= address && address < candidate.end;
  });
  if (range == unit_ranges_.end()) return {function_name};

  std::vector<Dwarf_Die> calls;
  collect_inlined_calls(range->unit, address, 0, calls);
  Dwarf_Files* files = nullptr;
  dwarf_getsrcfiles(&range->unit, &files, nullptr);

  std::vector<std::string> frames;
  for (Dwarf_Die& call : calls) {
    const char* file_path = dwarf_filesrc(files, get_number(call, DW_AT_call_file), nullptr, nullptr);
    frames.push_back(format_frame(function_name, file_path, get_number(call, DW_AT_call_line)));
    function_name = get_function_name(call);
  }
  Dwarf_Line* line = dwarf_getsrc_die(&range->unit, address);
  int line_number = 0;
  dwarf_lineno(line, &line_number);
  frames.push_back(format_frame(function_name, dwarf_linesrc(line, nullptr, nullptr), line_number));
  return frames;
}

}  // namespace tgfs::unwind
