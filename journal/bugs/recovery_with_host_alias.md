# Recovery with host alias

**Found by** an independent tester (a model), on 8c2c8d5.

**Symptom.** After a front-end crash, the same `up` command was refused if it had two names of one host.

**Cause.** The saved host list lacked the alias.

**Fix.** `launch_record` has the aliases, which the comparison ignores.

**Test.** `tests/cases/recovery/recovery_with_host_alias.sh`.
