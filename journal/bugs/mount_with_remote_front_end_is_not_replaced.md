# Mount with remote front end is not replaced

**Found by** the tester of the operator's tools (a model), on d55b0bcb.

**Symptom.** With `--front-end-host`, a crashed mount stayed dead, and `status` said `healthy`.

**Cause.** `up` started that mount without a supervisor.

**Fix.** The forwarder's supervisor runs it.

**Test.** `tests/cases/session_lifecycle/mount_with_remote_front_end_is_not_replaced.sh`.
