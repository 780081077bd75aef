# Core read restarts timeout

**Found by** a tester of processes (a model), on d55b0bcb.

**Symptom.** A read of `core` 4 s into an `epoll_wait` of 6 s made it last 10 s.

**Cause.** `core` interrupted every sleeper, and Linux does not show the elapsed part of that timeout.

**Fix.** [Only a call that is proven to restart](../interrupting-sleepers.md) is interrupted.

**Test.** `tests/cases/job_effects/core_read_restarts_timeout.sh`, and `test_no_file_changes_a_sleeping_job`.
