# Down with slow login

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** With a login of 6 s, `down` leaves a reachable host's rank stopped and deletes the host list.

**Cause.** `tgfs/launch/remote_launch.cpp` a fixed timeout of 5 s.

**Fix.** With an unconfirmed node, the logins get the launch's `--timeout`, and at least 20 s. Cost: a host that died
during the session delays `down` by that time instead of 5 s.

**Test.** `tests/cases/recovery/down_with_slow_login.sh`.
