# Link time on group changes target

**Found by** a tester (a model), before a2555a5f.

**Symptom.** `cp -a` of a symbolic link to a group gave the target the link's time.

**Cause.** A group shows a link as its target, so the kernel could not apply `AT_SYMLINK_NOFOLLOW`.

**Fix.** A new link stays a link for the thread that has made it. If that follows it, `ESTALE` repeats the lookup.
Ignoring the thread's next time instead would have dropped a `utime` that is meant for the target.

**Test.** `tests/cases/name_changes/link_time_on_group_changes_target.sh`.
