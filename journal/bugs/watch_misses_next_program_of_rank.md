# Watch misses next program of rank

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** `tgfs watch` reported a hang while a rank's script ran one program after another.

**Cause.** The exit of the first program counted as the exit of the rank.

**Fix.** Before an exited rank counts, it is looked up again. A successor excludes `hung` for that window.

**Test.** `tests/cases/false_hung/watch_misses_next_program_of_rank.sh`.
