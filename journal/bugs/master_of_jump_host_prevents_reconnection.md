# Master of jump host prevents reconnection

**Found by** a tester (a model), before a2555a5f.

**Symptom.** A remote client never reconnected after its connection to the jump host went silent.

**Cause.** The new login used that host's dead master.

**Fix.** `ControlPath=none` is [in `argv[0]`](../jump-hosts.md).

**Test.** `tests/cases/remote_clients/master_of_jump_host_prevents_reconnection.sh`.
