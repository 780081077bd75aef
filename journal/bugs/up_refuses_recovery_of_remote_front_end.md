# Up refuses recovery of remote front end

**Found by** a tester of the operator's tools (a model).

**Symptom.** After the crash of an unsupervised remote front end, `up` said that a session was running.

**Cause.** The forwarder still had the lock.

**Fix.** `up` restarts a remote front end that does not answer.

**Test.** `tests/cases/session_lifecycle/up_refuses_recovery_of_remote_front_end.sh`.
