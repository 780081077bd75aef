# Credential outlives down on standby host

**Found by** a tester (a model), on d55b0bcb.

**Symptom.** A credential of the primary's host outlived a `down` on the standby's.

**Cause.** Only a former standby's supervisor cleared its directory.

**Fix.** Each front end's directory is cleared at the session's end.

**Test.** `tests/cases/credentials/credential_outlives_down_on_standby_host.sh`.
