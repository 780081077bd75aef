# Values of expressions

## Problem

In a trial, the cause of a hang was `grid.neighbors[1]` in thread 3. `variables` showed `<Grid>`, and only for the main
thread, so the user logged in and started gdb. With 32,768 nodes, gdb on each would also read the debug information once a node.

## Who evaluates

| option | round trips when cold | verdict |
| --- | --- | --- |
| The resolver serves type descriptions by ID, and the node walks them. | One for each pointer or member | Not built. The node would need a second copy of the rules of member lookup, which took many bug reports to get right. |
| The resolver compiles the whole expression into one DWARF expression, as `globals/` did. | One | It cannot check bounds, and a Fortran descriptor needs the object's address several times. Each index would be another question. |
| The resolver returns accessors and the final type, for a path whose subscripts are blanks. The node has their values. | One, and one for the list of a frame's variables, which `variables` shares | Chosen. `a[1]` and `a[2:9]` have one answer, which relays cache. |

Values in registers, constants and pieces get addresses in a range that no process has (`ObjectMemory`). So one evaluator finds
members and elements everywhere, and `variables` and `globals/` are its one-line form. They gained pieces, thread-local storage,
complex numbers and strings of run-time length without code of their own.

## What the tests found

The differential test generates C and Fortran programs, and compares each line with gdb. With 12 seeds for each of six
compiler settings, 9,888 values were equal, none differed, and 109 had a mark where gdb had a value. That was before entry values.

- **Wrong guess: a hung thread's locals are readable without a stop.** At `-O0`, the locals of a thread in `pause` were all
  `<unavailable>`: Linux shows no frame pointer of a sleeping thread. That is the main case of this feature. `values/` now interrupts the
  thread if it has met such a mark, but only in calls that Linux restarts with their original deadline. `epoll_wait` would start
  its timeout again, and under seccomp so would any timed sleep, because the tracer then repeats the call.
- **Wrong guess: a Fortran user writes the module's name.** `values/a0` missed `model::a0`, went on to the libraries, and found
  two static tables of libm with that name. With one, it would have shown that. A file now matches without namespaces before the next is tried.
- The C library's own locals (`count`, `result`, `fd`) would hide the program's on hosts that have its debug information. Its frames are skipped.
- gfortran at `-O0` omits the bound of an unused explicit-shape argument, and all later dimensions. gdb fails too.
- gdb showed `even(count=6)` for a frame that tail calls had entered with 0, in a clang build. So an entry value is used only in a
  function that lists its calls and has no tail call.
- Linkers give a discarded thread-local variable the offset 0, which is that of the first one. The symbol table decides.

The thread pointer of a sleeping thread comes from `get_robust_list`, which needs no stop: glibc's list head is inside the thread's
descriptor, and on x86-64 the descriptor's pointers to itself confirm the result.

## Summaries

The floor is the copy by `process_vm_readv`. A block of 256 KiB stays in the L2 cache for the copy, one pass of 16-byte vectors for the
extremes and a NaN flag, and XXH3. Only a block with a special value gets a scalar pass. A stop cannot last for a gigabyte, so the array's
address and shape come from a stop, the elements are read while the process runs, and the expression is evaluated again afterwards.

`bench/array_summary/run` alternates the floor and tgfs for 30 ranks, and checks every answer. These runs had 4 cores of a busy
machine. Cells are the ratio of the wall times in each run.

| change | 1 GiB of `double` a rank | 256 MiB of `float` | 16-bit floats |
| --- | --- | --- | --- |
| First version, with a table that widens each 16-bit float | Not run | 2.94, 1.01, 1.86 | 64 MiB: 2.65, 2.46, 2.19 |
| The extremes of 16-bit floats from their bits as integers | 2.40, 1.76, 1.82, 1.93, 1.82 | 1.99, 1.33, 1.25 | 256 MiB: 2.31, 1.55, 1.66 |
| A NaN mask with lanes of 32 bits; the floor reads twice before the first run | 1.51, 1.11, 1.55, 1.51, 1.41 | 1.51, 1.40, 1.31 | 256 MiB: 1.50, 1.51, 1.60 |

GCC 12 had moved the mask of 64-bit lanes through scalar registers in each iteration. That concerned only `double`, whose CPU time fell from
1.8 to 1.45 times the floor's. The slow first runs went away with the two untimed reads, probably because Linux moves a page to its active
list at the second access, which had always been tgfs's. The last row takes 1.9-2.2 s for 30 GiB.

For 30 sleeping ranks, a whole `tgfs read` of `variables` or `globals/NAME` takes 12-17 ms, against 11-14 ms before.

A tensor's `c10::TensorImpl` has no stable layout. Instead of a table by version, the reader looks for the tensor's pointer back to
its Python object, and then checks the element count and the storage's size. Only PyTorch 2.13 was tested.
