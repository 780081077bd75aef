# No page cache or hidden links on the mount

Measured on Linux 7.3 with libfuse 3.14.

## Problem

Files on the mount are opened with direct I/O, but from Linux 6.5 on `sendfile` and `splice` still read through the page cache, and
stop at the size of the kernel's inode without a request. 45240b1 polled each such file every 200 ms and invalidated its pages.
That lagged, missed growth before the first cached read, and needed a special case for empty files, procfs and old kernels.

## Options

| option | outcome |
| --- | --- |
| Poll and invalidate | Removed. The kernel consumes a page after the reply, so no invalidation is in time for the next call. |
| Refuse every read into the cache | Not built. The wrong guess was that `mmap` can be refused as well. The kernel refuses only a shared mapping of a direct file. A private one sends no request until its first fault, whose failure is `SIGBUS`. `git diff --no-index` and the dynamic linker map files in this way. |
| Tell faults from splices by the size or number of the requests | Not built. Both end in the same request for one page, and the read-ahead before it varies by kernel. |
| `FOPEN_NONSEEKABLE`, with which the kernel refuses `sendfile` | Not built. It also refuses `lseek` and `pread`. |
| A guard page (chosen) | `fuse_file_mmap` empties the inode's cache. The open stores one byte at offset 2^62. A read into the cache first retrieves it: if it exists, nothing has mapped the file, and the read fails with `EINVAL`. |

The guard page also makes the kernel's size exceed every offset, so each `sendfile` reaches the front end. `fstat` still gives
the real size, because the kernel does not store a reply that an invalidation has overtaken. No kernel version is tested for.

What remains follows from the kernel's single size for an inode. `SEEK_END` returns that size, so the real one must be stored, which
truncates the guard page. `O_APPEND` takes its position from it, so such a writer cannot have the page. The kernel then answers a
`sendfile` at the end without a request. With `FUSE_CAP_AUTO_INVAL_DATA`, each `fstat` refreshes the size and the pages. Reclaim
can also drop the guard page, with the same effect. A generated file refuses `SEEK_END` instead, as most of `/proc` does.

## Types

The kernel kept a real directory's entry for a second, and the front end read `/proc/PID/syscall` to tell a `stat` of a removed
directory from an `fstat`. Now it keeps no such entry: a `stat` fails in its lookup, so a request for attributes of an open
directory is an `fstat`. That also removed the pins of cached entries, the reuse of a lookup for 2 ms, and the invented times of listed directories.

It costs round trips. Three alternating runs on 4 shared cores with 4 simulated nodes, in ms:

| | 45240b1 | now |
| --- | --- | --- |
| `ls -l` of 3,000 exported files | 954, 926, 882 | 2,052, 2,062, 2,372 |
| Open and read of a file four directories deep | 1.36, 1.40, 1.36 | 2.51, 2.34, 3.14 |
| Open and read of `jobs/sim/@all/stack` | 1.55, 1.53, 1.55 | 1.54, 1.53, 1.92 |

The deduction of a thread's lookups from its open's deadline stays. Without it, an open beside a hung node is late, and a wrong
attribution only shortens a timeout.

A lookup does not say whether its name is the last one of the path, and the kernel itself refuses `file/x` and a read of a
directory. So a selector that matches both types can have only one. [Only an open for reading](remaining-file-losses.md) can be repeated with the other.
Preferring a directory on any node would make each open of a group wait for every node twice.

## Links

A link that is shown as its target makes `tar` and `rsync` descend into a cycle. A link that is shown verbatim would be resolved on
the front end's host. The node therefore resolves a target up to its last `..`, and returns a relative path with `..` only at the start.
That form cannot leave the export, even if its other components change before the kernel reaches them. The unlisted
tree `nodes/NODE/links/` serves this with the ordinary lookup, so the protocol needed only a file type and a target.

## Opens without a lookup

`/dev/fd/N` and a bind mount send the same request. 45240b1 shared the pinned file between readers, which gave a bind mount old content,
and `/dev/fd/N` on sshfs the new one. Now such an open fails whenever the two meanings differ.

## Locks

A shared lock was granted and not held. Holding it on the node could block the job, so every lock fails with `ENOLCK`.
