# Lease ends stop of session in container

**Found by** the tester of processes (a model), on d55b0bcb.

**Symptom.** The end of a lease of the host's session resumed a rank that a container's session had stopped.

**Cause.** The rows of the stop table are named by PID, so the two sessions had separate ones. The second took the stop
for another program's, and left no trace of its own.

**Fix.** A `stop` that finds another table's marker sends `SIGSTOP` to the process, which the other session respects.
`down` names such a rank, because the other session may still hold it. One shared row was rejected: its thread IDs and
its lock are also those of one namespace.

**Test.** `tests/cases/leases/lease_ends_stop_of_session_in_container.sh`.
