# Reading only the needed debug information

## Problem

With one resolver a file is read once, but that read is still on the critical path. On c328a07, `tgfs stacks --lines`
on Debian's `ceph-osd` behind a 100 MB/s mount read all 225 MB of the debug file, held 641 MB, and missed the default
timeout. libdw reads and decompresses every DWARF section when it opens a file. A first `stack` likewise read the whole
string table: 73 MB for `libtorch_cpu.so`, of which a stack needs a few names.

All figures are from a 32-core AMD EPYC VM (Linux 7.3) under a load average of 20 to 60 from other work.

## DWARF

| option | outcome |
| --- | --- |
| Map the file, and let the kernel page it | Not built. It does nothing for compressed sections, which is how Debian ships them, and a truncated file raises SIGBUS. |
| LLVM's reader | Not built. Debian 12's default LLVM 14 has no zstd, and it too decompresses whole sections. |
| Load units, strings and range lists explicitly before each libdw call | Not built. It repeats libdw's knowledge of every form that points into another section, and again for types. |
| Give libdw inaccessible arrays, and fill them from a SIGSEGV handler | Chosen. |

The handler needs no knowledge of DWARF, so lines, `.debug_frame` and variables all use it. It can discard pages at any
time, which bounds the memory. Until 0.2.0 it ran in the daemon; see [the reader process](#the-reader-process).

zlib cannot seek, so the reader copies the decompressor every MiB or more and restarts from the nearest copy. zstd's
decompressor cannot be copied: the reader keeps up to 256 MiB of output, and else restarts from the beginning.

Two things would still have read all of `.debug_info`:

- libdw's address index visits the header of every unit. A parser of `.debug_aranges` replaces it.
- An address outside that index starts a scan of all units, because clang's units are not in it. `_start` is in every
  stack and in no unit, so the entry point is exempt.

One `ceph-osd` 16.2.15 that waits for its monitor, debug files behind `bindfs --read-rate=100M`, three alternating runs:

| `tgfs stacks --lines --timeout 60s` | seconds | MB read | peak MB of the node server |
| --- | --- | --- | --- |
| c328a07 | 4.1-4.3 | 225 | 641 |
| abc799e | 1.6-2.0 | 117 | 36-37 |
| abc799e, then all threads | 0.6-0.7 more | 29 more | 49-50 |

The remaining time is the compressed prefix of `.debug_info` up to the last needed unit. Only a seekable format would
remove it.

## The reader process

In the daemon, the handler allocated memory, decompressed and read files. A failed `mprotect` or a crash of libdw ended the
node server. A SIGBUS handler mapped zeros over a truncated `.dwo` file, and the answer without inlined calls was then cached.

| option | outcome |
| --- | --- |
| Explicit loads before each libdw call | Not built. A missed load would read zeros, which is a silent wrong answer, and libdw would still map `.dwo` files. |
| `userfaultfd` | Not built. Containers and many kernels refuse it to users. |
| Read sections whole | It was c328a07: 225 MB read and 641 MB held. Kept only for `.debug_frame`, which is scanned whole anyway. |
| libdw in a forked child | Chosen. |

The child's handler calls only `mprotect`, `send` and `recv`. The daemon's worker, which waits for the answers anyway, reads and
decompresses the pages. So the windows, the progress counter and the check of the file afterward are unchanged. There is no SIGBUS
handler: the child dies, and the batch has no answer.

- One child for each batch would be simpler, but would rebuild the index of globals, 8 s for `ceph-osd`. A child stays for 100
  times its working time.
- The child must close the daemon's sockets and pipes. It keeps read-only files, because a `close` on a hung FUSE mount blocks.
- The first version opened the sections before it had received the questions, and read those as a page. The unit test
  passed, because its initializer accessed no page.

## Symbol tables

Names are read one at a time, and all questions of a batch share one pass over the symbols. Cold `tgfs stacks` of 8
PyTorch ranks, whole command, five alternating runs:

| version | ms | peak MB |
| --- | --- | --- |
| c328a07 | 73-102 | 119-120 |
| No string table; a table of 16 bytes a function (03bb0f3) | 25-37 | 17-19 |
| The first pass keeps nothing | 20-23 | 12-13 |

The compact table was meant to spare the file system a second read. Its 1,500 page faults cost more than the pass
itself, and most files get a single batch, so only the second pass now keeps it.

## Variables

The resolver turns a variable into a location without frame base and a flat type, and the node evaluates that with the
unwinder's expression evaluator. A path of members becomes further operations of the location.

- The first idea was to capture again when the answers arrive. A running thread is then at a new address and needs new
  answers, so the read keeps its copy of the stack instead.
- A library's global that the executable uses lives in the executable (a copy relocation). The address in the library's
  DWARF holds only the initial value, which would have been a wrong answer.
- That fix covered one binding of several. A COMMON block, or an object file in two libraries, still printed the unused
  copy. Repeating the loader's search was rejected: its scopes (`RTLD_LOCAL`, `RTLD_DEEPBIND`) are in private structures.
  The node reads the outcome instead, from the `GLOB_DAT` entries of the global offset tables. A copy is in use if such an
  entry points to it, or if its file binds locally. Two copies in use are an error.
- With `-flto`, a variable has an early entry without a location and a late one with it, which counted as two definitions.
- Searching `ceph-osd` for one global took 7.5-8.7 s, for each name. An index of the names, built by the first search,
  takes the later ones to 0.04-0.11 s.
- gdb recovers some arguments from the caller's call site (`DW_OP_entry_value`). Here they are `<optimized out>`.

A global behind a pointer showed a value that it never had, when a thread swapped two buffers between the two reads. Reading twice
does not help, since both reads can be torn alike. Such a global is read while all threads are paused.
