// The search for a name in the symbol table of a file itself (Topic::kExternalVariable).
#pragma once

#include "provider/symbols/file_table.h"

namespace tgfs::symbols {

std::vector<Elf64_Sym> find_defined_symbols(ElfFile& file, std::string_view name);
// The quality of an answer that needs no debug file.
AnswerQuality get_symbol_search_quality(const DebugFileSearch& search);

LoadedTable load_external_variable_table(DebugFileSearch& search);
// Returns whether `file` defines an external variable with the symbol `name`, or nothing if the answer is
// missing.
std::optional<bool> has_external_variable(QueryContext& queries, const unwind::LoadedFilePointer& file,
                                          std::string_view name);

}  // namespace tgfs::symbols
