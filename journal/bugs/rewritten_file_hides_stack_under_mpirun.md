# Rewritten file hides stack under mpirun

**Found by** an independent tester (a model), on 9d71a07.

**Symptom.** Without perf events, an Open MPI rank had no stack if it printed long lines, or printed and rewrote a file.

**Cause.** [The fix for terminals](short_write_to_terminal.md) took all bytes without another explanation for the terminal's, and stdio's
writes of 1 KiB for one large write.

**Fix.** Each further call explains 1 KiB. The ancestor that reads the terminal must keep up with the bytes, within 32 KiB.

**Test.** `tests/e2e/safety/test_interrupted_calls.py`.
