# Terminal read with timeout

**Found by** an independent tester (a model), on c0b88bd.

**Symptom.** A terminal read with `VTIME` is `hung` before that timeout, which is at most 25.5 s.

**Cause.** /proc does not show a terminal's settings.

**Fix.** The node server reads `VTIME` through a duplicate of the descriptor, as it reads a socket's timeout. If it gets
none, it assumes 25.5 s, so only an observation that outlasts them is `hung`.

**Test.** `tests/cases/false_hung/terminal_read_with_timeout.sh`.
