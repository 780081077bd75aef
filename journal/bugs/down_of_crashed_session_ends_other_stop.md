# Down of crashed session ends other stop

**Found by** an independent tester (a model), on c0b88bd.

**Symptom.** With two sessions, the `down` of a crashed one resumes a rank that the other has stopped since, or that both had stopped before both crashed. Another program's stop is also lost during the lease of a rank under strace, or if it follows a resume while the node server is paused.

**Cause.** Only live holds count there, and a change during a pause is attributed to a debugger.

**Fix.** The records of other sessions count as holders. So that a stale one keeps no job stopped, a `stop` of a running process removes it from them. Under a tracer, a stop is confirmed once its signal is no longer pending.

The paused node server is not fixed: afterwards, /proc looks the same as after a debugger's `continue` and detach, and `down` must resume that rank.

**Test.** `tests/cases/leases/stale_record_keeps_rank_stopped.sh`, `tests/cases/leases/down_of_crashed_session_ends_later_stop.sh`, `tests/cases/leases/down_of_crashed_session_ends_other_stop.sh`, `tests/cases/leases/lease_of_traced_rank_ends_suspension.sh`, `tests/cases/leases/down_resumes_external_stop_after_pause.sh`.
