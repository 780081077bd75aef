# Slow remote memory write

**Found by** the developer (a model), on c4f2f50.

**Symptom.** A rank in one MPI call is `hung` while an RDMA transfer changes fewer than 8 of its 1,024 sampled pages.

**Cause.** No counter of the process shows the transfer, and a library's own counters change a few pages in every hang.

**Fix.** None. Comparing all memory of every waiting rank, or the adapter's counters, would need RDMA hardware to show
that real hangs are still proven.

**Test.** `tests/cases/false_hung/slow_remote_memory_write.sh`, an expected failure.
