# Signal interrupts fstat of directory

**Found by:** an independent tester (a model), on 72ced62.

**Symptom:** A signal ends `fstat` of an open directory on the mount with `EINTR`.

**Cause:** The request is the same as that of `stat`, and `opendir` sends it for each listing.

**Fix:** If the caller has the directory open, a signal ends the request with the last known status. It thus still ends
the listing of a hung node.

**Test:** `tests/cases/file_reads/signal_interrupts_fstat_of_directory.sh`
