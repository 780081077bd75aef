# Callers without a frame pointer or call frame information

## Problem

A sleeping thread shows only its stack pointer and program counter. The unwinder stopped it whenever a frame needed
`rbp`, and that stop can shorten a `write` or restart a timeout. With `-O0`, and on distributions that keep frame
pointers, nearly every sleeping stack needs it. In code without call frame information the unwinder assumed a
frame-pointer chain, which silently skipped a caller, or gave a coroutine the callers of `main`.

## Options

| option | result |
| --- | --- |
| Scan the stack, and mark every result | Not built. A rank would have the mark while it sleeps and lack it while it runs, which splits a class. |
| Match the bytes of a prologue | Not built. Compilers move other instructions into it, and it shows neither arguments on the stack nor `alloca`. |
| A disassembler library | Not built. Only lengths, jumps and writes to `rsp` matter, which take 300 lines. |
| Follow every path of the function, and track the height of the stack | Chosen, with a scan where the height is not constant. |

`unwind_test` compares the height at the last call of a function with the compiler's call frame information. With
`LD_PRELOAD` it covers other libraries and their dependencies:

| preloaded | functions | not decoded | equal | unknown | different |
| --- | --- | --- | --- | --- | --- |
| nothing | 7,568 | 0 | 4,239 | 137 | 2 |
| `liblammps.so.0` | 61,353 | 3 | 39,166 | 1,197 | 2 |
| `libLLVM-14.so.1` | 33,727 | 0 | 21,041 | 1,021 | 12 |

The two differences that were disassembled are in exception cleanup code, which no path from the entry reaches. A
height is used only if its slot holds a return address.

## What failed

- **Stale frames pass a check of the call instruction.** An array holds the frames of earlier calls. A candidate must
  therefore reach the function from its call's target, and so must up to 64 of its callers.
- **Lazy binding passes that check too.** A function with `alloca` that was called through a pointer got the callers
  `_dl_runtime_resolve` and `_dl_fixup`, whose return slot it had reused. A chain through that trampoline, or through
  the function itself, now needs a direct call.
- **Alignment padding holds return addresses.** Requiring a single candidate in it marked an aligned frame in 2 of 7
  builds. A direct call now ranks above a computed one, and the chain decides a tie.
- **A scan gave MKL's `sgemm` kernel a false caller,** marked as inferred. The kernel has no call frame information
  and is called through a pointer, as was the function before it. Following the code forward to its `ret` gives the
  exact height. In 1,500 samples of a PyTorch training loop, 16 of 431 distinct stacks had inferred callers before
  that change, and 0 of 549 after it. oneDNN's generated kernels are proven in the same way.
- **Scanning through the snapshot of the stack** took 5.1 ms for an untouched array of 2 MB, and ended at the
  snapshot's limit of 16 MiB. Reading only the used pages of the live stack takes 0.15 ms.

## What remains

A function with a dynamic frame that was called through a pointer can still get the stale frame of an earlier call
from the same slot. Both stacks are consistent with the code, so the mark is the only remedy.

## Comparison with debuggers

`test_debugger_agreement.py` compares names, the offsets of unnamed functions and source lines with `eu-stack`, and
the frames of the first sample with gdb. It found no difference in 100 samples each of `python3`, LAMMPS and LAPACK's
`xlintstd`. Debian ships those without debug information, so the lines are those of the C library. The test allows
these differences:

- gdb adds frames for tail calls, prefers other aliases in the C library, and omits parameter lists.
- `eu-stack` does not demangle Fortran's module procedures.
- Neither has the frame `[inferred callers]`.
