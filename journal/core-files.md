# Core files

## Problem

Some investigations need all of gdb, and a login to the node is often refused. A node server may hold only 146 MiB, may write no
file on its node, and runs no commands for its clients, which rules out `gcore` and `gdbserver`.

## Design

`core` is read by ranges, like an exported file. The first read builds the headers and notes, and copies the top 128 KiB of each stack with its
registers. Each later range is a `process_vm_readv`. So gdb can open the file on the mount, and reads only what it prints.

| question | options | choice |
| --- | --- | --- |
| A running process | Refuse it; hold a stop during the whole copy; copy while it runs | A read must not leave a process stopped, and a reader may take hours. Registers and stacks are consistent, so backtraces work. `tgfs gdb` holds a lease, which gives one instant. |
| A sleeping thread | Zeros for the registers that Linux does not show; an interrupt | gdb would print those zeros as values, and cannot unwind a frame that uses the frame pointer. So the thread was interrupted, [until that proved harmful](interrupting-sleepers.md). |
| The size in a lookup | Computed from `smaps`; 0, as in procfs | `ls -l` and `find` would walk every rank's page tables. The size is 0 until `fstat` or a read. |
| Untouched pages | Zeros in the file; segments without content | A thread's stack is 8 MiB, nearly all untouched. The test's process maps 1.3 GiB, has touched 70 MiB, and its core is below 100 MiB. |
| Untouched shared pages | Read them; zeros; omit them | A read allocates them in the job, and another process may have written them, so zeros would be wrong. They are omitted, and gdb says that it cannot access them. |

`tgfs gdb` copies the file instead of using the mount. It needs no FUSE then, and the rank resumes before the user's session with gdb starts.
A remote-protocol server in `tgfs` would avoid the copy, but would hold the rank for that whole session. It was not built.

## Times

A process with 1 GiB of data and 64 threads, on 4 cores of a busy machine; the median of three runs:

| operation | time |
| --- | --- |
| gdb prints a global from `core` on the mount | 0.64 s |
| `dd` of `core` on the mount, 1.07 GB | 4.9 s |
| `tgfs gdb`, with the copy to a disk | 5.8 s, and 7.1 s in another series |
| `gcore` on the node itself, 1.6 GB | 1.6 s |

The copy has about the speed of an exported file, whose path through the daemons it shares.
