# The known losses of files: what a design removes, and what none does

Demonstrations ran on Linux 7.3, without tgfs. "bindfs" is a mirror of a local directory with `direct_io` and no cached attributes.

## Removed

**A commit dropped a job's appends.** Failing the commit would break `: > LOG` on every busy log, and bash ignores that error. Instead the
replacement counts as having happened at its open, and the appended bytes follow it. The node keeps the old size and a digest of the last 4 KiB,
so a rewrite is not taken for an append. Growth that equals the staged bytes is not kept either: it is the commit of a member that shares the file, or
the file was the source. The commit reads until the end of the file, and then sets the final size in one call. An append between those two
system calls is still lost, since Linux has no conditional truncation: of 200 commits, 1 had a gap at 1,000 lines a second, and 134 beside a loop that only appends. Only truncating at the open avoids that, which makes `cp MEMBER GROUP` lose
everything. Members that share a growing file can also repeat or drop the bytes that are appended during their commits.

**An editor wrote the merged result to every member.** See [changes of names](name-changes.md).

**`EIO` beside a complete report.** An open that had timed out left the descriptor partial. A node confirms a request only after all earlier
ones, so a complete report now ends that state.

**`cat DIRECTORY/@all` gave `EISDIR` beside a subdirectory.** An open without `O_DIRECTORY` now gets `ESTALE` if the selector matches files, and the
kernel's repeated lookup gets a file.

**`tgfs down` dropped the appends of an open group.** It now commits them first, and waits a second for that.

**A member's failure dropped the others' uncommitted appends.** Each request now carries the size of the appends that have succeeded. A member that fails
it, also for the discard, commits that much, so a failed `cat FILE >> GROUP` leaves the prefix that it leaves in a local file. Those members are `unknown`,
because a call that the kernel has split may be among those bytes. Committing the failed write too would have left the members with different contents.
The first version also committed after a refused `ftruncate`, which kept the very bytes that the program was rolling back. After `ESPIPE`, nothing is committed.

**`install` or `mv` from a member's local path,** and **the write after `mkdir -p`.** See [changes of names](name-changes.md#a-source-by-its-local-path).

## Not removable by a file system

| row | demonstration |
| --- | --- |
| An ignored error of `close` | On a FUSE file system whose `flush` fails, bash's `echo` and a gfortran program exit with 0, and `/bin/echo` with 1. Any storage that can fail after `write` has this, as NFS does. Direct writes avoid it, but then `cp MEMBER GROUP` empties its source. |
| `ZipFile(GROUP, "a")` | It also replaces a local archive of mode 0200. Accepting the open and failing its first call would save the archive, but then gfortran's ignored `close` would hide the refusal. |
| `RWF_APPEND` after `O_TRUNC` | On bindfs it overwrote another writer's line too. The kernel sends the request of a `pwrite`. |
| `sendfile` and `FIONREAD` after `SEEK_END` | On bindfs both gave 0 where `pread` gave 2 bytes. The kernel answers them from its own size, without a request. |
| `mkdir -p` of a directory that some members have | The kernel answers `EEXIST` from a lookup that is the same as that of `stat`. Hiding such directories would hide their files. |
| A name that is a file on some members and a directory on others | Its lookup is the same request for `NAME/x` and for `> NAME`. The kernel fails the first for a file and the second for a directory, without another request. So `stray_file_hides_directory_on_mount.sh` can pass only if a write beside a stray directory fails. |
| A line that is truncated away between polls | [GNU tail loses it too](log-gaps.md#what-no-design-removes). |

## Demonstrations to check

Each row has two runs that tgfs cannot tell apart when it must decide, and that need different results. To see the requests of the first three, mount
`bindfs -d -o direct_io,entry_timeout=0,attr_timeout=0 real view`, and read its trace.

| open case | the two runs | what both send |
| --- | --- | --- |
| `append_flag_after_truncation_overwrites_other_writer` | After `O_TRUNC`, `pwritev2` at 0 with and without `RWF_APPEND`. Only the first belongs after the job's line. | `WRITE 1 bytes to 0 flags: 0x8001`. Without `atomic_o_trunc`, a `SETATTR` reply could set the end marker, but an open would not show `O_TRUNC`, which a group needs. |
| `install_from_local_path_deletes_source` | `install real/f view/f`, and a program that calls `stat` twice and then `unlink` | Lookups and `UNLINK`, and nothing after it, since the source's open fails outside the mount. The second run must remove the file. |
| `stray_file_hides_directory_on_mount` | `cat view/f/x` if `f` is a file, and `: > view/d` if `d` is a directory | Each fails after its `LOOKUP`, with no further request, so either type fails one. The majority's type would fail fewer, but each lookup would then wait for all nodes instead of one. |
| `brief_diff_of_removable_group_reports_false_difference` | `tar --remove-files` or `find -empty -delete` of a file of size 0, and `rm` | `stat` and `unlink`. So only a nonzero size protects the members, and `diff -q` trusts it. The merged result's own size would suit both, but would make each `stat` read every member. |
| `commit_drops_append_of_running_job`, without `FALLOC_FL_COLLAPSE_RANGE` | A job appends between the last `fstat` and the `ftruncate`, or it does not. | Both calls return the same, and the file is the same afterward. No call excludes an appender: locks are advisory, and a lease fails with `EAGAIN` while the job has the file open. |
| `tail_misses_line_removed_between_polls` | Append `second`, truncate to the old size, append `third`; or only append `third`. | The same size and bytes at the next poll. inotify merges successive `IN_MODIFY` events, has no size in them, and sees no other host. |

## Neither removed nor shown to be inevitable

- **The false `ENOENT` of a view** has [no known cause](one-path-for-membership.md#the-false-enoent-of-a-view).
