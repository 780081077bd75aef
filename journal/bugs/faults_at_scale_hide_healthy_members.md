# Faults at scale hide healthy members

**Found by** a developer (a model), with an independent tester's checker, on 8995fbe.

**Symptom.** In 60 s with 16,000 simulated nodes and 11 faults, including packet loss, 10 of 262 calls lacked healthy members, some
nearly all. 8 of 181 were refused, and 3 of those, opens of a view's existing file on the mount, gave `ENOENT`.

**Cause.** Not traced. No control without faults was run. See also [one lossy host](lossy_relay_host_costs_healthy_nodes.md).

**Fix.** None was attempted.

**Test.** None.
