# Stops exhaust descriptors

**Found by** an independent tester (a model), on 8c2c8d5.

**Symptom.** At a hard limit of 1,024 descriptors, stops took the last ones, and `resume` failed with `EMFILE`.

**Cause.** Each open pinned each process again, and stops left no reserve.

**Fix.** All opens share one pin of a process, and a stop fails with `EMFILE` unless 48 of the highest 64 descriptors
are free. Testing only the lowest free number failed under load, because other threads close descriptors meanwhile. On a loaded host,
concurrent stack reads took all descriptors too; a node now reads those members again, as it does after `ENOMEM`.

**Test.** `tests/cases/leases/stops_exhaust_descriptors.sh`, `tests/cases/leases/leases_exhaust_descriptors_and_refuse_resume.sh`.
