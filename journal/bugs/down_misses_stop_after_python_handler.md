# Down misses stop after python handler

**Found by** an independent tester (a model), on d3881fd.

**Symptom.** `down` left a Python rank stopped whose SIGTSTP handler took 1.5 s to stop it.

**Cause.** A handler counted as running only while its signal was blocked, which does not hold if it only sets a flag.

**Fix.** The node server remembers the process, and adopts a later stop in which a thread is at the return of its own `kill`. A longer timeout would have claimed the stops of other programs.

**Test.** `tests/cases/leases/down_misses_stop_after_python_handler.sh`.
