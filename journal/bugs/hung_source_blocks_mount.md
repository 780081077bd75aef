# Hung source blocks mount

**Found by:** a developer (a model), on 8c2c8d5.

**Symptom:** From the code: an `O_TRUNC` open by a process with a descriptor on a hung file system, or a close within
`execve`, could block the front end.

**Cause:** It read the caller's /proc directory and called `statx` on the event loop. Not every file system honors
`AT_STATX_DONT_SYNC`.

**Fix:** A worker thread does both, and the request waits 2 s at most.

**Test:** `TimedJobsTest`. No file system here blocks that `statx`.
