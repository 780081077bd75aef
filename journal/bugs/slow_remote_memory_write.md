# Slow remote memory write

**Found by** the developer (a model), on c4f2f50.

**Symptom.** A rank in one MPI call is `hung` while an RDMA transfer changes fewer than 8 of its 1,024 sampled pages.

**Cause.** No counter of the process shows the transfer, and a library's own counters change a few pages in every hang.

**Fix.** None. An adapter writes past the page tables, so only the content of memory shows its writes, and `MPI_Wait`
names no buffer. We tried the proof of a loop, which compares all memory, for every rank that spins in a call
(`may_repeat_call` without `is_refused`). The test passed, but `diagnose` of 4 deadlocked MPICH ranks with 1 GiB each on
4 cores took 15.9 to 21.2 s instead of 2.7 to 2.8 s (three runs each). At that rate, a deadlock with 2 GiB for each core
would outlast the 30 s of a diagnosis, so we undid it. The adapter's counters cover the whole node, including its file
system and tgfs, and no adapter was available to try them.

**Test.** `tests/cases/false_hung/slow_remote_memory_write.sh`, an expected failure.
