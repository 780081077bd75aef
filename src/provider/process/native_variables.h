// The variables of native code, from DWARF. Each function may block.
#pragma once

#include <functional>

#include "provider/entry/file_query.h"
#include "provider/process/capture/target.h"
#include "provider/process/process.h"
#include "provider/symbols/frame_variables.h"

namespace tgfs::process {

struct VariableRead {
  ProcessPointer process;
  std::shared_ptr<ModuleCache> modules;
  ByteRange range;
};

// Calls `read` now, and again on a worker thread whenever its missing answers have arrived.
Result<Bytes> read_until_answered(const ProcessPointer& process, QueryContext& queries,
                                  std::function<Result<Bytes>(QueryContext&)> read);

// Returns a line `FUNCTION.NAME: VALUE` for each argument and local of the main thread's frames.
Result<Bytes> read_native_variables(const VariableRead& read, symbols::InterpretedVariables interpreted,
                                    QueryContext& queries);

// Returns the value, ENOENT, or ENOTUNIQ for a name with several definitions. The value is empty if an answer
// is missing.
Result<std::string> format_native_global(const VariableRead& read, const std::string& name,
                                         QueryContext& queries);

}  // namespace tgfs::process
