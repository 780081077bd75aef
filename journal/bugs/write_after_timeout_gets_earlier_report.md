# Write after timeout gets earlier report

**Found by** an independent tester (a model), on e07e751.

**Symptom.** After a `stop` had timed out, Python's next `write` raised that report as its own.

**Cause.** [The cancellation of calls](library_with_paused_front_end.md) keeps the connection, and the write's late
report.

**Fix.** Later reads and writes of that file fail with `ENOTCONN`, as they do after the loss of the connection.

**Test.** `tests/cases/deadlines/write_after_timeout_gets_earlier_report.sh`.
