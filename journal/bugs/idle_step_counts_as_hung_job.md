# Idle step counts as hung job

**Found by** an independent tester (a model), on fefe657.

**Symptom.** An idle server or shell as a further step made `watch` and `diagnose ID` report a healthy Slurm job as
`hung`.

**Cause.** One step with the ID as its prefix was preferred to mpirun's job, and `watch` considered only the largest
step.

**Fix.** An ID of several jobs is refused, as in `jobs/`. A running `watch` goes on with the largest. Before it reports
ranks whose wait any process could end, it observes the other steps. Cost: such a hang beside a monitoring step is
reported only if `JOB` names the step.

**Test.** `tests/cases/false_hung/slurm_job_id_selects_idle_step.sh`,
`tests/cases/false_hung/watch_of_job_id_moves_to_idle_step.sh`,
`tests/cases/false_hung/watch_in_batch_script_reports_idle_step.sh`.
