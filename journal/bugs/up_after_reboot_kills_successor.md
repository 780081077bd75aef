# Up after reboot kills successor

**Found by** the tester of the operator's tools (a model), on d55b0bcb.

**Symptom.** `up` on a rebooted primary's host with an empty directory killed the successor and all node servers.

**Cause.** The tag of its daemons and stops was only the directory's host and path.

**Fix.** The agent changes no directory with another ID. `up` first fetches the session from the standby's host, and joins it.

**Test.** `tests/cases/session_lifecycle/up_after_reboot_kills_successor.sh`.
