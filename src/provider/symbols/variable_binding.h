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
  // Returns the address of one thread's copy of a file's thread-local variables.
  using StorageFinder = std::function<std::optional<uint64_t>(const unwind::LoadedFile&)>;

  explicit VariableBinder(unwind::Memory& memory, StorageFinder find_storage = {})
      : memory_(memory), find_storage_(std::move(find_storage)) {}

  // Replaces the link-time addresses in `location` by the run-time addresses that the code of `file` uses.
  void bind_location(const unwind::LoadedFile& file, VariableLocation& location);

  // The same for the copy that the whole process uses. `files` has the executable first. Returns ENOTUNIQ if
  // they use several copies.
  Status bind_global(std::span<const unwind::LoadedFilePointer> files, const unwind::LoadedFile& file,
                     GlobalVariable& global);

  unwind::Memory& get_memory() const { return memory_; }

 private:
  using Bindings = std::optional<std::vector<unwind::SymbolBinding>>;
  const Bindings& get_bindings(const unwind::LoadedFile& file);

  unwind::Memory& memory_;
  StorageFinder find_storage_;
  std::map<uint64_t, Bindings> bindings_;  // By base address.
};

// Returns the global of a process with `files`, nothing if an answer is missing, ENOENT, or ENOTUNIQ.
// `name` is the user's text for `path`.
Result<std::optional<Variable>> find_bound_global(QueryContext& queries, VariableBinder binder,
                                                  std::vector<unwind::LoadedFilePointer> files,
                                                  std::string_view program_path, const VariablePath& path,
                                                  const std::string& name);

}  // namespace tgfs::symbols
