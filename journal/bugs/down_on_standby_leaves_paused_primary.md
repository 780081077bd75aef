# Down on standby leaves paused primary

**Found by** the tester of the operator's tools (a model), on d55b0bcb.

**Symptom.** `down` on the successor's host exited with 0, and the cut-off primary stayed for good.

**Cause.** The standby's record lacked the primary.

**Fix.** Each record names the other front end. `down` needs evidence of its end, and `tgfs-down` keeps logging in.

**Test.** `tests/cases/session_lifecycle/down_on_standby_leaves_paused_primary.sh`.
