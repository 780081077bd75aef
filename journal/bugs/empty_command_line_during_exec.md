# Empty command line during exec

**Found by** an independent tester (a model), on 6ca3076.

**Symptom.** An `ok` read of `cmdline` was empty.

**Cause.** Linux shows no arguments during a part of `execve`.

**Fix.** The read waits for them, and fails with `EAGAIN` after 1 s. A command line that is really empty takes 0.2 s.

**Test.** `tests/cases/values/empty_command_line_during_exec.sh`.
