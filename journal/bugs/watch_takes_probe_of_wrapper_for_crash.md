# Watch takes probe of wrapper for crash

**Found by** the tester of users' work (a model), on d55b0bcb.

**Symptom.** `watch --crash` reported a failure when a rank's script ran a probe that exited with 1.

**Cause.** The current command of a script stands for the rank, and its status counted at once.

**Fix.** The status of a command waits for its script's end, and is dropped once the rank has a proven program.

**Test.** `tests/cases/first_failure/watch_takes_probe_of_wrapper_for_crash.sh`.
