# Python exit beside daemon threads

**Found by:** an independent tester (a model), on 8c2c8d5.

**Symptom:** An exit beside a daemon thread crashed the interpreter.

**Cause:** Finalizers freed handles at the exit, during calls.

**Fix:** They do not run at the exit.

**Test:** `tests/cases/file_reads/python_exit_beside_daemon_threads.sh`
