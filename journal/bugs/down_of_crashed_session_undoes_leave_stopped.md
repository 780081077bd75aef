# Down of crashed session undoes leave stopped

**Found by** an independent tester (a model), on 72ced62.

**Symptom.** The `down` of a crashed session resumed a rank that a second had left with `down --leave-stopped`.

**Cause.** That marks the stop with a pending SIGSTOP only beside a live holder.

**Fix.** Another session's record counts too.

**Test.** `tests/cases/leases/down_of_crashed_session_undoes_leave_stopped.sh`.
