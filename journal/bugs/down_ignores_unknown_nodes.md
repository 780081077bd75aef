# Down ignores unknown nodes

**Found by** a reading of the code (a model), on d55b0bcb.

**Symptom.** `down` exited with 0 while the front end named `unknown_nodes`.

**Cause.** It dropped every daemon that had not joined.

**Fix.** They count as unconfirmed.

**Test.** `tests/cases/session_lifecycle/down_ignores_unknown_nodes.sh`.
