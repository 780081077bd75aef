# Watch moves to other job

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** When its job ended, `tgfs watch` went on to another job and exited with status 4.

**Cause.** Without `JOB`, each window selected the largest job again.

**Fix.** Outside a Slurm allocation, the first selection stays.

**Test.** `tests/cases/false_hung/watch_moves_to_other_job.sh`.
