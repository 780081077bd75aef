# Hung writes take all worker threads

**Found by** an independent tester (a model), on d3881fd.

**Symptom.** After a write to 2,100 files of a hung file server, `resume` and every open of the job timed out.

**Cause.** Each blocked write held one of the node server's 2,048 threads.

**Fix.** At most 256 writes run on one file system. One that still waits at its deadline has `failed`.

**Test.** `tests/cases/budgets/hung_writes_take_all_worker_threads.sh`.
