# Torch rendezvous is progressing

**Found by** an independent tester (a model), on d3881fd.

**Symptom.** A job was `progressing` while rank 0 waited in `init_process_group` for a deadlocked rank.

**Cause.** Rank 0 polls its own TCPStore. Those bytes are bulk traffic, and also bulk data of the server's thread.

**Fix.** While a rank moves data within one call of a store, the data of no communication call proves progress, so the job
is `undetermined`. Two earlier attempts failed: limiting the traffic between a process's own sockets to `little`, and then
also the data of its library threads.

**Test.** `tests/cases/missed_hangs/torch_rendezvous_is_progressing.sh`.
