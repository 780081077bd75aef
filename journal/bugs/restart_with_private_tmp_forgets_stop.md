# Restart with private tmp forgets stop

**Found by** the tester of the operator's tools (a model), on d55b0bcb.

**Symptom.** A node server with a private `/tmp` forgot its stops at a restart, and `down` exited with 0.

**Cause.** The only record was in that `/tmp`.

**Fix.** Each row has a copy in `/dev/shm`.

**Test.** `tests/cases/session_lifecycle/restart_with_private_tmp_forgets_stop.sh`.
