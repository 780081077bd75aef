# Hung lookups take all worker threads

**Found by** an independent tester (a model), on 72ced62.

**Symptom.** A read in 2,100 directories of a named group on a hung file server blocked `resume`.

**Cause.** Each blocked lookup held a thread.

**Fix.** At most 256 of them run on one file system.

**Test.** `tests/cases/budgets/hung_lookups_take_all_worker_threads.sh`.
