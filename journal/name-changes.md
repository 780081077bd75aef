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
It can know only whether a local path may exist: the member has the mount's boot ID, or is on a file system that hosts may share.

| option | verdict |
| --- | --- |
| Refuse `unlink` there | Even the name stays. But `rm`, `tar x` and `install` onto an existing file then fail for every group with the login node, on every shared file system, and in every session on one host. |
| Delay the `unlink` | `mv` then succeeds, and removes its source, which is the new file. |
| Keep a descriptor | It ends with the session, and NFS gives the file a name that fails the next `rmdir`. |
| Move the file into a store, or else refuse (chosen) | The content stays for at least 24 hours. The name is gone, and the program's own error cannot say where to. |

A move must stay on one file system, so the store is in `/tmp` where possible, and otherwise in the export's root. A file above 64 MiB is refused instead,
because it is probably removed for its space. Directories by date need no timer, and one scan a day. So the last two days' files stay until the next such removal, or until
the user deletes them. A removal from another host's own disk, and one by `tgfs rm` or a library, keeps nothing.

Not covered: a member whose own disk the mount's host reaches over NFS, and an export that spans file systems, where the removal is refused unless `/tmp` or the root is on the file's.

## Wrong guesses

- `fchmod` seemed to be a change of a name. But `tar` and `copy_file` make a file read-only before its commit, and the node opened it again for that.
  It now keeps its descriptors from such a call on.
- The test for "the path has a link" missed a link to a sibling directory, which cannot form a cycle and had never mattered.

## What remains

- `rm -r` of a group on the mount fails at a link to a directory, and at a dangling one, which a group does not list. `tgfs rm -r` removes both.
- With a set of names, a directory that some of the nodes lack lists `@:partial`. `rm -r` removes everything else, and then fails for that entry.
- The mount ignores a directory's new times, and has no hard links. `rsync` to a group fails.
- Each file of `tgfs cp -r` takes two round trips, four files at a time: 1,299 small files to 16 nodes took 5.2 s on 3 loaded cores. An archive that the nodes unpack would save those.
