# Short count of large group write

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** A group write above 1 MiB returns a short count when a later part fails.

**Cause:** The kernel sends one part after the other, and `fuse_direct_io` returns the count so far instead of a later
part's error. The server sees the next part only after it has confirmed the previous one.

**Fix:** The first request writes the whole call: the front end finds the buffer in `/proc/PID/syscall`, checks that it
starts with the request's bytes, and reads the rest from the caller's memory, 1 MiB at a time. The call has one outcome
and one report, and the later requests are only confirmed. A fatal signal of the caller ends it.

The parts stay separate if the front end may not trace the caller, for `sendfile`, `splice` and asynchronous I/O, and for
a buffer in a mapped file.

**Test:** `tests/cases/file_writes/short_count_of_large_group_write.sh`, `large_write_calls_have_exact_content.sh`
