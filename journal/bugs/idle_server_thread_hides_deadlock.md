# Idle server thread hides deadlock

**Found by** an independent tester (a model), on e07e751.

**Symptom.** A deadlock beside an idle `serve_forever` thread was `undetermined`.

**Cause.** Since 3c91fc6 every Python thread that is no daemon counted.

**Fix.** It counts only if it has a frame of a package.

**Test.** `tests/cases/missed_hangs/idle_server_thread_hides_deadlock.sh`.
