# Launched orphan blocks down

**Found by** an independent tester (a model), on 44a8199.

**Symptom.** After a front-end crash and the loss of its directory, the orphan of a launched node server kept its stop through the next session's `down`, and its port from a new node server.

**Cause.** b2e6aa2 kept a daemon alive after a rejected key.

**Fix.** That commit is undone.

**Test.** `tests/cases/recovery/launched_orphan_blocks_down.sh`, `tests/cases/recovery/orphan_keeps_listen_port.sh`.
