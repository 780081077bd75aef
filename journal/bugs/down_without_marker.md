# Down without marker

**Found by** an independent tester (a model), on 8c2c8d5.

**Symptom.** After `rm .tgfs-session`, `down` refused a running session.

**Cause.** Only the marker showed that the files were a session's.

**Fix.** So do `lock`, `epoch`, `address` and a socket together.

**Test.** `tests/cases/recovery/down_without_marker.sh`.
