# Slow mpi transfer

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** The job was `hung` while bytes arrived.

**Cause.** Socket traffic below the threshold of progress was discarded as a heartbeat.

**Fix.** It excludes `hung` unless it is at most 256 bytes/s and another thread has run.

**Test.** `tests/cases/false_hung/slow_mpi_transfer.sh`.
