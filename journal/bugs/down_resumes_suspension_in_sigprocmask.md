# Down resumes suspension in sigprocmask

**Found by** an independent tester (a model), on f0b00f3.

**Symptom.** After a handled `signal TSTP`, `down` ends another program's stop that landed in `sigprocmask`.

**Cause.** Such a stop looks like the effect of a blocked signal.

**Fix.** SIGSTOP cannot be blocked, so a stop with that signal no longer counts. /proc shows the signal only from Linux 5.17 on, and
until the parent has waited for the stop.

**Test.** `tests/cases/leases/down_resumes_suspension_in_sigprocmask.sh`.
