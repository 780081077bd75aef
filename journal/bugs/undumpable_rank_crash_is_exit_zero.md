# Undumpable rank crash is exit zero

**Found by** the tester of the diagnosis (a model), on d55b0bcb.

**Symptom.** The crash of a rank that is not dumpable was `exited 0`.

**Cause.** `/proc/PID/stat` shows 0 to a reader without access.

**Fix.** A 0 counts only if the reader has access. Otherwise the status is absent, and `watch` names the rank.

**Test.** `tests/cases/first_failure/undumpable_rank_crash_is_exit_zero.sh`.
