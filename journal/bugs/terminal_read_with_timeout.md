# Terminal read with timeout

**Found by** an independent tester (a model), on c0b88bd.

**Symptom.** A terminal read with `VTIME` is `hung` before that timeout, which is at most 25.5 s.

**Cause.** /proc does not show a terminal's settings.

**Fix.** None. Reading them needs a descriptor of the job's terminal. Treating every terminal read as a possible
deadline would lose the proof for a rank that waits for its standard input.

**Test.** `tests/cases/false_hung/terminal_read_with_timeout.sh`, an expected failure.
