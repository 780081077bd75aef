# Stop under debugger outlasts all holders

**Found by** an independent tester (a model), on 0f7c1b3.

**Symptom.** After a `stop` of a rank that rests in gdb, the rank can stay stopped without a holder, run during another session's confirmed lease, or lose another program's stop at `down`. The release 5760c04 does not have the first.

**Cause.** From reading the code: `StopHold::end_hold` takes the other session's pending SIGSTOP for another program's, a lease joins a hold that `resume` has ended, and `has_own_pending_signal_` stays set after the delivery.

**Fix.** For the first symptom, a `stop` joins a hold whose stop preceded the debugger, and sends no second signal. That needs the stop signal in `stat`, which Linux shows from 5.17 on, until the parent has waited for the stop. For the second, a pending SIGCONT ends every hold. For the third, the confirmation of a stop clears that flag unless the signal is still pending.

**Test.** `tests/cases/leases/stop_under_debugger_outlasts_all_holders.sh`, `tests/cases/leases/resumed_stop_voids_debugger_lease.sh`, `tests/cases/leases/down_resumes_external_stop_after_debugger.sh`.
