// Recognition of CPython in an executable or a shared library.
#pragma once

#include "base/common/lru_cache.h"
#include "provider/python/layout.h"
#include "provider/unwind/stack.h"

namespace tgfs::python {

// The file of a process that contains the interpreter.
struct Installation {
  unwind::LoadedFilePointer file;
  Result<Interpreter> interpreter;   // The error says why the Python frames cannot be read.
  uint64_t evaluation_function = 0;  // The link-time address of _PyEval_EvalFrameDefault.
  bool is_embedded = false;          // `file` is an application that links the interpreter statically.

  bool contains_frame(const unwind::Frame& frame) const {
    return frame.file && frame.file->base_address == file->base_address;
  }
  // Whether every Python process has frames of that file.
  bool is_runtime_frame(const unwind::Frame& frame) const;
};

// Whether `path` names CPython's own executable or library.
bool is_interpreter_path(std::string_view path);

// Returns nothing unless the executable or library `image` has a supported interpreter.
std::optional<Interpreter> find_interpreter(unwind::Memory& memory, const unwind::ElfImage& image,
                                            uint64_t load_bias);

// Remembers what each file contains, by its identity. Thread-safe.
class InstallationFinder {
 public:
  // Returns null if `file` has no interpreter, or if `memory` is unreadable.
  std::shared_ptr<const Installation> find_installation(unwind::Memory& memory,
                                                        const unwind::LoadedFilePointer& file);

 private:
  // With link-time addresses and no `file`.
  LruCache<Digest, const std::optional<Installation>> installations_{1024};
};

}  // namespace tgfs::python
