# Members that are one file

## Problem

Each member of a group acts alone, and on a cluster many are one file. Four cases failed on a2555a5f:

| case | result |
| --- | --- |
| `echo line >> GROUP`, two members | 2 lines |
| 40 `tgfs rm`, eight nodes on bindfs, a job that reuses the name | 133 files removed |
| 40 `tgfs mv` with cached attributes | 256 of 2,620 lines lost |
| `> GROUP` beside a job's appends, four nodes on bindfs | A member took another's bytes for the job's, and appended them again. |

No identity of a file holds across hosts, and a FUSE file system that works with paths gives a name's successive files one. So the members must meet in the
storage. `shared_members.h` has what they use. Each mechanism fails toward the old behavior, in which every member acts.

## Appends

| option | verdict |
| --- | --- |
| A lock file and a marker for each append | Not built. The marker must stay until the next request, so a long-lived descriptor always shows one. The parts of a split call could get different winners. |
| A byte-range lock | Not built. It is local to the host on NFS with `nolock` and Lustre with `localflock`, and it can fail a job's `lockf`. |
| The losers wait until the file has the bytes | Not built. Staged parts do not show, and 16,000 nodes would poll one file. |
| **One election at the open, and a second request that ends it** | One more round trip for each `O_APPEND` open of a group. |

On a local file system the claim is an abstract socket address, so that an append leaves no trace in the directory. The second request also tells the front end whether
any member has lost. Only then does a failed append get a discard, which turns the losers' `ok` into `unknown`. After a partial open the winner may be the missing
node, and a quorum would confirm appends that nobody makes, so all members append. The libraries have no request at the open, and a successor of the front end recovers
their write as one operation. They are unchanged.

Open, append a line and close, on four simulated nodes with a load average of 100; the median of 300 in ms, alternating: a2555a5f 3.38, 3.00 and 3.53; with the
election, and other changes of the same day, 4.10, 3.69 and 3.22. No real NFS or Lustre was tested; bindfs stands for them.

## Removals and renames

The lock of [the first design](name-changes.md#members-that-share-a-directory) only made members take turns, and each compared inodes. On FUSE, the member that makes the
change now leaves a second lock file until the audit, and that file decides. An open descriptor would keep the inode number from reuse, but libfuse then renames the
file to `.fuse_hidden`, and sshfs has no numbers. `rm -f` now needs the audit's round trip too.

## Commits

If all members took the lock in turn, 16,000 would need as many creations in a row. Instead each tries once, and the losers wait until it is gone, and then find the
content. They go on after half of their time, because a commit that has started must be finished if its member dies.
