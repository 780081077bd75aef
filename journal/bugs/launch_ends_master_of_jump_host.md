# Launch ends master of jump host

**Found by** a tester (a model), before a2555a5f.

**Symptom.** The end of a launch cut the user's login to the jump host.

**Cause.** OpenSSH does not pass `ControlMaster=no` on to the jump.

**Fix.** The option is [in `argv[0]`](../jump-hosts.md).

**Test.** `tests/cases/remote_clients/launch_ends_master_of_jump_host.sh`.
