# Breakpoints outlive killed watch

**Found by** the tester of processes (a model), on d55b0bcb.

**Symptom.** After `watch --crash` and its cleanup process were killed, a later abort was held for a minute.

**Cause.** The breakpoint had no lease.

**Fix.** `break` takes a lifetime, and `watch` renews one of 14 s.

**Test.** `tests/cases/breakpoints/breakpoints_outlive_killed_watch.sh`.
