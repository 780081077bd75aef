# Reopened input is stale beside writer

**Found by** an independent tester (a model), on cb99d73.

**Symptom.** An open of `/dev/stdin` for a replaced file fails with `ESTALE` if a writer has opened it too.

**Cause.** Only the latest handle is considered.

**Fix.** A reader shares the latest read-only handle.

**Test.** `tests/cases/file_reads/reopened_input_is_stale_beside_writer.sh`.
