# Canceled write gets earlier report

**Found by** an independent tester (a model), on e07e751.

**Symptom.** After a `resume` had timed out, a read gave the `complete` report of the earlier `stop`.

**Cause.** [The cancellation of calls](library_with_paused_front_end.md) keeps the connection, and the file's unread
report.

**Fix.** Later reads and writes of that file fail with `ENOTCONN`, as they do after the loss of the connection.

**Test.** `tests/cases/deadlines/canceled_write_gets_earlier_report.sh`.
