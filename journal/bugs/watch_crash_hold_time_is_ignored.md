# Watch crash hold time is ignored

**Found by** the tester of processes (a model), on d55b0bcb.

**Symptom.** `--hold` had no effect: the rank stayed held for 60 s.

**Cause.** `renew` cannot shorten a lease, and its duration was formatted with a space.

**Fix.** A second lease of that time replaces the lease of the hit, and a failure is printed.

**Test.** `tests/cases/breakpoints/watch_crash_hold_time_is_ignored.sh`.
