# Down resumes external stop

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** `down` or the end of a lease resumed a rank that another program had stopped since.

**Cause.** tgfs noticed another program's SIGCONT only during a read, and no pending SIGSTOP.

**Fix.** It compares the main thread with its state at the stop, polls it, and checks the pending signals. A restarted node server adopts only processes that are stopped.

**Test.** `tests/cases/leases/down_resumes_external_stop.sh`, `tests/cases/leases/down_resumes_external_stop_of_threads.sh`, `tests/cases/leases/down_resumes_external_stop_after_restart.sh`, `tests/cases/leases/stop_option_undoes_suspension.sh`.
