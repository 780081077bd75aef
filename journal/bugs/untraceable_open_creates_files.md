# Untraceable open creates files

**Found by** a developer (a model), as a known issue of fefe657.

**Symptom.** Under Yama, `O_TRUNC` and `O_APPEND` create the file on nodes that lack it.

**Cause.** The kernel drops `O_CREAT` once any member exists, so the front end needs the caller's `/proc/PID/syscall`.

**Fix.** None.

**Test.** `tests/cases/file_writes/untraceable_open_creates_files.sh`, an expected failure.
