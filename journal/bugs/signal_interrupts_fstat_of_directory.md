# Signal interrupts fstat of directory

**Found by:** an independent tester (a model), on 72ced62.

**Symptom:** A signal ends `fstat` of an open directory on the mount with `EINTR`.

**Cause:** The request is the same as that of `stat`, and `opendir` sends it for each listing.

**Fix:** None. Without the interruption, no signal would end the listing of a hung node.

**Test:** `tests/cases/file_reads/signal_interrupts_fstat_of_directory.sh`
