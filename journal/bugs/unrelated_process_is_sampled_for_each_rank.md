# Unrelated process is sampled for each rank

**Found by** an independent tester (a model), on 3dfa1a4.

**Symptom.** A detached server with 300 threads slowed the diagnosis of 64 ranks in its directory.

**Cause.** Since 3dfa1a4, each rank sampled it.

**Fix.** Only the job's first rank on the node recognizes a command by its directory.

**Test.** `tests/cases/missed_hangs/unrelated_process_is_sampled_for_each_rank.sh`.
