# Timer signal in sigtimedwait

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** A rank that often blocks all signals received the timer's SIGURG through `sigtimedwait` or a signalfd.

**Cause.** The mask can change after the signal is chosen. Sixteen earlier reads of the mask were all the same if the thread had no CPU.

**Fix.** A sample between any two reads proves that the thread has run. A thread that rarely blocks signals can still get it. SIGSTOP and glibc's signal 33 cannot be blocked, but would stop or kill the job if the tracer died.

**Test.** `tests/cases/read_effects/timer_signal_in_sigtimedwait.sh`.
