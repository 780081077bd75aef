# Untraceable call with append flag overwrites

**Found by** a developer (a model), as a known issue of fefe657.

**Symptom.** Under Yama, a group write with `RWF_APPEND` overwrites the bytes at offset 4,096, the size that the kernel has.

**Cause.** FUSE does not pass the flag, so the front end needs the caller's `/proc/PID/syscall`.

**Fix.** None.

**Test.** `tests/cases/file_writes/untraceable_call_with_append_flag_overwrites.sh`, an expected failure.
