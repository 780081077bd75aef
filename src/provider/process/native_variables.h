// The variables of native code, from DWARF. Each function may block, and sets a continuation.
#pragma once

#include <functional>

#include "provider/entry/file_query.h"
#include "provider/process/capture/target.h"
#include "provider/process/process.h"

namespace tgfs::process {

struct VariableRead {
  ProcessPointer process;
  std::shared_ptr<ModuleCache> modules;
  ByteRange range;
};

// Calls `read` now, and again on a worker thread whenever its missing answers have arrived.
Result<Bytes> read_until_answered(const ProcessPointer& process, QueryContext& queries,
                                  std::function<Result<Bytes>(QueryContext&)> read);

// The part of `variables` that comes from an interpreter.
struct InterpretedVariables {
  std::string text;
  std::function<bool(const unwind::Frame&)> hides_frame = [](const unwind::Frame& /*frame*/) {
    return false;
  };
};

// Returns a line `FUNCTION.NAME: VALUE` for each argument and local of the main thread's frames.
Result<Bytes> read_native_variables(const VariableRead& read, InterpretedVariables interpreted,
                                    QueryContext& queries);

// Returns the value on one line, ENOENT, or ENOTUNIQ for a name with several definitions. `fallback` replaces
// ENOENT.
Result<Bytes> read_native_global(const VariableRead& read, const std::string& name,
                                 std::optional<Result<std::string>> fallback, QueryContext& queries);

}  // namespace tgfs::process
