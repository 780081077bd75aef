# Worker with one global counter

**Found by** the developer (a model), on c4f2f50.

**Symptom.** A job is `hung` while its main thread is in I/O or a collective, and a worker's only trace is one global
counter.

**Cause.** That is the evidence of a hang beside a heartbeat thread, as in the scenario `read_beside_heartbeat`.

**Fix.** None. No observation separates the two, and the alternative leaves every hang beside a heartbeat
`undetermined`.

**Test.** `tests/cases/false_hung/worker_with_one_global_counter.sh`, an expected failure.
