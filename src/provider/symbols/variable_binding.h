// Where the dynamic loader has bound a variable. DWARF has the address of a file's own copy, which is unused
// if the executable or an earlier library defines the same symbol.
#pragma once

#include <map>
#include <span>

#include "provider/entry/file_query.h"
#include "provider/symbols/variable.h"
#include "provider/unwind/dynamic_symbols.h"

namespace tgfs::symbols {

// Serves one read of one process.
class VariableBinder {
 public:
  explicit VariableBinder(unwind::Memory& memory) : memory_(memory) {}

  // Replaces the link-time addresses in `location` by the run-time addresses that the code of `file` uses.
  void bind_location(const unwind::LoadedFile& file, VariableLocation& location);

  // The same for the copy that the whole process uses. `files` has the executable first. Returns ENOTUNIQ if
  // they use several copies.
  Status bind_global(std::span<const unwind::LoadedFilePointer> files, const unwind::LoadedFile& file,
                     GlobalVariable& global);

 private:
  using Bindings = std::optional<std::vector<unwind::SymbolBinding>>;
  const Bindings& get_bindings(const unwind::LoadedFile& file);

  unwind::Memory& memory_;
  std::map<uint64_t, Bindings> bindings_;  // By base address.
};

// Returns the global of a process with `files`, nothing if an answer is missing, ENOENT, or ENOTUNIQ.
Result<std::optional<Variable>> find_bound_global(QueryContext& queries, unwind::Memory& memory,
                                                  std::vector<unwind::LoadedFilePointer> files,
                                                  std::string_view program_path, const std::string& name);

}  // namespace tgfs::symbols
