# Restored directory ends live daemons

**Found by:** an independent tester (a model), on 8c2c8d5.

**Symptom:** A restored roster refused live daemons as replaced. The simulator found it too, once it restored old state.

**Cause:** Each roster counted generations from 0.

**Fix:** Generations start at the front end's start time. A daemon learns its own from the reply to its join or from a heartbeat.

**Test:** `tests/cases/roster/restored_directory_ends_live_daemons.sh`
