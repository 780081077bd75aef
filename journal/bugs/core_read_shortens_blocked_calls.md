# Core read shortens blocked calls

**Found by** a tester of processes (a model), on d55b0bcb.

**Symptom.** A read of `core` ended a `recvmsg` and a `recv` with 1 of 100 bytes, and an `io_uring_enter` without a completion.

**Cause.** `core` interrupted every sleeper, and these calls have no remainder.

**Fix.** [Only a call that is proven to restart](../interrupting-sleepers.md) is interrupted.

**Test.** `tests/cases/job_effects/core_read_shortens_blocked_calls.sh`, and `test_no_file_changes_a_sleeping_job`.
