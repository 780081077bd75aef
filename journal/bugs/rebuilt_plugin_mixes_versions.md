# Rebuilt plugin mixes versions

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** After a rebuild, one `complete` result merged the states of two builds.

**Cause.** Daemons kept idle processes with the old file.

**Fix.** Each request compares the file's inode and time, at the cost of one `stat`. A rebuild during a read has
[its own fix](plugin_replaced_during_read.md).

**Test.** `tests/cases/filters/rebuilt_plugin_mixes_versions.sh`.
