# Revoked credential gives other errors

**Found by** the tester of the clients (a model), on d55b0bcb.

**Symptom.** After a revocation, a guest's write was `unknown` for every member, and later calls gave `ENOTCONN`.

**Cause.** The write was sent behind a hello that was then refused, and the channel forgot the cause.

**Fix.** A write waits for the reply to the hello, and a closed channel keeps `EKEYREJECTED`.

**Test.** `tests/cases/credentials/revoked_credential_gives_other_errors.sh`.
