# Ssh multiplexing prevents reconnection

**Found by** the tester of the clients (a model), on d55b0bcb.

**Symptom.** With `ControlMaster auto`, a silent connection was never replaced.

**Cause.** Each new login went through the dead master.

**Fix.** A reconnection passes `ControlPath=none`. It uses the master only after the host has refused a login, as one
does that needs a second factor.

**Test.** `tests/cases/remote_clients/ssh_multiplexing_prevents_reconnection.sh`.
