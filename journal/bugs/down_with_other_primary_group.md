# Down with other primary group

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** With another primary group than `up` had, `down` finds no daemon of a crashed session and exits with 0.

**Cause.** `tgfs/launch/session_processes.cpp` takes an unreadable `environ` for another session's.

**Fix.** A reaper also has the tag on its command line. A process of the user with an unreadable environment belongs to
the session of the reaper above it.

**Test.** `tests/cases/recovery/down_with_other_primary_group.sh`.
