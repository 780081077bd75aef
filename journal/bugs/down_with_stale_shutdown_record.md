# Down with stale shutdown record

**Found by** an independent tester (a model), on 8c2c8d5.

**Symptom.** After a partial `down`, a manual restart and a crash, `down` left a live node server and its stopped rank.

**Cause.** It took the old shutdown record as the state of the new tree.

**Fix.** A front end removes the record when it starts. The unconfirmed nodes are still on its roster.

**Test.** `tests/cases/recovery/down_with_stale_shutdown_record.sh`.
