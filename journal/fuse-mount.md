# The FUSE mount

Measured on a shared 32-core VM (Debian 12, libfuse 3.14) that was running builds and other clusters, so compare
only figures of one table. "Stub" means the real mount and socket over a `GroupService` that answers at once, with
a result of 3.5 MB in 40 chunks.

## An open must cost one trip

The kernel looks up every component before it opens a file. A lookup that asks the nodes adds a trip, can wait
for a hung node before the selector's `timeout` is even known, and can turn the open's `EHOSTUNREACH` into `ENOENT`.

| option | outcome |
| --- | --- |
| Ask the nodes, and cache entries in the kernel | Not built: the first open still pays, and files can't be cached (below). |
| Answer from the fixed layout; check existence in GETATTR, ACCESS and OPENDIR | Chosen. `cat jobs/sim/@all/stack` on the stub makes 0 stats, 1 open and 1 read, and `ls` and `cd` still fail on a missing job. |

The layout does not tell files from directories in exports and views, so those lookups ask. With one node paused,
opening `nodes/@all:timeout=1s/files/e/a/b/f` took 1.24 s, against 0.95 s for a stack group. The mount now adds up
the lookups of the calling thread and deducts them from the open's budget: 0.97 s. The deduction is capped at two
thirds of the timeout, because the attribution is a heuristic.

Each lookup of a file returns a new inode, since the kernel serializes writes on one inode. `st_ino` is a hash of the
path, so that `cp` does not conclude that the file was replaced.

## Replies to reads

Open, read 3.5 MB and close on the stub; medians of 500 in ms, three alternating runs.

| reply | 128 KiB reads | 512 KiB reads | 1 MiB reads |
| --- | --- | --- | --- |
| `writev` of the result's chunks (chosen) | 3.7, 3.4, 3.7 | 1.8, 1.5, 1.6 | 1.8, 1.7, 1.4 |
| `fuse_reply_data` with splice | 3.2, 3.2, 3.1 | 2.2, 2.3, 2.0 | 4.4, 3.8, 4.0 |
| join into one buffer, then write | 3.3, 3.0, 2.9 | 1.5, 1.6, 1.6 | 3.6, 3.3, 3.6 |

With direct I/O the kernel copies once into the caller's pages either way, so splice has no copy to save. A reply
of 1 MiB does not fit its pipe, and libfuse then falls back to a temporary buffer. The number of requests matters
more than the method: `st_blksize` is 512 KiB, the largest size that is also a legal group write for `cp`.

## `shutil.copyfile` copied nothing

It uses `sendfile`, which reads through the page cache and stops at the inode's size, 0. It falls back to `read`
only on an error. Reporting a nonzero size would mislead programs that trust it, such as `tail`. So the kernel's
inode has size 4096 while `stat` reports 0: an attribute invalidation just before the GETATTR reply makes the kernel
pass the reply on without storing it. The page-cache read then arrives, is recognized by its missing lock owner,
and fails with `EINVAL`. This relies on the kernel's behavior, not on a documented contract; a test covers `cat`,
`cp`, `tail` and `shutil.copyfile`.

On RHEL 8.5's kernel that size made `cp` and `cat FILE > COPY` of coreutils 9 copy 4,096 of 160,287 bytes: there,
`copy_file_range` works between file systems, and stops at the inode's size. Older kernels splice without the page
cache, so the inode now has that size only from FUSE protocol 7.38 (Linux 6.2) on.

## Listings

The first version fetched a listing in READDIR. libfuse 3.14 never passes `FUSE_PARALLEL_DIROPS` to the kernel
(`do_init` in `lib/fuse_lowlevel.c`), so a listing that awaits a hung node would block every lookup in that directory.
It is now fetched in OPENDIR.

512,000 ranks on 256 nodes, three runs: `ls` 0.43, 0.53, 0.53 s; `ls -l` 9.0, 5.9, 5.5 s; `tgfs ls -l` 0.20, 0.15,
0.15 s. On the stub a first `ls -l` took 7.9-9.4 s, of which 6.4-7.6 s was system time in `ls`; the largest item in its
profile is page allocation. Only directories get attributes from READDIRPLUS, because a listing has no sizes:
`ls -l` of 16,000 exported files took 6-9 s.

That was three trips a file, because `ls` also looks it up for its security label and its ACL. An entry timeout in the
kernel would hide a change from any program's next `stat`, so a lookup is reused only for 2 ms, and only for the thread
that has the directory open. Operations fell from 48,000 to 16,100, and the time, on a busier machine and alternately,
from 19.5, 16.6, 22.2 s to 9.1, 11.8, 9.7 s. Sizes in listings would remove the last trip, and are not built.

## When to truncate

Truncating at the open would empty every copy even if the write is then refused. FLUSH is too early as well: a shell
closes a duplicate of a redirection's descriptor before it writes. So `O_TRUNC` joins the first write, or runs
at RELEASE if there was none, and lookups of that path wait for it. A mistake that a test caught: writes
refused on the client's side for their size were unknown to the server, so the close emptied the files.

That was the wrong trade: the first write's rename detached a job from its own log, `> f 2>> f` lost a line, and two
`O_EXCL` opens both succeeded. The flags now take effect at the open, as one more operation, and writes are in place.
Two rules remove the original danger. A large write to real files is split instead of refused. And the open of a
group succeeds when only some members fail, because failing it would leave all others empty. A member that missed the
truncation gets it with the next write; a node applies it once for each open, so the repetition costs no data.
