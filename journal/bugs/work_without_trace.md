# Work without trace

**Found by** the developer (a model), on e8f647c.

**Symptom.** A job is `hung` if its loop reads a clock through `syscall`, if it only splices between pipes, or if it
awaits a background command that has neither its variables nor its pipe as output.

**Cause.** The clock's breakpoints are in the vDSO, Linux counts no bytes of a pipe, and nothing else links an orphan to
its origin.

**Fix.** None was built.

**Test.** `tests/cases/false_hung/clock_read_by_system_call.sh`, `tests/cases/false_hung/splice_between_pipes.sh`,
`tests/cases/false_hung/unrelated_background_command.sh`, all expected failures.
