# Write error has report of earlier write

**Found by:** an independent tester (a model), on 5760c04.

**Symptom:** After Ctrl-C in `Group.write`, the next write was not sent, and its error had the earlier write's report.

**Cause:** The unread report made the descriptor refuse the write.

**Fix:** `Group.write` first discards an unread report, and `read` that of an interrupted write.

**Test:** `tests/cases/file_writes/write_error_has_report_of_earlier_write.sh`
