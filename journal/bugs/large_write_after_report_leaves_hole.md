# Large write after report leaves hole

**Found by:** an independent tester (a model), on 72ced62.

**Symptom:** After a read of a report, a `write` above 1 MiB left a hole after its first part.

**Cause:** The file position moves only at the end of a call, so the later parts counted as a `pwrite`.

**Fix:** The position may lag by the length of the preceding consecutive requests.

**Test:** `tests/cases/file_writes/large_write_after_report_leaves_hole.sh`
