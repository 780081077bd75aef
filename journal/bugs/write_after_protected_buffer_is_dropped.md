# Write after protected buffer is dropped

**Found by** a developer (a model), in a review of write_after_truncated_source_mapping_is_dropped.md.

**Symptom.** Another thread protected the buffer of a large write, which returned a short count. The next call had the same
arguments and other bytes, and was confirmed but mostly not written.

**Cause.** The first request [writes the whole call](short_count_of_large_group_write.md). A later request counted as its
part if `/proc/PID/syscall` showed the same arguments, or could not be read in time.

**Fix.** A request is confirmed without a write only with proof that the call is pending. The kernel increments the
thread's `syscw` in `/proc/PID/task/TID/io` at each return from a write. An open `maps` file shows that the address space
is the same, because `execve` gives the main thread's ID to a thread with other counters. If the call has returned, or
nothing is known after 30 s, the process's writes on the descriptor fail with `EIO`. Without these files, nothing is
written ahead.

Two unobserved ways to write ahead wrongly are closed too. An unreadable `maps` counted as anonymous memory, and a worker
of io_uring shows a past system call of its creator.

The files still have more of the first call's bytes than its count says. The kernel decides that count after the first
reply, and only the first reply can carry the call's error.

Rejected: a comparison of each request with the written bytes. A buffer that changes during its call would be appended twice.

**Test.** `tests/cases/file_writes/write_after_protected_buffer_is_dropped.sh`.
