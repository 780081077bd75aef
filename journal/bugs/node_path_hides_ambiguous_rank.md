# Node path hides ambiguous rank

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** Below `nodes/`, a `stop` of all ranks was `complete` without an ambiguous rank.

**Cause:** The expansion skipped `describe_job` below `nodes/`.

**Fix:** It reports the node's absent ranks there too, but not the job's size.

**Test:** `tests/cases/selection/node_path_hides_ambiguous_rank.sh`
