# Restart of successor ends node servers

**Found by** the tester of the operator's tools (a model), on d55b0bcb.

**Symptom.** While both front ends were standbys for a moment, the node servers exited within 4 s with `no contact ... for 600 s`.

**Cause.** The standbys redirected each join to each other at once, and each attempt counted as a whole interval.

**Fix.** Only the first redirection is followed at once. Two standbys elect one of them without a delay.

**Test.** `tests/cases/takeover/restart_of_successor_ends_node_servers.sh`.
