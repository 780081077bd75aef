# Credential opens job of other name

**Found by** the tester of the clients (a model), on d55b0bcb.

**Symptom.** A credential for `torch-head-29500` read a later job `torch-head-29500.private`.

**Cause.** The gateway checked the path's text, and nodes resolve aliases.

**Fix.** The gateway sends `NAME=TIME` in place of the name. A node resolves that only to a job of exactly that name
whose launcher started before that time.

**Test.** `tests/cases/credentials/credential_opens_job_of_other_name.sh`.
