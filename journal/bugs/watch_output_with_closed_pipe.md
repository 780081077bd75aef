# Watch output with closed pipe

**Found by** an independent tester (a model), on 8c2c8d5.

**Symptom.** If the reader of an output had exited, `tgfs watch` ended with status 141 instead of 4.

**Cause.** SIGPIPE had its default action.

**Fix.** The command ignores it.

**Test.** `tests/cases/missed_hangs/watch_output_with_closed_pipe.sh`.
