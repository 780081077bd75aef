# Watch takes removal for job end

**Found by** an independent tester (a model), on fefe657.

**Symptom.** `watch` exited with status 0 after `tgfs remove` of the node of its ranks.

**Cause.** A removed node is not missing from a listing.

**Fix.** At the job's end, it reads the ranks that it had pinned, and fails if one is unreachable.

**Test.** `tests/cases/missed_hangs/watch_takes_removal_for_job_end.sh`.
