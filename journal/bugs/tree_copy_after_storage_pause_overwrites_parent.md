# Tree copy after storage pause overwrites parent

**Found by** the tester of the clients (a model), on d55b0bcb.

**Symptom.** After a lookup had timed out, `tgfs cp -r run2 data/results` overwrote the files of `results`.

**Cause.** An undecided lookup counted as an absent directory.

**Fix.** Each node checks that the destination is absent before any file is copied.

**Test.** `tests/cases/name_changes/tree_copy_after_storage_pause_overwrites_parent.sh`.
