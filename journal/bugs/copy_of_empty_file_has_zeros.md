# Copy of empty file has zeros

**Found by:** an independent tester (a model), on c0b88bd.

**Symptom:** `sendfile` of an empty exported file sometimes returned 4,096 zero bytes.

**Cause:** Each file of size 0 got a nominal size in the kernel, for the sake of procfs. The kernel skips the
correction by a short read if the attributes change meanwhile.

**Fix:** The node marks pseudo files in their version. Only those get the nominal size, and each cache read of them
fails with `EINVAL`. A probing read at the open was rejected, because it consumes `/proc/kmsg`.

**Test:** `tests/cases/file_reads/copy_of_empty_file_has_zeros.sh`
