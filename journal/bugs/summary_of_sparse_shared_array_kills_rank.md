# Summary of sparse shared array kills rank

**Found by** a tester of processes (a model), on d55b0bcb.

**Symptom.** A read of `summaries/` filled `/dev/shm`, and the rank died of `SIGBUS`.

**Cause.** A read of an untouched page of a tmpfs mapping allocates it.

**Fix.** `RemoteMemory` checks the page table, and [reads such pages from their file](../untouched-pages.md).

**Test.** `tests/cases/job_effects/summary_of_sparse_shared_array_kills_rank.sh`, and `test_no_file_changes_a_sleeping_job`.
