# Reopen exceeds timeout

**Found by** an independent tester (a model), on cb99d73.

**Symptom.** An open of a file that is already open on the mount took 9 s with a timeout of 5 s. 5760c04 kept the timeout.

**Cause.** The check of the open file's version and the open have separate timeouts.

**Fix.** Both run concurrently, and one timeout bounds them and the comparison.

**Test.** `tests/cases/deadlines/reopen_exceeds_timeout.sh`.
