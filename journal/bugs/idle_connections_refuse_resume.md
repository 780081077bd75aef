# Idle connections refuse resume

**Found by** an independent tester (a model), on d3881fd.

**Symptom.** With no descriptor left in the front end, a new client timed out without the cause.

**Cause.** The connection stayed in the listener's queue.

**Fix.** A spare descriptor lets the front end refuse it at once with `EMFILE`.

**Test.** `tests/cases/budgets/idle_connections_refuse_resume.sh`.
