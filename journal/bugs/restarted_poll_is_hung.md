# Restarted poll is hung

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** After a read of `registers`, a `poll` of 0, 128 or 137 descriptors was shown as another call, and the job
was `hung`.

**Cause.** The call that `restart_syscall` continues was guessed from its arguments.

**Fix.** The kernel function in `wchan` decides. Without it, an ambiguous call is a possible deadline.

**Test.** `tests/cases/false_hung/restarted_poll_is_hung.sh`.
