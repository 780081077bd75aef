# Brief diff of group reports false difference

**Found by** a review of the staged writes (by a model), before a2555a5f.

**Symptom.** `diff -q` of a writable group and its saved result reported a difference.

**Cause.** `stat` gave each writable group the size 1, against losses by `tar --remove-files`.

**Fix.** Only a group that the mount may unlink has that size. There the bug [remains](../remaining-file-losses.md).

**Test.** `tests/cases/name_changes/brief_diff_of_group_reports_false_difference.sh`.
