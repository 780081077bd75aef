# Credential opens later run of same name

**Found by** the authors, who listed it as a limit of d55b0bcb.

**Symptom.** A credential opened the next torchrun at the same address.

**Cause.** A credential knew only the job's name.

**Fix.** The gateway sends `NAME=TIME` in place of the name. A node resolves that only to a job of exactly that name
whose launcher started its first rank before that time. A first version took the launcher's own start, which after
`torchrun A; exec torchrun B` is that of the shell (`credential_opens_later_run_after_exec.sh`).

**Test.** `tests/cases/credentials/credential_opens_later_run_of_same_name.sh`.
