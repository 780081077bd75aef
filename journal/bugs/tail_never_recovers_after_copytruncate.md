# Tail never recovers after copytruncate

**Found by** the tester of the clients (a model), on d55b0bcb.

**Symptom.** After a copytruncate had left holes in 150 logs, `tgfs tail -f` printed no further line.

**Cause.** A poll asked for 64 MiB, whose NUL bytes exceeded the budget as JSON, and each retry was as large.

**Fix.** A poll takes at most 16 MiB.

**Test.** `tests/cases/log_following/tail_never_recovers_after_copytruncate.sh`.
