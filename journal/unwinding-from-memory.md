# Unwinding from the target's memory

## Problem

The unwinder opened every file of a stack and gave it to libdw, which reads all of `.eh_frame`. Every node did that
on the shared file system, a hung mount cost the whole stack, and a deleted library over 128 MiB had no frames. The
rules are mapped in the target, where a stack needs only a few pages of them.

## Decoding

| option | result |
| --- | --- |
| An interpreter of our own for call frame instructions | Not built. It would repeat libdw. |
| libdw on a sparse copy of the file | Not built. It would depend on which pages libdw's search touches. |
| Search `.eh_frame_hdr` ourselves, and wrap the one FDE and its CIE in an ELF object of about 200 bytes for libdw | Chosen. |

The FDE keeps its link-time address in that object, because its pointers are relative. libdw shows only the bounds of
one row, so the function's start comes from the search table, and its end from a walk over the rows.

## Identity

A file is its build ID together with its ELF and program headers. The build ID alone would give a stripped and an
unstripped copy one identity, and a name would then depend on which node resolved it. A file without a build ID adds
its inode number, size and change time, which a shared file system shows equally on all hosts. A digest of the
contents would make every node read the file. If those attributes are not available, the identity is unique to the
process.

This gives up one case: `objcopy --redefine-sym` keeps the build ID, and for a name of similar length also the
headers, so the copy counts as the same build. The test of a program that is overwritten in place now uses a program
without a build ID.

## Hung file systems

A read of a page that is not resident waits for its file system. `/proc/PID/pagemap` tells which pages are, and only
the others go to a thread with a timeout. That thread uses `process_vm_readv`, which releases the target's mmap lock
while it waits. The timeout starts at 1 s and halves with each expiry in one read. An answer that had a failed read is
not cached.

## Keeping mappings between reads

The Python reader needs the list of loaded files on every read, so a lookup by address was no longer enough. The list
of executable mappings is kept, and two checks work on every kernel:

- `statm` gives the count of pages that are not private and writable. `dlopen` changes it, and `malloc` mostly does not.
- Before its first use in a read, a file's build ID is read again from the target. That catches a library of the same
  size at the same address. Without a build ID it is the first 1 KB, and the inode number where `PROCMAP_QUERY` exists.

Comparing only device and inode, as before, would need all of `maps` on older kernels, and inode numbers are reused.

## Figures

`build/bench/tgfs_unwind_bench PID` on a 32-core AMD EPYC VM with a load average near 30. Each cell is the range of the
medians of three runs, in us. Files were in the page cache. The times exclude the snapshot of the stack and the names.

| case | `python3` with NumPy, 15 frames | LAMMPS, 9 frames |
| --- | --- | --- |
| Nothing cached | 266-329 | 315-433 |
| The same without `PROCMAP_QUERY` | 522-639 | 1,064-1,284 |
| Another process with the same files | 103-127 | 204-276 |
| The same without `PROCMAP_QUERY` | 349-380 | 931-1,110 |
| The next read of a process | 29-34 | 24-30 |
| The same without `PROCMAP_QUERY` | 30-33 | 26-33 |
| The next thread in one read | 6-9 | 4-6 |

A warm unwind takes a few microseconds, but a read of a process takes about 30. The difference is system calls: the
opens of `mem`, `statm` and `pagemap`, and two reads for each file. Keeping those descriptors open would save the opens,
at three descriptors a process; that was not built.
