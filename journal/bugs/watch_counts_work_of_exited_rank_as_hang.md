# Watch counts work of exited rank as hang

**Found by** an independent tester (a model), on c0b88bd.

**Symptom.** `tgfs watch --after 10s` exited with status 4 about 1 s after a working rank had exited.

**Cause.** That of progress_before_exit_is_hung.md: the time before the exit counted toward `--after`.

**Fix.** The window with the exit is `undetermined`, so only one that starts after it can report a hang.

**Test.** `tests/cases/false_hung/watch_counts_work_of_exited_rank_as_hang.sh`.
