# mkdir, unlink, rename and chmod on groups

## Problem

The members of a group differ, a directory of the mount is their union, and a read gives a merged result. Programs that change names assume
none of that. `tests/e2e/files/test_tree_programs.py` compares about 55 commands with a local run on each member, and `test_write_model.py` random calls with dead nodes.

## Transport

| option | verdict |
| --- | --- |
| A new operation of the protocol | It would need its own ledger, order, accounting and rule for guests. |
| A tree beside `files/`, as `upload/` | A named group of exported directories has no path into it. |
| An open whose members are names, and one write (chosen) | The five promises, the reports and the refusal of guests' writes apply unchanged. |

Every selected node is a member, whether or not it has the name. With only the nodes that have it, `rm -r` with a set of names would be partial at
each file that some node lacks. A member with nothing to do is `ok`, which also covers members that share a directory. A first round trip without
effect finds whether any member has work, so a misspelled name still fails. A rename is strict: a node that missed `conf.new` must not be `ok`
with its old `conf`. On a shared file system, a member that finds its opened inode under the new name does not rename again, which would overwrite a rotated log.

A successor of the front end does not recover these outcomes, because the nodes' latest record may be that of the check.

## Members that share a directory

Eight nodes on one directory deleted 283 later files in 100 removals, and lost 506 of 6,551 lines in 150 rotations. A check of the inode does not suffice:
Linux has no removal or rename on condition of an inode, and another member can act between the check and the call.

| option | verdict |
| --- | --- |
| The front end picks one member for each file | Not built. Inode numbers and devices identify no file across hosts, and cloned disks have equal ones. |
| `RENAME_NOREPLACE` | Not built. It helps neither a removal nor a rename over an old log, and NFS lacks it. |
| Rename to a tombstone, and remove that at the close | Not built. A crash keeps the data under a hidden name, and the space is freed late. |
| `flock` on the directory | Not built. On NFS it excludes no other host, and the job may use that lock itself. |
| A lock file whose name is unique to the operation (chosen) | `O_EXCL` works across hosts. A stale lock blocks no later operation. Both cases then lost nothing. |

Each member that still finds its inode pays for one creation and one removal. A directory that takes no file is changed without the lock, because `rm` must work
on a full disk; there the race remains. A member that is paused with the lock fails the others of that directory at the deadline.

A change without `-f` or `-p` also takes one more round trip, which asks whether any member has made it. Only that tells "a member that shares the directory was
first" from "another caller was first".

## Losses that ordinary programs would have

| program | loss | defense |
| --- | --- | --- |
| `cp GROUP GROUP`, `cp -r`, an editor in place | Every member gets the merged result. | New content that starts with a result's header is refused. `tgfs write` still stores one. |
| `sed -i 1d`, `perl -i`, an editor that renames | The same, without the header | A thread that has read a group cannot unlink or rename it. |
| `mv GROUP /tmp` | The members are removed after a copy of the merged result. | The same |
| `mv MEMBER GROUP` | After `EXDEV`, mv unlinks the destination, and with it the source. | The mount answers `EPERM`. |
| `install MEMBER GROUP` | It unlinks first. | A thread whose latest lookup of a single file is an unopened member cannot unlink the group. |
| `rm -r` with a link to a directory | Nodes follow a group's links, so it empties the target. | A change on the mount follows no link. |
| `rm -r groups/NAME` | It lists the members, and would empty their exports. | A removal there needs a selector. |
| `chmod +x` | The mode of one member, made absolute, widens a private one. | Each member must have the shown mode, or the new one. |

The two rules for threads refuse some harmless calls, such as a script that reads a group and then removes it. They use only requests of the mount, and
never cause a change. Refusing every rename onto a group was simpler, but breaks `echo x > conf.new; mv conf.new conf`, and leaves the second and third loss.
A pipeline or an editor in place that removes the headers of the result and of its first class cannot be told from any other write.

The mount refuses a change unless every member passes the check, because its callers read no report. Failures between the check and the change give `EIO`.

## A source by its local path

`install /shared/conf GROUP/conf` deleted `/shared/conf`: the device numbers differ, so the program sees no "same file", unlinks the destination, and then
cannot open its source. `mv` does the same after the kernel's `EXDEV`. For that name, the mount gets the requests of `rm`: lookups and an `unlink`.
Onto the same file through bindfs, both programs lose it too. So a file system that allows `rm` loses that source, and only a refusal loses nothing.

| option | verdict |
| --- | --- |
| Delay the `unlink` | `mv` then succeeds, and removes its source, which is the new file. |
| Keep a descriptor | It ends with the session, and NFS gives the file a name that fails the next `rmdir`. |
| Move the file into a store for a day, where a local path may exist | Built first, in 147 lines. The name was still gone, the program's error could not say where to, and `rm` freed no space. |
| Refuse only where a local path may exist | That seemed to be on the mount's host and on a file system that hosts may share. But the mount's host can reach any other disk through NFS or sshfs, so this is a guess, and the store deleted such files. |
| Refuse unless the export is `rw,unlink` (chosen) | The default loses nothing, as in 0.4.0, and is the same on every node. `rm`, and `tar x` or `install` onto an existing file, need the option. `tgfs rm` and the libraries do not. |

An option of the selector would need no new session, but the path of a single node has no selector.

## A directory that some nodes lack

The mount shows a directory that any node has, so the kernel answers `mkdir` with `EEXIST` after a lookup, and `mkdir -p` succeeds. A
following `cp conf GROUP/app/` then skipped the other nodes without a word. The mount cannot tell that lookup from the one of `test -d`, so the write must decide.

| option | verdict |
| --- | --- |
| Hide the directory, or fail its `stat` | `ls`, `find` and `rm -r` would miss its files. |
| The write makes the parents | `: > GROUP/app/log` would create `app` on every node, also in scripts for 0.4.0. |
| The open names those nodes as missing (chosen) | It then behaves as with a set of names or a named group. A node without the export is still no member. |

The libraries and `tgfs write` keep their membership, because their `mkdir` reaches every node.

## Wrong guesses

- `fchmod` seemed to be a change of a name. But `tar` and `copy_file` make a file read-only before its commit, and the node opened it again for that.
  It now keeps its descriptors from such a call on.
- The error of the first member seemed as good as any. But `rm -f` ignores `ENOENT`, so a member without the name hid another's error.
- The test for "the path has a link" missed a link to a sibling directory, which cannot form a cycle and had never mattered.

## What remains

- An open directory of a group follows its path, because a group has no inode number. So does the root of an export.
- `rm -r` of a group on the mount fails at a link to a directory, and at a dangling one, which a group does not list. `tgfs rm -r` removes both.
- With a set of names, a directory that some of the nodes lack lists `@:partial`. `rm -r` removes everything else, and then fails for that entry.
- The mount ignores a directory's new times, and has no hard links. `rsync` to a group fails.
- Each file of `tgfs cp -r` takes two round trips, four files at a time: 1,299 small files to 16 nodes took 5.2 s on 3 loaded cores. An archive that the nodes unpack would save those.
