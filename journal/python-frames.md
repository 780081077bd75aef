# Python frames from outside

## Problem

Every rank of a Python job showed `_PyEval_EvalFrameDefault`, so ranks in different Python functions formed one class.
No packaged C or C++ library with a fitting license reads CPython's frames.

## Offsets

A probe compiled against each version's headers gives the offsets. The first table had a row for each range of
releases, on the guess that internal structures move within a minor version. The headers of 80 conda-forge builds from
3.9.0 to 3.14.8 gave one row for each minor version and threading model, so the generator now fails if two releases
differ. From 3.13 on the process supplies the values that do move, and its sizes of a frame and a code object must equal
the headers', because `_Py_DebugOffsets` omits some members that the reader needs.

3.9 and 3.10 have no `Py_Version`. The file name was the obvious source, but a copied or embedded interpreter has
another. The version follows from exported functions of the stable ABI instead: `Py_NewRef` is new in 3.10, and
`PyCMethod_New` in 3.9.

## Interleaving

| option | result |
| --- | --- |
| Count the native evaluation frames | Needs to recognize each one. Nodes have no names while they unwind, and conda-forge's builds move part of the function to `_PyEval_EvalFrameDefault.cold`. One miss shifts all later frames. Kept for 3.9, with the frame size as a second test. |
| Locate each `_PyCFrame` (3.10, 3.11) or entry frame (3.12 on) on the native stack | Chosen. It needs only each native frame's stack range, and also orders the frames of subinterpreters. |

## What went wrong on busy targets

The test samples a loop of short calls 2,000 times while it runs and 1,000 times while it is stopped, on nine
interpreters. Sleeping targets showed only the first of these faults.

- 3.10 does not initialize `root_cframe.previous`. It happened to be zero in the main thread, and every other thread lost
  its frames.
- A yielding generator in 3.12 clears `previous` while it is still the current frame, which gave a stack of one frame.
  A chain must now end in an entry frame.
- Four immediate retries all found the same unlinked state on a loaded machine: the thread had not run in between. Retries
  now back off, for up to 200 ms.
- 3.11 and 3.12 publish a `_PyCFrame` before they store its frame pointer. The reader detects the stale pointer and uses
  the previous `_PyCFrame`. `faulthandler` follows it, so the test checks a disagreement against the stacks that
  `sys.settrace` has seen.

A thread that waits for the GIL is in `pthread_cond_timedwait`, and one that holds it is not. That would split the ranks
in one loop by what their other threads do, so those frames are dropped.

## Speed

`bench/python_stacks/run`, 8 ranks, on an idle 32-core AMD EPYC VM, 9 rounds for each commit, alternating; ranges in ms.

| measurement | 9d18013 | 4b85734 |
| --- | --- | --- |
| First `tgfs stacks` | 36-61 | 45-63 |
| The same with `--lines` | 63-91 | 67-87 |
| `py-spy dump`, in sequence | 124-196 | 147-203 |
| `py-spy dump`, all at once | 17-32 | 26-41 |
| `py-spy dump --native`, in sequence | 3,462-4,693 | 3,698-5,575 |
| `py-spy dump --native`, all at once | 481-719 | 513-778 |
| Warm read, 40 Python frames | 1.3-1.8 | 3.4-5.5 |
| Warm read, 40 native frames | 1.0-1.3 | 2.1-3.5 |

Eight py-spy processes at once are faster than tgfs, but show no native frames. In a profile of the first read, the scan
of the processes took 8 ms, mappings and unwinding 13 ms, the symbol table of `libtorch_cpu.so` 10 ms, and the later reads
of `status` 8 ms. Python frames took about 3 ms of CPU time. That profile is from a loaded machine.

Between the two commits a node began to copy its ranks on one thread, which probably explains the slower warm reads,
and the ratio of Python to native rose from 1.3 to 1.6. Taking the addresses of the code and string types from the
symbol table, and remembering the PID namespace, lowered the reader's share of the daemons' CPU time from 30% to 23%. The
ratio then was 1.42, in one run on a loaded machine.

The reader keeps no code objects between reads. Python's allocator reuses addresses at once, so a cache by address could
give the name of a function that no longer exists. It copies the bytes that the previous snapshot used, from about 20 pages for 40 frames.

### Spinning ranks

`bench/busy_node/run`, 30 ranks on an idle 32-core AMD EPYC VM, three alternating runs of 300 reads, near 9394d66:

| design | p50 in ms | times native | CPU us a rank |
| --- | --- | --- | --- |
| Native ranks | 2.35-2.51 | 1 | 117-133 |
| **A stop, and a copy of the used bytes** | 3.33-3.60 | 1.34-1.46 | 379-382 |
| A stop, and a copy of whole pages | 3.13-4.17 | 1.25-1.77 | 380-397 |
| A sample, and frames from the running thread (`alternatives/python-without-stop.patch`) | 2.84-3.31 | 1.15-1.41 | 186-202 |

The stop costs about 190 us a rank, but without it `test_running_thread` got wrong or missing frames on 7 of 9 interpreters.
A wrong guess was that copying and allocation mattered. Removing the object reader's own copy of each page gave 376 against 413 us
in one run, and fewer allocations for each frame gave nothing measurable.

### The first read

8 PyTorch ranks on such a VM, the medians of 7 commands in each of three alternating runs, in ms. `py-spy dump` on all at once took 26.4-26.8.

| version | `tgfs stacks` | with `--lines` |
| --- | --- | --- |
| 0965db2 | 17.9-20.4 | 52-54 |
| 91d584e | 10.8-12.9 | 60-64 |
| zlib's recent output is kept | 11.4-13.7 | 47-53 |
| And the reader process gets 64 KiB at a time (1a20975) | 11.8-13.3 | 46-49 |
| And four times as many slices of a symbol table (not kept) | 11.7-12.7 | 45-50 |

The lines of three frames in libc dominate. libdw jumps to a unit and then visits all earlier headers, so 1.9 MB were inflated twice.
The reader process had added a fork and 77 round trips to that.

## Values that other threads assign

With only the main thread paused, a `float` that another thread kept assigning was `<unreadable>` within 100 reads. Reading twice
cannot prove a value, because the allocator reuses an address at once. Objects change only under the GIL, so the reader pauses its last
holder, and checks afterward that no other thread has taken it. A free-threaded build needs all its threads paused.
