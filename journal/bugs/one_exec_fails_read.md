# One exec fails read

**Found by** a developer (a model), from a tester's lead, on fefe657.

**Symptom.** 67 of 12,483 reads of `maps` failed with `EAGAIN` for a rank that calls `execve` every 30 ms.

**Cause.** All 8 attempts fell into one `execve`.

**Fix.** The attempts are spread over 30 ms.

**Test.** `ExecRetryTest.OutlastsOneExec`.
