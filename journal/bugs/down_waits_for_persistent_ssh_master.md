# Down waits for persistent ssh master

**Found by** the tester of the clients (a model), on d55b0bcb.

**Symptom.** With `ControlPersist`, `tgfs down` waited 60 s and failed.

**Cause.** No login passed `ControlMaster=no`, so one of tgfs became the master of the user's other logins. Its
background process stayed below the reaper.

**Fix.** `add_ssh_options` gives every login the same options, and none becomes a master.

**Test.** `tests/cases/remote_clients/down_waits_for_persistent_ssh_master.sh`.
