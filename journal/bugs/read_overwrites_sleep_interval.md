# Read overwrites sleep interval

**Found by** an independent tester (a model), on 8c2c8d5.

**Symptom.** After a `registers` read, `nanosleep(&interval, &interval)` succeeds, but has written the remaining time.

**Cause.** The kernel writes it at each stop.

**Fix.** None yet. glibc's `sleep` passes one address for both, so refusing the stop would cost the variables of every sleeping rank.

**Test.** `tests/cases/read_effects/read_overwrites_sleep_interval.sh`.
