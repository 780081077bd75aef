# Wait for interrupt is hung

**Found by** a tester (a model), on d55b0bcb.

**Symptom.** A Python rank that awaited Ctrl-C and then succeeded was `hung`.

**Cause.** The proof assumed that Python's handler of `SIGINT` ends the process.

**Fix.** That handler opens the main thread's wait for a condition or a file lock, if the wait is within `try` or `with`
or the program has imported `signal`. Cost: such hangs are `stalled`, so ending them needs `--exit-on stalled`.

**Test.** `tests/cases/verdict_evidence/wait_for_interrupt_is_hung.sh`.
