# Python global beside brief sleeps

**Found by** `test_value_that_other_threads_assign[3.10-sleeping]`, which failed once on 5760c04 and once on f9d30d3.

**Symptom.** A read of a global on the mount failed with `EAGAIN`.

**Cause.** Inferred, because about 8,000 further reads did not fail. Python 3.10 sleeps in `select`, where a thread is not stopped.
With sleeps of 0.1 ms, it woke during nearly every attempt: 1% of the reads needed over 128. The limit of 1,000 attempts
ended a read after about 1 s.

**Fix.** Only attempts in which every thread stayed paused count toward that limit. The deadline limits the others.

**Test.** That test, which fails only rarely without the fix.
