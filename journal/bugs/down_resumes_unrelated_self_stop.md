# Down resumes unrelated self stop

**Found by** an independent tester (a model), on 72ced62.

**Symptom.** After a handled `signal TSTP` without a stop, `down` resumes a rank that later stops itself for another reason.

**Cause.** In /proc, that equals a handler that sets a flag for a later stop.

**Fix.** None. A timeout left [a rank with a slow handler](down_misses_stop_after_python_handler.md) stopped, which is worse.

**Test.** `tests/cases/leases/down_resumes_unrelated_self_stop.sh`.
