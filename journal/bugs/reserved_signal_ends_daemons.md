# Reserved signal ends daemons

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** `scancel --signal=32` ended the daemons of a job.

**Cause.** glibc's `sigaction` refuses the signals 32 and 33.

**Fix.** The daemons ignore them through the system call, unless glibc has a handler.

**Test.** `tests/cases/launch/reserved_signal_ends_daemons.sh`.
