# Counter near uptime is clock

**Found by** `test_mpi_job[wait_beside_heartbeat-openmpi]`, once, in an emulated machine.

**Symptom.** A job with a counting thread was `hung`.

**Cause.** A changed word within 10 of the uptime in seconds passed for a clock. The guest had run tests for 265 s, and
the counter took 50 steps a second for over 5 s. The failure itself was not reproduced.
worker_state_on_stack_of_idle_thread.md hid the counter of the fourth rank.

**Fix.** The earlier value must also be the uptime at the earlier sample, or 0, as in a cache that is filled only during a
poll. A time that was cleared is a clock too.

**Test.** `StateHistoryTest.CounterThatPassesTheUptimeIsNoClock`.
Also `StateHistoryTest.CachedTimeThatIsSetOrClearedIsAClock`.
