# A writable group has no size or position

## Problem

45240b1 wrote each call straight to the members, and presented a group as one file. The members differ, so the front end guessed
what each caller meant from its system call, memory and descriptors in `/proc`. That took five modules, failed under Yama, and
still left 24 cases of writes that were expected to fail. In them, `rsync --append` cut longer members, Fortran's `backspace` read
the report as the file, and `cat MEMBER >> GROUP` filled the disks.

## Decision

An open says where its bytes go, or is refused. The nodes stage a replacement or an append in an unnamed file, and a close or
`fsync` copies it into the same inode. `tests/e2e/files/test_programs.py` compares each command of its table with a run on a local
file. `test_write_model.py` adds full disks and deaths between a write and its commit. The suite runs 4 seeds, and 20 passed.

## Options

| question | options | choice and reason |
| --- | --- | --- |
| Seeks | `FOPEN_STREAM`; a seekable stage | The kernel refuses a seek on a stream without telling the daemon, so in a prototype a sparse `cp` committed a prefix. A stage is private, so it has a true size. |
| Commit | A rename; a copy | A rename cuts off a job that has its log open. The copy frees each staged part before it writes it, so a stage that fits can be committed where holes can be punched. |
| Time of the commit | Every `FLUSH`; `RELEASE` only; every `FLUSH` but an immediate one | A shell's close of the original descriptor and the last close are the same request, and `RELEASE` follows after `close` has returned. The first option empties the members before `cat MEMBER > GROUP` starts. The second reports no error. The third leaves only `close(open(O_TRUNC))` asynchronous, and later operations on that name wait for it. Python and `cp` call `fstat` first, so they are synchronous. |
| Two descriptors | Last commit wins; the node commits a pending replacement first | With the first, the empty commit of `2> F` erases what `> F` wrote. |
| `O_TRUNC` of a single file | In place; staged; staged while the writes repeat the file | In place, `cp` through two paths of one file empties it, which only the scan of descriptors had prevented. Staging hides a running program's output. A copy onto itself never differs from the file, so the third is exact. |
| `RWF_APPEND` | Read the system call; accept it; a marker | Its request is that of a `pwrite` at the kernel's size. Raising that size to 2^61 makes it recognizable. The reply to `ftruncate` carries that size too, since no caller sees it. The kernel resets the size after `O_TRUNC` and `SEEK_END`, and sends no request before the next write, so that one write stays ambiguous. |
| `cat F >> F` through two paths | One `st_ino` for both; stage appends that repeat the file | The first cannot cover the file's own path outside the mount, and a collision would make `cmp` skip two different files. The second only delays bytes. It needs 4 KiB or the whole file, because a log repeats short lines. |
| Two appenders of a group | Each commits at its close; a write first commits the other's | With the first, `>> G 2>> G` gave `acb` for writes of `a`, `b` and `c`. The front end does the second, because only it knows where a call may continue. |
| A refused `fchmod` | Commit at the close; discard if nothing was written | `std::filesystem::copy_file` and libuv truncate, fail at `fchmod` and close, which emptied the destination, even if it was the source. Failing the descriptor at once would break the programs that ignore the error. |
| FUSE exports that work with paths | Refuse writes in place; keep descriptors | An open descriptor pins the file there, so nothing needs refusing on the mount. A library's open makes no round trip that could open it, so its first write can still follow a replacement. |
| A group's time | Now; 1970; the oldest member's | With the current time, `cp -u` skips every group. With 1970, it overwrites a group that is newer throughout. The oldest time costs a `stat` of a writable group an open and a read. |
| `select` without a newline | End it at each close; at `RELEASE` | The first selects a prefix when a child exits. The second cannot return an error, so it logs it, and the group stays unselected. |

## What remains

- FUSE does not mark the end of a call, so the failure of a later part gives a short count. The close fails, and nothing is committed.
- The kernel drops `O_CREAT` for an existing entry, so `O_TRUNC` and `O_APPEND` imply it.
- A program that answers a refused `"r+"` with `"w"` sends an ordinary `O_TRUNC` open, as it does for a local file that it may not read.
- A killed writer's close is an ordinary `FLUSH`. It commits the prefix that a local file would have.

## Wrong guesses

- Stopping a write of two parts at its first partial report named healthy members `ok` for half of it. The model test found that.
  They now get both parts, and are `unknown` if the kernel may hold further ones.
- The report of a discard called a hung member `failed`, although it still had a write in place to apply.
- Refusing an append to a partial group is simpler, but a large job nearly always lacks a node. The first write still reaches the
  others, and fails.
- The model's own child processes committed its descriptor, by closing their duplicates at `exec`.
