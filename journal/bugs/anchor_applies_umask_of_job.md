# Anchor applies umask of job

**Found by** the tester of the operator's tools (a model), on d55b0bcb, also under real Yama in QEMU.

**Symptom.** With `up` under umask 077, `tgfs cp` made a world-writable file.

**Cause.** A node server below the anchor has the context of the job that started the anchor.

**Fix.** The request carries the caller's umask and soft limits. Another group keeps a writable export from the anchor.

**Test.** `tests/cases/permissions/anchor_applies_umask_of_job.sh`.
