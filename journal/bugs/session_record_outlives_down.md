# Session record outlives down

**Found by** an independent tester (a model), on 6ca3076.

**Symptom.** After a front-end crash and `down` of a simulation, the next session with that key and address names `unknown_nodes`.

**Cause.** Only a front end removes the session record, and `down` starts none for a simulation.

**Fix.** `down`, and an `up` that ends the crashed simulation, remove the record after they have ended its processes.

**Test.** `tests/cases/recovery/session_record_outlives_down.sh`.
