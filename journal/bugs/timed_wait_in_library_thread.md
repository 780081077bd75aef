# Timed wait in library thread

**Found by** an independent tester (a model), on c0b88bd.

**Symptom.** A rank was `hung` while its main thread waited for a library's thread that was in `sem_timedwait`.

**Cause.** The evidence omitted an idle thread of a native library unless it was in a sleep.

**Fix.** It includes a library's timed wait for a condition while the main thread waits for a condition, except in a
communication library. Cost: such a hang is `undetermined` until that timer has expired once.

**Test.** `tests/cases/false_hung/timed_wait_in_library_thread.sh`.
