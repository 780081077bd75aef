# Nodes refuse after crash during down

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** After a crash during `tgfs down`, the nodes were `up` and refused every operation for good.

**Cause:** A node that had shut down waited for an `Exit` that never came.

**Fix:** It exits by itself 5 s after the shutdown.

**Test:** `tests/cases/recovery/nodes_refuse_after_crash_during_down.sh`
