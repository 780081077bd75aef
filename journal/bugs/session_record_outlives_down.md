# Session record outlives down

**Found by** an independent tester (a model), on 6ca3076.

**Symptom.** After a front-end crash and `down` of a simulation, the next session with that key and address names `unknown_nodes`.

**Cause.** Only a front end removes the session record, and `down` starts none for a simulation.

**Fix.** None. `tgfs remove unknown_nodes` clears it. Removing the record at `down` (fe2cd5c) [was undone](down_of_simulation_removes_other_record.md).

**Test.** `tests/cases/recovery/session_record_outlives_down.sh`, an expected failure.
