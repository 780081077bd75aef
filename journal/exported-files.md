# Exported files and their tools

All figures are from a 32-core machine that was running other work, so they are noisy. Options without a figure
were rejected by reasoning and not built.

## Reading without a thread

**Problem.** Any call on a real file can block forever, and a thread for each call is expensive at 16,000 nodes.

`openat2(RESOLVE_CACHED)` and `preadv2(RWF_NOWAIT)` promise not to wait, but `open`, `fstat` and `close` have no
such flag and can reach a server on NFS and FUSE. So can `fstatfs`, the obvious way to recognize those. The
choice: pin with `O_PATH`, take the mount ID from `name_to_handle_at`, and look up its type in `mountinfo`. Only
known local types stay on the event loop, where a lookup takes 10 us and a small read 9 us. Everything else,
overlayfs included, goes to a worker.

Wrong guess: tmpfs seemed the easiest case, but it refuses `RWF_NOWAIT`, and every read of it took a thread. It
now gets a plain read.

Writes and listings always take a thread. With the pool's idle timeout of one second, a `tgfs cp` to 16,000
simulated nodes nearly reached the `pid_max` of 32,768. Simulated nodes now end an idle worker at once. These
two rows were not measured alternately:

| idle timeout | tasks on the machine | copy of 1.7 KB in s |
| --- | --- | --- |
| 1 s | 31,691 after the copy | 2.26, 1.27, 1.19 |
| 0 | 21,844 to 24,659 at the peak | 0.87, 0.82, 0.59 |

## Confinement

`RESOLVE_BENEATH` needs Linux 5.6, and a second implementation for older kernels would rarely be tested. Links
are therefore always resolved in user space, one `O_NOFOLLOW` component at a time. The unit tests also pass with
`openat2` failing with `ENOSYS` under strace.

## Following logs

**Problem.** A group read sends one byte range to all nodes, but each log has its own length. A read may run
twice at a node, and its reply may be lost.

| option | verdict |
| --- | --- |
| Read a fixed tail and match the overlap | Ambiguous for repeated lines; loses bursts |
| One group for each distinct offset | Up to 16,000 opens a poll |
| A cursor that each read advances | Loses lines when a relay fails |
| A cursor that an acknowledgement advances | Chosen: an idle poll is one read, and a poll with lines adds a write |

A batch is labeled with the client's round, not a node's own counter, so that equal batches still merge. An
acknowledgement names its nodes. "All that answered" would be wrong: a node can deliver an empty batch, and then
make a full one for a repeated request whose reply is discarded.

## Replacing large files

Writing a temporary name through `files/` and then renaming it would need a new operation, and a node that
missed a part would install a hole. `upload/` checks offsets and the announced size at the node, and installs at
the last byte, so a small file takes one write. It needs no checksum, because TLS protects each part. Like
`follow/`, it is a tree beside `files/`: a reserved suffix could collide with a real name.

`tgfs write` does not know its size and may name a file of a view, so it cannot use `upload/`. Its parts are staged by
the file's own entry, and an empty write installs them. The close would not do as that signal: the error paths of a
client close too. The staged file uses `O_TMPFILE`, so no exit of a node server can leave it behind; where that is
missing, a registry of names is emptied at the exit.

Copying the mode alone widened access: with an ACL, the group bits are its mask. A new file also inherits the
directory's default ACL, which has to be removed. The rights are copied again just before the rename.

## Rotations during a backlog

The cursor looked for a successor only at the end of its file, so a file that had the name in between was skipped.
Each poll now pins the current file in a queue, and `tail` polls on while its output is blocked. inotify would see
every rotation, but not on NFS, and a user has 128 instances. A timer thread in each node server would double the
tasks of a large simulated cluster. Neither was built.

## The tools

`TMPDIR=/dev/shm bench/run tools`, with a 4 KB file on each node. Cells are the p50 and the worst time of a whole
command in ms: 9 alternating samples (7 at 16,000 nodes), and 3 for `cp` and `clush`.

| command | 64 nodes | 1,024 | 16,000 |
| --- | --- | --- | --- |
| `classes` read of the file | 13 / 16 | 82 / 97 | 416 / 546 |
| `diff` | 12 / 16 | 73 / 89 | 372 / 559 |
| `grep` | 12 / 14 | 72 / 85 | 273 / 581 |
| `tail` | 14 / 21 | 69 / 125 | 396 / 576 |
| `classes` read of one field of every `status` | 13 / 20 | 74 / 111 | 277 / 645 |
| `top` | 14 / 18 | 77 / 98 | 387 / 473 |
| `cp` of 4 KiB | 28 / 29 | 143 / 211 | 1,231 / 7,742 |
| `cp` of 1 GiB on all nodes together | 1,895 / 1,976 | 1,636 / 2,822 | 2,313 / 8,561 |
| `clush -b` with the local exec worker | 408 / 492 | 5,271 / 6,084 | not run |
| `diff`, alternating with `clush` | 14 / 15 | 41 / 59 | |

A small `cp` costs 1.7 to 3 times a read: each node starts a thread, and creates, flushes and renames a file. The
slow runs at 16,000 nodes that were later examined were [bursts of hedges](hedge-rate.md). Without one, five
alternating runs took 0.73, 0.46, 0.36, 0.51 and 0.37 s, against 0.21 to 0.27 s for the read.

## One large file

Each read of a single file was two trips, and crossed the tree one level at a time. After 2 MiB of sequential reads,
a descriptor now fetches up to 8 MiB, whose parts are pipelined. `cat` of 256 MiB through one relay, alternately:
3.12, 3.10, 2.74 s before, and 1.48, 1.56, 1.51 s after. Raising glibc's trim and mmap thresholds in all daemons gave
0.97 s in one run. It was not kept, because an idle node server would then retain up to 32 MB.

## One file of a view

Its open starts with a `stat`, which waited for every node, since a second node with the file would make it a
directory. With one node on a hung mount and another paused 4 s later, the two took 7.0 s of a 5 s timeout. The `stat`
now waits a quarter of the timeout after its first answer, and its time is deducted from the open's: 4.5 s.
