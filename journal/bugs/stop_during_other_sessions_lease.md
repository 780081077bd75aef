# Stop during other sessions lease

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** The end of one session's lease, or a crash of either session, undid the `stop` of another.

**Cause.** Sessions shared no state about holders.

**Fix.** `StopHold`: locks on the process's directory in `/proc`. The watchdog disables a lease's SIGCONT while another session holds the process for longer, and the stop record of a crashed session still counts. Cost: a stop that another session shares takes 60 ms longer.

**Test.** `tests/cases/leases/stop_during_other_sessions_lease.sh`, `tests/cases/leases/killed_watchdog_resumes_other_stop.sh`, `tests/cases/leases/release_after_other_node_server_crash.sh`.
