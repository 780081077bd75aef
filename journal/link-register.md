# Sleeping threads on aarch64

## Problem

tgfs unwinds a sleeping thread from `/proc/PID/syscall`, which shows the stack pointer, the program counter and six
arguments. On aarch64 a function that calls no other keeps its return address in `x30`, which is not among them.
`syscall`, and the wrappers that are no cancellation point, are such functions.

| option | outcome |
| --- | --- |
| Always stop the thread | Ends `read` and `write` with a short count, and is impossible in state `D`. |
| Search the stack for the return address, as on x86-64 | It is not on the stack. The search finds the caller's caller, and the stack silently lacks a frame. |
| Find the caller's own return address, decode the call before it, and list that function's calls of the leaf | Chosen. With one such call the frame is proven. Otherwise the thread is stopped if its system call resumes exactly, or the frame is marked. |

If the caller was itself called through a pointer, nothing names it. The stack then has `[unknown function]`.

## What failed

- A saved return address does not give the caller's stack pointer, since GCC puts the frame record at the bottom of a
  frame and clang at the top. Taking the lowest stack pointer whose callers fit chose stale frames in 3 of 5 builds of
  the test program. Preferring the frame that contains the saved frame pointer fixed all 5.
- Stack heights from machine code differed from the call frame information at 43 of about 4,000 calls. An indirect jump
  made the tracer treat exception handlers as the targets of a jump table. A call before `x30` is saved is impossible,
  and rejecting those left 0 differences, 4,005 equal heights and 377 unknown ones.
- We expected `alloca` below `pause` to need a search, as on x86-64. glibc's wrapper saves `x29`, so it does not.

## Smaller decisions

- Signed return addresses are stripped with the node server's own `xpaclri`. `NT_ARM_PAC_MASK` needs a stop.
- The signal trampoline is recognized by its two instructions, since the vDSO has no usable rules for it.
- A call that a stop ends with `EINTR` cannot be restarted: the kernel has overwritten `x0`, and ptrace has no `orig_x0`.
- The table of CPython layouts, generated with the aarch64 compiler from the headers of 3.9 to 3.14, is identical.
