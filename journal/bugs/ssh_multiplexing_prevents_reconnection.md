# Ssh multiplexing prevents reconnection

**Found by** the tester of the clients (a model), on d55b0bcb.

**Symptom.** With `ControlMaster auto`, a silent connection was never replaced.

**Cause.** Each new login went through the dead master.

**Fix.** A reconnection passes `ControlPath=none`. It uses the master only after a direct login has failed, as on a host
that needs a second factor. A first version recognized that by "Permission denied", and missed "Too many authentication
failures" (`redial_ignores_master_after_too_many_keys.sh`).

**Test.** `tests/cases/remote_clients/ssh_multiplexing_prevents_reconnection.sh`.
