# Client exit ends multiplexed ssh session

**Found by** the tester of the clients (a model), on d55b0bcb.

**Symptom.** With `ControlMaster auto`, the exit of a client on `ssh://` cut the user's other logins to that host.

**Cause.** No login passed `ControlMaster=no`, so one of tgfs became the master of the user's other logins.

**Fix.** `add_ssh_options` gives every login the same options, and none becomes a master.

**Test.** `tests/cases/remote_clients/client_exit_ends_multiplexed_ssh_session.sh`.
