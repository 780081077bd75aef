# Up after requeue on other nodes

**Found by** an independent tester (a model), on 8c2c8d5.

**Symptom.** After a requeue onto other nodes, `down` never finished and `up` refused the directory.

**Cause.** The job was RUNNING again, so its old nodes stayed pending.

**Fix.** Nodes outside the job count as ended, and `up` recovers a session only if the job has the saved start time.

**Test.** `tests/cases/recovery/up_after_requeue_on_other_nodes.sh` and `up_after_requeue_without_down.sh`.
