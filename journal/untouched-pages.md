# Reading pages that the job has not touched

## Problem

`process_vm_readv` and `/proc/PID/mem` fault a page in as the process would. For a hole of a tmpfs file, that allocates the page: a summary of a sparse array filled a
`/dev/shm` of 64 MiB, and the rank died. For private memory it allocates page tables, 2 MiB for each GiB. `core` avoided both, but no other reader did.

## Design

`RemoteMemory` reads `pagemap` first, by default. For a page that is neither present nor swapped out, the mapping decides:

| mapping | source | why not another |
| --- | --- | --- |
| Private, anonymous and writable | Zeros | |
| A file of tmpfs, ramfs or hugetlbfs, with a name or an open descriptor | `pread` of that file, which allocates no hole | Zeros would be wrong, since another process may have written the page. |
| The same without either: anonymous shared memory, System V, an unlinked window | Unreadable | `map_files` needs a capability, and `mincore` works only on the caller's memory. No interface tells a hole from a page that another process has written. |
| Any other file | The process | The page cache is not the job's memory. |

The check would double the system calls of a stack. So the top of a stack, loaded files, ranges that an earlier snapshot has used and the search for ranks state `PageAccess::kDirect`.
The default is the guarded read, so that a new reader is safe.

## Cost

A summary of an unlinked shared window fails with `EFAULT` on a rank that has not touched all of it. 0.5.0 answered, and allocated the holes.
