# Down after upgrade recovery forgets host

**Found by** an independent tester (a model), on 6ca3076.

**Symptom.** After `up` had tried to recover a session of 0.3.0, a `down` that could not log in to a host gave it up, and its ranks stayed stopped.

**Cause.** The recovery listed the old hosts as removed, so that `down` logs in to them. That also counts as the user's confirmation.

**Fix.** The launch record lists them. Each is unconfirmed until a node server joins from it, a login succeeds or the user removes it.

**Test.** `tests/cases/recovery/down_after_upgrade_recovery_forgets_host.sh`.
