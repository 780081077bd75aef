# Up after upgrade forgets hosts

**Found by** an independent tester (a model), on 8c2c8d5.

**Symptom.** After `up` in a directory with a crashed 0.3.0 session, reads were `complete` without an offline host.

**Cause.** The front end ignores a roster of another format, but `up` took it as the list of expected nodes.

**Fix.** Such a roster does not count as saved, so the plan's hosts are expected. `down` then logs in to each of them.

**Test.** `tests/cases/recovery/up_after_upgrade_forgets_hosts.sh`.
