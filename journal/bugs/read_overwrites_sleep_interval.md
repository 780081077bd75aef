# Read overwrites sleep interval

**Found by** an independent tester (a model), on 8c2c8d5.

**Symptom.** After a `registers` read, `nanosleep(&interval, &interval)` succeeds, but has written the remaining time.

**Cause.** The kernel writes it at each stop.

**Fix in 0.4.0.** None. glibc's `sleep` and `std::this_thread::sleep_for` pass one address for both, so refusing the stop would cost the variables of most sleeping ranks. Writing the old value back would break the promise that tgfs does not write the job's memory, and a signal just after it would repeat the whole sleep. Neither was built.

**Since then.** See [completing calls](../completing-calls.md).

**Test.** `tests/cases/read_effects/read_overwrites_sleep_interval.sh`.
