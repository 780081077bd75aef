# Credential opens later run of same name

**Found by** the authors, who listed it as a limit of d55b0bcb.

**Symptom.** A credential opened the next torchrun at the same address.

**Cause.** A credential knew only the job's name.

**Fix.** The gateway sends `NAME=TIME` in place of the name. A node resolves that only to a job of exactly that name
whose launcher started before that time.

**Test.** `tests/cases/credentials/credential_opens_later_run_of_same_name.sh`.
