# Names of generated code

## Problem

Every frame of a JIT compiler was `[anonymous]`, so ranks in different Numba functions formed one class.

## Decisions

- **The node reads the objects, not a resolver.** They are in one process's heap, at addresses of that process.
- **Nothing is read until a frame is in memory without a file.** Other processes pay nothing.
- **No name is cached between reads.** A compiler can free code and reuse its address without changing a mapping. Only the
  addresses of list entries are kept, as hints. A hint counts if its predecessor still points to it, and its object is parsed again.
- **The descriptor is looked for in two steps.** The exported symbols are in memory, and Debian's LLVM has it there. A program
  that links its compiler statically has it only in `.symtab`. That costs a resolver the string table of every loaded file, so
  it is asked only if the first step does not find the address.
- **The rules come from the loaded `.eh_frame`.** The copy in the registered object is not relocated.
- **Numba's ABI tags are dropped.** One of them counts compilations, which would split the class of ranks that compiled their
  functions in different orders.

Not built: source lines from the objects' DWARF, and the files `/tmp/perf-PID.map`.
