# Down after upgrade cannot log in

**Found by** an independent tester (a model), on 8c2c8d5.

**Symptom.** `down` called a reachable host of a 0.3.0 session unreachable, and left its rank stopped.

**Cause.** The login ran the saved path, which has the old release, and its error was discarded.

**Fix.** If that path is missing or has another version, a second login runs this program's path. `down` prints the
cause for each pending host.

**Test.** `tests/cases/recovery/down_after_upgrade_cannot_log_in.sh`.
