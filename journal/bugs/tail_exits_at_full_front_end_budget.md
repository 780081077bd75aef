# Tail exits at full front end budget

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** One `ENOMEM` ended `tail -f`.

**Cause:** Every error of a poll was fatal.

**Fix:** It reports the refusal and polls again.

**Test:** `tests/cases/log_following/tail_exits_at_full_front_end_budget.sh`
