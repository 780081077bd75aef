# Timer after main thread exit

**Found by** the developer (a model), on c4f2f50.

**Symptom.** A worker that waited for a `timerfd` was `hung` once the main thread had exited.

**Cause.** That of `status_after_main_thread_exit.md`.

**Fix.** The same.

**Test.** `tests/cases/false_hung/timer_after_main_thread_exit.sh`.
