# Up at resource limits

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** At a low `RLIMIT_NOFILE` or `RLIMIT_NPROC`, `tgfs up` seemed not to return.

**Cause.** The front end was ready, but could not accept a join, for which the local node server waited 60 s.

**Fix.** The local join gets `--timeout`, and at least 20 s. The error names both limits.

**Test.** `tests/cases/launch/up_at_resource_limits.sh`.
