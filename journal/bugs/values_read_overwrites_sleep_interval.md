# Values read overwrites sleep interval

**Found by** a tester of processes (a model), on d55b0bcb.

**Symptom.** A read of `values/` changed `t` of `nanosleep(&t, &t)` from 3,000 to 1,947 ms.

**Cause.** Linux stores the remaining time at an interrupt, also if it then continues the sleep.

**Fix.** The tracer restores a remainder on the thread's stack, and interrupts no sleep with another.

**Test.** `tests/cases/job_effects/values_read_overwrites_sleep_interval.sh`, and `test_no_file_changes_a_sleeping_job`.
