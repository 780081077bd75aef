# Recovery starts two servers on one host

**Found by** the tester of the operator's tools (a model), on d55b0bcb.

**Symptom.** A recovery started two node servers on a host with two names, so a write took effect twice.

**Cause.** Only a first launch looked at the aliases.

**Fix.** A recovery ends and removes the second name.

**Test.** `tests/cases/session_lifecycle/recovery_starts_two_servers_on_one_host.sh`.
