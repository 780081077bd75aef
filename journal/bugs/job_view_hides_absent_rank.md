# Job view hides absent rank

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** A view was `complete` without an exited rank.

**Cause:** A pruned directory dropped the job's whole description.

**Fix:** The description carries the patterns, and the front end leaves only the pruned ranks out of the missing ones.

**Test:** `tests/cases/selection/job_view_hides_absent_rank.sh`
