# Down resumes suspension in sigprocmask

**Found by** an independent tester (a model), on f0b00f3.

**Symptom.** After a handled `signal TSTP`, `down` ends another program's stop that landed in `sigprocmask`.

**Cause.** Such a stop looks like the effect of a blocked signal.

**Fix.** None was attempted.

**Test.** `tests/cases/leases/down_resumes_suspension_in_sigprocmask.sh`, an expected failure.
