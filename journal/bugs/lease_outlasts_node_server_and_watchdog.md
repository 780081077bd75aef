# Lease outlasts node server and watchdog

**Found by** a tester of processes (a model), on d55b0bcb.

**Symptom.** When the node server and `tgfs-leases` were killed during a `stop_for` of 64 ranks, 7-11 stayed stopped.

**Cause.** The watchdog armed the kernel's `SIGCONT` only at its next poll.

**Fix.** The node server arms the pipe before each `SIGSTOP`, and passes it through a socket. The signal follows the close of the last copy, also one in that socket, so no acknowledgment delays the stop.

**Test.** `tests/cases/job_effects/lease_outlasts_node_server_and_watchdog.sh`.
