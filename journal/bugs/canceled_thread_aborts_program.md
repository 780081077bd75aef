# Canceled thread aborts program

**Found by** the tester of the clients (a model), on d55b0bcb.

**Symptom.** `pthread_cancel` of a thread in a call of the C library aborted the program.

**Cause.** `poll` is a cancellation point, and the library's static unwinder cannot continue glibc's forced unwinding.

**Fix.** Each call disables cancellation, so it takes effect after the call.

**Test.** `tests/cases/remote_clients/canceled_thread_aborts_program.sh`.
