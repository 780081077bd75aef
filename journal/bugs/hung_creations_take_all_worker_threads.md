# Hung creations take all worker threads

**Found by** an independent tester (a model), on 72ced62.

**Symptom.** Creating 2,100 files on a hung file server blocked `resume`.

**Cause.** A file that did not exist had no device, so no limit applied.

**Fix.** It has that of its directory.

**Test.** `tests/cases/budgets/hung_creations_take_all_worker_threads.sh`.
