# Exit of forked child closes files of parent

**Found by** an independent tester (a model), on e07e751.

**Symptom.** A live client lost its files after a forked child had made a call, as from `atexit`, and exited.

**Cause.** [An earlier fix](forked_child_keeps_groups_of_killed_client.md) checked only the sender of the last request.

**Fix.** The process that connected, and the one that opened the latest file, must have exited too.

**Test.** `tests/cases/named_groups/exit_of_forked_child_closes_files_of_parent.sh`.
