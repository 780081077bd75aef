# Down ignores removal on other host

**Found by** the tester of the operator's tools (a model), on d55b0bcb.

**Symptom.** `down` exited with 0 beside a stopped rank whose node was removed on the other host.

**Cause.** Only that host's record had the removed node.

**Fix.** The shutdown's report names the roster's removed nodes.

**Test.** `tests/cases/session_lifecycle/down_ignores_removal_on_other_host.sh`, `down_of_manual_pair_ignores_removal.sh`.
