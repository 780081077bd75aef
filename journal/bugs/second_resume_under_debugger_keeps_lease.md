# Second resume under debugger keeps lease

**Found by** an independent tester (a model), on e07e751.

**Symptom.** Under gdb, one session issues `resume` and `stop_for`, and another one `resume`. At the detach, the rank stops again
until the lease ends. 5760c04 does not have this.

**Cause.** From reading the code: `observe_debugger` notices only a newly pending SIGCONT, and the first one is still pending.

**Fix.** If a SIGCONT is pending, `stop_for` sends SIGSTOP, which discards it. The lease then has a hold like any other.

**Test.** `tests/cases/leases/second_resume_under_debugger_keeps_lease.sh`.
