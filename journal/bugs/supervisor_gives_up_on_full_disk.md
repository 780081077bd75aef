# The supervisor gives up on a full disk

**Found by** the tester of the operator's tools (a model), on d55b0bcb.

**Symptom.** A crash during 10 s without disk space lost all named groups and open files.

**Cause.** Each start wrote the file `epoch`, and the supervisor exited with the journal after six failed starts.

**Fix.** The supervisor's shared memory also has the epoch, and the supervisor retries every 1.6 s without a limit.

**Test.** `tests/cases/takeover/supervisor_gives_up_on_full_disk.sh`, and `successor_starts_on_full_disk.sh` beside it.
