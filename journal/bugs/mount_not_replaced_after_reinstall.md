# A mount is not replaced after a new installation

**Found by** the tester of the operator's tools (a model), on d55b0bcb.

**Symptom.** The replacement failed with `cannot run .../tgfsd (deleted)`.

**Cause.** The supervisor ran the text of the link `/proc/self/exe`.

**Fix.** It runs the link itself.

**Test.** `tests/cases/session_lifecycle/mount_not_replaced_after_reinstall.sh`.
