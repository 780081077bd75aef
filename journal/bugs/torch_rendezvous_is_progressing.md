# Torch rendezvous is progressing

**Found by** an independent tester (a model), on d3881fd.

**Symptom.** A job was `progressing` while rank 0 waited in `init_process_group` for a deadlocked rank.

**Cause.** Rank 0 polls its own TCPStore. Those bytes are bulk traffic, and also bulk data of the server's thread.

**Fix.** None. Two attempts failed and were removed: limiting the traffic between a process's own sockets to `little`, and
then also the data of its library threads. `traffic` still became `bulk` in the fifth sample, for an unknown reason.

**Test.** `tests/cases/missed_hangs/torch_rendezvous_is_progressing.sh`, an expected failure.
