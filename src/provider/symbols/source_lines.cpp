#include "provider/symbols/source_lines.h"

#include <dwarf.h>
#include <fmt/format.h>

#include <filesystem>

#include "provider/symbols/demangle.h"
#include "provider/symbols/entries.h"

namespace tgfs::symbols {
namespace {

std::string format_frame(const std::string& function_name, const char* file_path, uint64_t line_number) {
  if (file_path == nullptr || line_number == 0) return function_name;
  return fmt::format("{} at {}:{}", function_name, std::filesystem::path(file_path).filename().string(),
                     line_number);
}

std::string get_function_name(Dwarf_Die& function) {
  for (const unsigned name : {DW_AT_linkage_name, DW_AT_name}) {
    if (const std::string_view text = find_string(function, name); !text.empty())
      return demangle_symbol(text);
  }
  return "[inlined]";
}

}  // namespace

std::vector<std::string> format_source_frames(Dwarf_Die unit, const LineRows& rows, uint64_t address) {
  Dwarf_Files* files = nullptr;
  dwarf_getsrcfiles(&unit, &files, nullptr);

  std::string function_name;
  std::vector<std::string> frames;
  for (Dwarf_Die& call : find_scopes(unit, rows, address)) {
    if (dwarf_tag(&call) != DW_TAG_inlined_subroutine) continue;
    const char* file_path =
        dwarf_filesrc(files, find_number(call, DW_AT_call_file).value_or(0), nullptr, nullptr);
    frames.push_back(format_frame(function_name, file_path, find_number(call, DW_AT_call_line).value_or(0)));
    function_name = get_function_name(call);
  }
  const LineRow* row = rows.find_row(address);
  frames.push_back(row == nullptr
                       ? function_name
                       : format_frame(function_name, dwarf_filesrc(files, row->file_index, nullptr, nullptr),
                                      row->line_number));
  return frames;
}

}  // namespace tgfs::symbols
