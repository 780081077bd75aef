# Library with paused front end

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** With a paused front end, a library call fails 2 s after its timeout.

**Cause.** The library adds that margin.

**Fix.** None. Not attempted: without the margin, replies that are only late on a loaded host would close the
connection.

**Test.** `tests/cases/deadlines/library_with_paused_front_end.sh`, an expected failure.
