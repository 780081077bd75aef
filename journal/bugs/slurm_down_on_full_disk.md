# Slurm down on full disk

**Found by** an independent tester (a model), on 8c2c8d5.

**Symptom.** With a dead front end and a full file system, `down` left all ranks of a Slurm session stopped.

**Cause.** The step needed a file for its node list, and one for its output.

**Fix.** The step of `down` writes to a pipe, and takes the node list as an argument if the file cannot be saved.

**Test.** `tests/cases/recovery/slurm_down_on_full_disk.sh`.
