# Library with paused front end

**Found by** an independent tester (a model), on 5760c04.

**Symptom.** With a paused front end, a library call fails 2 s after its timeout.

**Cause.** The library adds that margin.

**Fix.** The margin stays for a front end that is only late. If `/proc` shows it stopped for a second, the call fails at
its timeout and sends a cancellation frame, so a request that has not started never does. The next call discards the
reply, and open groups stay. A frozen cgroup, another PID namespace, or a request beyond the socket's buffer still takes
the margin.

**Test.** `tests/cases/deadlines/library_with_paused_front_end.sh` and
`test_session_outlasts_timeouts_at_a_paused_front_end`.
