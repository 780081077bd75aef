# Stack in clone3

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** A stack in `clone3` lacked `pthread_create` and its callers.

**Cause.** glibc's call frame information ends before the system call. The trace of the function ended there too, so the
true return address seemed impossible.

**Fix.** A trace continues into a system call that follows the function's end.

**Test.** `tests/cases/values/stack_in_clone3.sh`.
