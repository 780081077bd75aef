// The addresses of a function or a source line (Topic::kFunctionAddresses and Topic::kLineAddresses).
#pragma once

#include "provider/symbols/file_table.h"

namespace tgfs::symbols {

struct CodeLocations {
  std::vector<uint64_t> addresses;  // Link-time, sorted.
  bool is_indirect = false;         // The function is an IFUNC, whose address only the loader knows.
  bool has_source_file = false;
  uint64_t next_line = 0;  // For a line without code: the next one that has some, or 0.

  TGFS_FIELDS(addresses, is_indirect, has_source_file, next_line)
};

// Whether `symbol` is an entry of the function `name`, which may leave out outer namespaces, classes and
// modules, and has no template arguments.
bool is_function_symbol(std::string_view symbol, std::string_view name);
// Whether `location` is FILE:LINE, and not a function.
bool is_source_line(std::string_view location);

LoadedTable load_function_address_table(DebugFileSearch& search);
LoadedTable load_line_address_table(DebugFileSearch& search);

// Returns nothing if the answer is missing. In each function and inlined call, a line has the address of each
// copy of its first statement.
std::optional<CodeLocations> find_code_locations(QueryContext& queries, const unwind::LoadedFilePointer& file,
                                                 std::string_view location, bool is_optional);

}  // namespace tgfs::symbols
