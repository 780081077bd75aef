# Down of manual primary leaves successor

**Found by** the tester of the operator's tools (a model), on d55b0bcb.

**Symptom.** `down` in a dead primary's directory killed the node servers and left the successor.

**Cause.** Without a planned standby, its new front end had no supervisor, and so could not forward.

**Fix.** That front end always has a supervisor.

**Test.** `tests/cases/session_lifecycle/down_of_manual_primary_leaves_successor.sh`.
