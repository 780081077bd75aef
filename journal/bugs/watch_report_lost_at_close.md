# Watch report lost at close

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** With `EDQUOT` at the close, `tgfs watch` printed "saved the report" and replaced the previous report with
an empty file.

**Cause.** `write_private_file` renamed its temporary file before any `fsync` or checked `close`.

**Fix.** It checks the write, the `fsync` and the `close` before the rename, and then synchronizes the directory. Each
saved file, those of a session too, costs two `fsync` calls.

**Test.** `tests/cases/file_writes/watch_report_lost_at_close.sh`.
