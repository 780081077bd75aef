# Traced stop outlasts external resume

**Found by** a developer (a model), from a tester's lead, on fefe657.

**Symptom.** Under strace, after another program's SIGCONT, `renew` of the running rank was `ok` in 23 of 30 calls, and `down` ended
that program's later stop.

**Cause.** A stop under a tracer is never confirmed, and only confirmed stops were checked for their end.

**Fix.** A stop ends if the thread has rested in the group stop, and then runs outside one. Before Linux 5.17, or once the parent has
waited for the stop, /proc does not show the group stop, so that cannot be told from a debugger's steps.

**Test.** `tests/cases/leases/traced_stop_outlasts_external_resume.sh`.
