# Watch crash misses fortran stack overflow

**Found by** a tester who acted as a user (a model), on d55b0bcb.

**Symptom.** A gfortran rank's stack overflow was not held, also with `libtgfs-crash.so`.

**Cause.** gfortran replaced the library's handler with one that has no alternate stack.

**Fix.** The library adds `SA_ONSTACK` to a `SIGSEGV` handler that `signal` installs.

**Test.** `tests/cases/first_failure/watch_crash_misses_fortran_stack_overflow.sh`.
