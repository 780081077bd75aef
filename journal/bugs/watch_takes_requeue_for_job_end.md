# Watch takes requeue for job end

**Found by** a code review, on 907cfb3.

**Symptom.** `tgfs watch` exited with status 0 after a requeue, if the node servers outlived the ranks.

**Cause.** It asked Slurm only while no rank answered, and not when every node reported the exit of its ranks.

**Fix.** It then also waits while the Slurm job is COMPLETING, and exits with status 1 if the job is pending or has a new
start time.

**Test.** `tests/cases/missed_hangs/watch_takes_requeue_for_job_end.sh`.
