# Revoke all misses credential of standby host

**Found by** the tester of the clients (a model), on d55b0bcb.

**Symptom.** `--revoke all` exited with 0, and a credential of the other host still stopped ranks.

**Cause.** A credential's only record was in the directory of its host.

**Fix.** Each gateway registers at the front end, which keeps revocations in its journal and refuses each later request
of that credential.

**Test.** `tests/cases/credentials/revoke_all_misses_credential_of_standby_host.sh`.
