// The content of `variables`.
#pragma once

#include "provider/entry/file_query.h"
#include "provider/process/capture/target.h"
#include "provider/process/pinned_thread.h"

namespace tgfs::process {

struct VariableRead {
  ProcessPointer process;
  std::shared_ptr<ModuleCache> modules;
  ByteRange range;
  PinnedThread thread = get_main_thread(*process);
};

// Calls `read` now, and again on a worker thread whenever its missing answers have arrived.
Result<Bytes> read_until_answered(const ProcessPointer& process, QueryContext& queries,
                                  std::function<Result<Bytes>(QueryContext&)> read);

// Returns a line `FUNCTION.NAME: VALUE` for each argument and local variable of the thread's frames.
// A Python process first has a line `NAME: VALUE` for each global of the main script, and its Python frames.
Result<Bytes> read_variables(const VariableRead& read, QueryContext& queries);

}  // namespace tgfs::process
