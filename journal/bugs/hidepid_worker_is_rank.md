# Hidepid worker is rank

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** With `hidepid=2`, another process was shown as the rank.

**Cause:** A process whose parent is invisible counted as having its original parent.

**Fix:** `kill(pid, 0)` and `getsid` give the owner and session of a hidden parent, which then takes part in the
decision.

**Test:** `tests/cases/selection/hidepid_worker_is_rank.sh`
