# Recovery of manual front end ignores hosts

**Found by** an independent tester (a model), on 8c2c8d5.

**Symptom.** After the crash of a manual front end, `up --front-end-only --hosts` ignored a new host, and reads were
`complete`.

**Cause.** A restarted front end got no expected nodes if a roster existed.

**Fix.** Without a saved plan, it also gets the given hosts.

**Test.** `tests/cases/recovery/recovery_of_manual_front_end_ignores_hosts.sh`.
