# Crashed forwarder is not replaced

**Found by** the tester of the operator's tools (a model), on d55b0bcb.

**Symptom.** With `--front-end-host`, a crash of the local forwarder ended the mount and all open files.

**Cause.** It had no supervisor.

**Fix.** It is a mode of `tgfsd` below the front end's supervisor. Its tunnel dies with it without a farewell, so the gateway keeps the files.

**Test.** `tests/cases/session_lifecycle/crashed_forwarder_is_not_replaced.sh`.
