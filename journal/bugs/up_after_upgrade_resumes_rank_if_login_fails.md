# Up after upgrade resumes rank if login fails

**Found by:** an independent tester (a model), on 72ced62.

**Symptom:** A recovery of a 0.3.0 session that could not log in still resumed the stopped ranks.

**Cause:** It started the front end although the old node servers still ran.

**Fix:** If no login succeeds, `up` fails first. With only some hosts unreachable it continues, as each launch does.

**Test:** `tests/cases/recovery/up_after_upgrade_resumes_stopped_rank.sh`
