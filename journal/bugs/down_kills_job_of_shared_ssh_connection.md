# Down kills job of shared ssh connection

**Found by** the tester of the clients (a model), on d55b0bcb.

**Symptom.** `tgfs down` killed a job whose ssh shared the connection of `--front-end-host`.

**Cause.** No login passed `ControlMaster=no`, so one of tgfs became the master of the user's other logins.

**Fix.** `add_ssh_options` gives every login the same options, and none becomes a master.

**Test.** `tests/cases/remote_clients/down_kills_job_of_shared_ssh_connection.sh`.
