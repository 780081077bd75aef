# Copy with update skips group

**Found by** an independent tester (a model), on 6ca3076.

**Symptom.** `cp -u SOURCE GROUP` skips older members, and exits with status 0.

**Cause.** The modification time of a group is the current time.

**Fix.** None. A destination needs the time of its oldest member and a source that of its newest, and `stat` does not say
which the group is: `strace` shows the same `newfstatat` for `cp -u SOURCE GROUP` and `cp -u GROUP COPY`, and no later call on
the group if `cp` skips it. Either would also make each `stat` wait for every node.

**Test.** `tests/cases/file_writes/copy_with_update_skips_group.sh`, an expected failure.
