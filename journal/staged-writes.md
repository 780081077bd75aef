# Staged writes that lose nothing

## Problem

[The first design](group-writes.md) staged every write to a group, and let any writer commit another's replacement. Testers (models) found 29 cases in it
on d55b0bcb. One fault dropped 1,000 successful appends, and two concurrent `cp MEMBER GROUP` destroyed every copy.

## Decision

All opens of an inode on a node share an `InodeState`, through which every change in place goes. Appends are written through. Only its own descriptor commits
a replacement, in two phases for a group, and `install_content` never empties the file first.

| question | options | choice and reason |
| --- | --- | --- |
| Another descriptor's write beside a pending replacement | Commit the replacement; let the write follow the new content; apply it to the stage too | The first exposes half a content. The second gives `acb` for `a`, `b`, `c` through `> F 2>> F`, where a local file has `ac`. |
| A lost member at the commit | The roster; a first phase | The roster misses a restart and a refusal. In the first phase, members that share a file also save the same appended bytes before any of them changes it. |
| A lost member at a close that follows the open | The roster; a round trip | The roster. A round trip would fail each redirection beside a node that is briefly paused. A node that has just been paused or has restarted is thus missed. |
| The order of replacements across nodes | A lock; the content | A node skips its commit if the size or the digest of both ends shows a rewrite after its last write. A rewrite that has the old content as a prefix looks like an append, so the front end sends the digests of the first writes to single files of that name. |
| A job's append during a commit | Read, then `ftruncate`; never shrink or grow by `ftruncate` | The first lost lines in 32 to 37 of 40 commits beside a loop. Now the file grows by appends, whose offsets show what came between, and shrinks by `FALLOC_FL_COLLAPSE_RANGE`: 0 of 40 on ext4. Neither step can be repeated by a second member, so they need a lock, which is reliable only on a local file system. |
| Split calls of two appenders | Always commit the other's parts; only if it has been idle since this call began | The first interleaves records of 6 MiB. With the second, the mount orders the calls of one thread. Two threads that alternate calls of exactly 1 MiB send the requests of two split calls, and may be reordered. |
| Another descriptor's append beside `cat MEMBER >> GROUP` | Commit the copy first; overtake each repetition; overtake only a proven copy | With the first, `cat` read its own output and never ended. The second reorders `>> F 2>> F` of a program whose banner repeats. The proof is that the writing thread has just read these bytes from a file of that name, or that the repetition has passed its own first commit. |
| Which reader makes a prefix suspect | Each unfinished one; those active since the open | The first refused a rewrite beside `less` or after `readline`. A copy reads while its destination is open, except for bytes that a pipe or buffer held before. |
| `ftruncate` after an append to a group | Keep the append; remove all; remove the only one | `test_programs.py` requires that such a rollback changes nothing. Removing all would drop confirmed lines. |

`InterleavedRun` in `test_write_model.py` fails on d55b0bcb in each of its first four runs. A model that had not written it
removed each of its exclusions for 100 seeds, in runs of five, and those of the first two rows for 1,000. It now passes 1,000 seeds.

| exclusion | without it | now |
| --- | --- | --- |
| Two for an append to an empty file | No failure, since members elect one appender | Removed |
| A replacement's writes after a rewrite through another node | One failure, at seed 708: a job's line after that rewrite is replaced with it. | Only beside such a line |
| A replacement's writes after another descriptor's append to a shared file | 5 of 20 runs: the append follows the later writes, because only its own node knows that tgfs made it. | Kept |
| A write at an offset over appended bytes | 3 of 20 runs: the write replaces the job's bytes up to its end, and the model has no offsets for them. | Kept |
| A rewrite by another name beside an empty base; a front end's crash after a rewrite | 1 and 0 of 20 runs. Both [remain](#what-remains). | Kept |

## Cost

Four simulated nodes on ext4, on 4 cores of a loaded machine (load average 38). Three alternating runs, in ms.

| call on a group | d55b0bcb | e9b6406a |
| --- | --- | --- |
| Append a line to an open descriptor | 0.40, 0.32, 0.36 | 0.49, 0.42, 0.54 |
| Open, append a line, close | 2.85, 2.40, 2.69 | 2.66, 2.60, 3.06 |
| Open, replace with a line, close | 3.39, 3.02, 3.10 | 3.17, 3.38, 4.49 |
| `cat` of 64 MiB, appending | 702, 534, 531 | 382, 349, 424 |
| `cp` of 64 MiB to new files | 439, 400, 377 | 372, 471, 463 |
| The same over other content | 466, 404, 429 | 385, 429, 467 |
| The same over equal content | 511, 414, 432 | 401, 404, 431 |

A group's replacement takes one more round trip. An append to a group with a lost member is refused without a quorum. A commit holds a lock that a job's lock of
the whole file can meet. An interrupted commit leaves a mix of both contents, where it left a prefix.

## Wrong guesses

- Staging a single file's first write keeps a job's earlier append, but `echo > FILE` then failed on a full disk. It now falls back to truncating first.
- On bindfs, `statx` gave a size beyond what `read` returned while another member wrote. One read now decides whose bytes they are.
- A reader was unfinished until an empty read. `tail -f` makes none, so `: > LOG` was silently refused beside it.
- Each node could decide alone that an append repeats its file. The other members' appends then changed the next inputs of `cat MEMBER... >> GROUP`: 65,536 lines instead of 17.
- An empty stage meant that a descriptor had written nothing, but it also holds other descriptors' appends. The model found that at seed 771.

## What remains

| bug | attempt or demonstration |
| --- | --- |
| `RWF_APPEND` as the first write after `O_TRUNC` precedes a job's line | Both lines are now kept. The kernel resets the size after the reply to the open, and sends the request of a `pwrite` at 0 ([shown on bindfs](remaining-file-losses.md)). Treating that as an append would misplace each later write. |
| A job's append during a commit on tmpfs, Btrfs or a network file system, or the first since the open | They have no collapse or no reliable lock, and Linux has no conditional truncation. See the [demonstration](remaining-file-losses.md#demonstrations-to-check). |
| A rewrite through another node, by another name, at the same instant or before a front end's crash, follows the new content if the old one is its prefix | The node sees the same file as after an append. Ordering all writes of one name in the front end would let a hung node delay the others. |
| Bash and gfortran ignore a failed commit at `close` | [As on any FUSE file system](remaining-file-losses.md). Appends now fail in `write`. |
| `sendfile` after `SEEK_END`; on Linux 6.1, a close beside a pending write | The kernel [answers the first without a request](mount-page-cache.md), and holds the second on its inode lock. A group's close must commit, so it cannot use `FOPEN_NOFLUSH`. |
| A sequential read can miss an overwrite of the last 200 ms | Not attempted. Checking each buffered read costs the round trip that the read-ahead saves. |
