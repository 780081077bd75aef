# Up after upgrade resumes stopped rank

**Found by:** an independent tester (a model), on d3881fd.

**Symptom:** `tgfs up` after the crash of a 0.3.0 front end resumed the session's stopped ranks.

**Cause:** The old node servers exit, and resume their processes, when the new front end refuses their version.

**Fix:** `up` kills them before it starts the front end, and keeps their stop records for the new ones. It cannot do
so for daemons that were started by hand or in the session's own Slurm allocation.

**Test:** `tests/cases/recovery/up_after_upgrade_resumes_stopped_rank.sh`
