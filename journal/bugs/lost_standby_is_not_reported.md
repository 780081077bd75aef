# Lost standby is not reported

**Found by** the tester of the operator's tools (a model), on d55b0bcb.

**Symptom.** After the loss of the standby's host, `status` and `down` exited with 0.

**Cause.** Both looked only at the tree.

**Fix.** `status` compares the plan with the counters, and `down` needs evidence for each front end.

**Test.** `tests/cases/session_lifecycle/lost_standby_is_not_reported.sh`, `lost_manual_standby_is_not_reported.sh`.
