# Loop that tests timerfd is hung

**Found by** an independent tester (a model), on d3881fd.

**Symptom.** A loop that gave up at the expiry of a nonblocking timerfd was `hung`.

**Cause.** A timerfd counted only for a thread that blocked on it.

**Fix.** Any armed timerfd is a possible deadline of the process's loops. An endless loop beside an unrelated one has
the same evidence, and changed from a right `hung` to `undetermined`. A clock read through `syscall` is still unseen:
the scan does not know the call's number.

**Test.** `tests/cases/false_hung/loop_that_tests_timerfd_is_hung.sh`.
