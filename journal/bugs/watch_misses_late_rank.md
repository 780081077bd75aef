# Watch misses late rank

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** `tgfs watch` reported a hang while the program that a wrapper had started late computed.

**Cause.** That of `watch_misses_next_program_of_rank.md`.

**Fix.** The same.

**Test.** `tests/cases/false_hung/watch_misses_late_rank.sh`.
