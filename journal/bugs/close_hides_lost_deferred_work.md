# Close hides lost deferred work

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** After the end of the connection, `tgfs_close` returned 0 without applying `O_CREAT` or `O_TRUNC`.

**Cause:** It ignored `ENOTCONN`.

**Fix:** It fails if work awaited the close.

**Test:** `tests/cases/file_writes/close_hides_lost_deferred_work.sh`
